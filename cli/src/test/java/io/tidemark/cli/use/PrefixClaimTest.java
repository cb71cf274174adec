package io.tidemark.cli.use;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PrefixClaimTest {
  private static final Settings SETTINGS = Settings.of(Map.of("horizon", "30s"));
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Event ROW = Event.authorization("p-1", "shop", 100);
  private static final Event OTHER = Event.authorization("p-1", "shop", 200);

  private final List<FileHistory.Entry> entries = new CopyOnWriteArrayList<>();
  private volatile long nowMicros = 1_000 * SECOND;
  private volatile long suspendedAtMicros;
  private final AtomicInteger readsToFail = new AtomicInteger();

  private final PrefixClaim.Table table =
      new PrefixClaim.Table() {
        @Override
        public FileHistory read() throws IOException {
          if (readsToFail.getAndDecrement() > 0) {
            throw new IOException("Stalled.");
          }
          return new FileHistory(nowMicros, 0, "till", List.copyOf(entries));
        }

        @Override
        public FileHistory add(FileProgress entry) throws IOException {
          entries.add(new FileHistory.Entry(nowMicros, "till", entry));
          return read();
        }
      };

  @Test
  void onlyARepeatSharesAPrefixAndARefusedRunDoesNotStandInItsWay() {
    assertThat(passes(ROW, null)).isTrue();

    assertThat(passes(ROW, null)).as("an equal row").isFalse();
    assertThat(passes(OTHER, null)).isFalse();
    assertThat(passes(OTHER, nowMicros)).as("the rest, with --sent").isFalse();
    assertThat(passes(ROW, nowMicros)).isTrue();
  }

  @Test
  void aLaterSentThanTheFirstRunWasGivenIsNoRepeat() {
    long sent = nowMicros;
    assertThat(passes(ROW, sent)).isTrue();
    nowMicros += 10 * SECOND;

    assertThat(passes(ROW, nowMicros)).isFalse();
    assertThat(passes(ROW, sent)).isTrue();
  }

  @Test
  void aRunThatHasSurelySavedNothingLeavesItsPrefixFree() {
    try (PrefixClaim refused = claim(ROW, null)) {
      assertThat(refused.admit(ROW).refusal()).isNull();
      refused.release();
    }

    assertThat(passes(OTHER, null)).isTrue();
    assertThat(passes(ROW, null)).isFalse();
  }

  @Test
  void anotherTokenCannotReleaseALease() {
    assertThat(passes(ROW, null)).isTrue();
    long run = entries.get(0).progress().ids();
    entries.add(new FileHistory.Entry(nowMicros, "x", new FileProgress(0, run, 0, 0, 0, 0, 0, 0)));

    assertThat(passes(OTHER, null)).isFalse();
  }

  @Test
  void rowsWithTheirOwnTimesAreRepeatedWithoutSent() {
    Event stamped = ROW.withStamp(new Stamp(nowMicros, nowMicros));
    assertThat(passes(stamped, null)).isTrue();

    assertThat(passes(stamped, null)).isTrue();
    assertThat(passes(ROW.withStamp(new Stamp(nowMicros, nowMicros + 1)), null)).isFalse();
  }

  @Test
  void aRunThatLeasedAheadOfItsFirstRowCanBeRepeated() throws InterruptedException {
    Event stamped = ROW.withStamp(new Stamp(nowMicros, nowMicros));
    try (var early = new PrefixClaim(table, SETTINGS, PATIENCE, () -> nowMicros)) {
      early.leaseAhead();
      while (entries.isEmpty()) {
        Thread.sleep(5);
      }
      assertThat(passes(OTHER, null)).isFalse();
      early.identify(stamped, null, null);
      assertThat(early.admit(stamped).refusal()).isNull();
      while (entries.stream().allMatch(entry -> entry.progress().events() == 0)) {
        Thread.sleep(5);
      }
    }

    assertThat(passes(stamped, null)).isTrue();
  }

  @Test
  void aPrefixIsFreeTwoHorizonsAfterTheLastCopyThatMayBeSaved() {
    assertThat(passes(ROW, null)).isTrue();
    nowMicros += 113 * SECOND;
    assertThat(passes(OTHER, null)).isFalse();

    nowMicros += SECOND;
    try (PrefixClaim next = claim(OTHER, null)) {
      assertThat(next.admit(OTHER).refusal()).isNull();
      var old = new Stamp(nowMicros - 5 * SECOND, nowMicros - 5 * SECOND);
      assertThat(next.admit(OTHER.withStamp(old)).refusal()).as("an older row").isNotNull();
    }
  }

  @Test
  void aRowTakesTheTimeOfItsAdmissionSoThatNoPauseCanCarryItPastTheLease() {
    try (PrefixClaim claim = claim(ROW, null)) {
      assertThat(claim.admit(ROW).row().sent()).isEqualTo(nowMicros);
    }
  }

  @Test
  void aRowFromTheFutureIsRefusedAloneAndProlongsNoLease() {
    try (PrefixClaim claim = claim(ROW, null)) {
      assertThat(claim.admit(ROW).refusal()).isNull();

      var ahead = claim.admit(ROW.withSent(nowMicros + 3_600 * SECOND));
      assertThat(ahead.refusal().refusal()).isEqualTo(Refusal.IN_THE_FUTURE);
      assertThat(entries).hasSize(1);
      assertThat(claim.admit(ROW.withSent(nowMicros + 29 * SECOND)).refusal()).isNull();
    }
  }

  @Test
  void moreSuchRowsAreRefusedWithoutACallUntilTheirTimeIsNear() {
    Event ahead = ROW.withSent(nowMicros + 3_600 * SECOND);
    try (PrefixClaim claim = claim(ahead, null)) {
      for (int row = 0; row < 1_000; row++) {
        assertThat(claim.admit(ahead).refusal().refusal()).isEqualTo(Refusal.IN_THE_FUTURE);
      }
      assertThat(-readsToFail.get()).as("reads").isLessThan(5);

      nowMicros += 3_570 * SECOND;
      assertThat(claim.admit(ahead).refusal()).isNull();
    }
  }

  @Test
  void aRowThatNoNodeWouldTakeDoesNotMakeAFreePrefixLookTaken() {
    Event ancient = OTHER.withStamp(new Stamp(SECOND, SECOND));
    assertThat(passes(ROW, null)).isTrue();
    assertThat(passes(ancient, null)).isFalse();

    nowMicros += 114 * SECOND;
    assertThat(passes(ancient, null)).isTrue();
  }

  @Test
  @Tag("slow")
  void aPipeThatStartsInAStallRefusesItsRowsUntilTheClusterAnswers() throws InterruptedException {
    Event stamped = ROW.withStamp(new Stamp(nowMicros, nowMicros));
    readsToFail.set(Integer.MAX_VALUE);
    try (var claim = new PrefixClaim(table, SETTINGS, Duration.ofSeconds(1), () -> nowMicros)) {
      claim.identify(ROW, null, null);
      assertThat(claim.admit(ROW).refusal().refusal()).isEqualTo(Refusal.UNAVAILABLE);
      assertThat(claim.admit(stamped).refusal().refusal()).isEqualTo(Refusal.UNAVAILABLE);

      readsToFail.set(0);
      while (claim.admit(ROW).refusal() != null) {
        Thread.sleep(20);
      }
      assertThat(entries).isNotEmpty();
    }
  }

  @Test
  void rowsGoOnInAStallWhileTheLeaseLasts() {
    try (PrefixClaim claim = claim(ROW, null)) {
      assertThat(claim.admit(ROW).refusal()).isNull();
      readsToFail.set(Integer.MAX_VALUE);
      nowMicros += 22 * SECOND;

      assertThat(claim.admit(OTHER).refusal()).isNull();
    }
  }

  @Test
  @Tag("slow")
  void anIdlePipeKeepsItsPrefix() throws InterruptedException {
    try (PrefixClaim first = claim(ROW, null)) {
      assertThat(first.admit(ROW).refusal()).isNull();
      nowMicros += 3_600 * SECOND;
      while (entries.stream().noneMatch(entry -> entry.progress().to() > nowMicros)) {
        Thread.sleep(20);
      }
      assertThat(passes(OTHER, null)).isFalse();
    }
  }

  @Test
  void aPipeThatWasSuspendedGoesOnAfterItsOwnRepeat() {
    try (PrefixClaim first = suspended()) {
      assertThat(passes(ROW, nowMicros)).isTrue();

      assertThat(wake(first).refusal()).isNull();
    }
  }

  @Test
  void itStopsIfAnotherRunHasItsPrefixNowThoughThatBeganWithAnEqualRow() {
    try (PrefixClaim first = suspended()) {
      assertThat(passes(ROW, null)).isTrue();

      assertThat(wake(first).refusal()).isNotNull();
      assertThat(first.isTaken()).isTrue();
    }
  }

  @Test
  @Tag("slow")
  void noRowGoesOutWhileAWokenPipeCannotTellWhoseItsPrefixIs() {
    try (PrefixClaim first = suspended()) {
      assertThat(passes(OTHER, null)).as("the run that takes the prefix").isTrue();

      // This stall ends by itself, so a row that waits for the answer is refused in the end.
      readsToFail.set(5);
      assertThat(wake(first).refusal()).isNotNull();
      assertThat(first.isTaken()).isTrue();
    }
  }

  /** A pipe that has sent a row, and whose clock then stands while four horizons pass. */
  private PrefixClaim suspended() {
    suspendedAtMicros = nowMicros;
    var claim = new PrefixClaim(table, SETTINGS, PATIENCE, () -> suspendedAtMicros);
    claim.identify(ROW, null, null);
    assertThat(claim.admit(ROW).refusal()).isNull();
    nowMicros += 120 * SECOND;
    return claim;
  }

  private PrefixClaim.Verdict wake(PrefixClaim claim) {
    suspendedAtMicros = nowMicros;
    return claim.admit(OTHER);
  }

  private boolean passes(Event first, Long sent) {
    try (PrefixClaim claim = claim(first, sent)) {
      boolean passes = claim.admit(sent == null ? first : first.withSent(sent)).refusal() == null;
      assertThat(claim.isTaken()).isEqualTo(!passes);
      return passes;
    }
  }

  private PrefixClaim claim(Event first, Long sent) {
    var claim = new PrefixClaim(table, SETTINGS, PATIENCE, () -> nowMicros);
    claim.identify(first, sent, null);
    return claim;
  }
}
