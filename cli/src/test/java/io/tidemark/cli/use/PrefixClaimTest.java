package io.tidemark.cli.use;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PrefixClaimTest {
  private static final Event ROW = Event.authorization("p-1", "shop", 100);
  private static final Event OTHER = Event.authorization("p-1", "shop", 200);

  private final List<FileHistory.Entry> entries = new CopyOnWriteArrayList<>();
  private volatile long nowMicros = 1_000 * SECOND;
  private volatile boolean isStalled;
  private final AtomicInteger readsToFail = new AtomicInteger();

  private final PrefixClaim.Table table =
      new PrefixClaim.Table() {
        @Override
        public FileHistory read() throws IOException {
          if (isStalled || readsToFail.getAndDecrement() > 0) {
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
    assertThat(passes(ROW, false, true)).isTrue();

    assertThat(passes(ROW, false, true)).as("an equal row").isFalse();
    assertThat(passes(OTHER, false, true)).isFalse();
    assertThat(passes(OTHER, true, true)).as("the rest, with --sent").isFalse();
    assertThat(passes(ROW, true, true)).isTrue();
  }

  @Test
  void aRunThatHasSurelySavedNothingLeavesItsPrefixFree() {
    try (PrefixClaim refused = claim("30s", false)) {
      assertThat(refused.admits(ROW)).isTrue();
      assertThat(refused.finish(true, false)).isEmpty();
    }
    try (PrefixClaim inDoubt = claim("30s", false)) {
      assertThat(inDoubt.admits(OTHER)).isTrue();
      assertThat(inDoubt.finish(false, false)).isEmpty();
    }

    assertThat(passes(ROW, false, true)).isFalse();
  }

  @Test
  void rowsWithTheirOwnTimesAreRepeatedWithoutSent() {
    Event stamped = ROW.withStamp(new Stamp(nowMicros, nowMicros));
    assertThat(passes(stamped, false, true)).isTrue();

    assertThat(passes(stamped, false, true)).isTrue();
    assertThat(passes(ROW.withStamp(new Stamp(nowMicros, nowMicros + 1)), false, true)).isFalse();
  }

  @Test
  void aPrefixIsFreeTwoHorizonsAfterTheLastCopyThatMayHaveBeenSaved() {
    assertThat(passes(ROW, false, true)).isTrue();
    nowMicros += 60 * SECOND;
    assertThat(passes(OTHER, false, false)).isFalse();
    nowMicros += SECOND;
    var old = new Stamp(nowMicros - 5 * SECOND, nowMicros - 5 * SECOND);
    assertThat(passes(OTHER.withStamp(old), false, true)).isFalse();
    assertThat(passes(OTHER, false, false)).isTrue();

    nowMicros += 105 * SECOND;
    assertThat(passes(ROW, false, true)).as("after a run with no end").isFalse();
    nowMicros += SECOND;
    assertThat(passes(ROW, false, true)).isTrue();
  }

  @Test
  @Tag("slow")
  void aPipeGoesOnInAStallAndStopsOnceItLearnsOfAnotherRun() throws InterruptedException {
    assertThat(passes(ROW, false, true)).isTrue();
    isStalled = true;
    try (PrefixClaim unheard = claim("30s", false)) {
      assertThat(unheard.admits(OTHER)).isTrue();
      assertThat(unheard.finish(true, true)).isPresent();
    }

    try (PrefixClaim late = claim("30s", false)) {
      assertThat(late.admits(OTHER)).isTrue();
      isStalled = false;
      while (late.admits(OTHER)) {
        Thread.sleep(20);
      }
      assertThat(late.finish(true, true)).isEmpty();
    }
  }

  @Test
  @Tag("slow")
  void aLongPipeKeepsItsPrefix() throws InterruptedException {
    try (PrefixClaim first = claim("2s", false)) {
      assertThat(first.admits(ROW)).isTrue();
      nowMicros += 3_600 * SECOND;
      while (entries.stream().noneMatch(entry -> entry.timeMicros() == nowMicros)) {
        Thread.sleep(20);
      }
      assertThat(passes(OTHER, false, true)).isFalse();
    }
  }

  @Test
  void aPipeThatWasSuspendedStopsIfAnotherRunHasItsPrefixNow() {
    try (PrefixClaim first = claim("30s", false)) {
      assertThat(first.admits(ROW)).isTrue();
      nowMicros += 106 * SECOND;
      assertThat(passes(ROW, true, true)).isTrue();
      assertThat(first.admits(ROW)).as("after its own repeat").isTrue();

      nowMicros += 106 * SECOND;
      assertThat(passes(OTHER, false, true)).isTrue();
      assertThat(first.admits(ROW)).isFalse();
    }
  }

  @Test
  void itAlsoStopsIfThatRunMerelyBeganWithAnEqualRow() {
    try (PrefixClaim first = claim("30s", false)) {
      assertThat(first.admits(ROW)).isTrue();
      nowMicros += 106 * SECOND;
      assertThat(passes(ROW, false, true)).isTrue();

      assertThat(first.admits(OTHER)).isFalse();
    }
  }

  @Test
  void aPipeThatWakesInAStallSaysThatItsPrefixIsUnconfirmed() {
    try (PrefixClaim first = claim("30s", false)) {
      assertThat(first.admits(ROW)).isTrue();
      nowMicros += 106 * SECOND;
      isStalled = true;

      assertThat(first.admits(OTHER)).isTrue();
      assertThat(first.finish(true, true)).isPresent();
    }
  }

  @Test
  void noRowGoesOutWhileAWokenPipeCannotTellWhoseItsPrefixIs() {
    try (PrefixClaim first = claim("30s", false)) {
      assertThat(first.admits(ROW)).isTrue();
      nowMicros += 106 * SECOND;
      assertThat(passes(OTHER, false, true)).as("the run that takes the prefix").isTrue();

      // This stall ends by itself, so a row that waits for the answer is refused in the end.
      readsToFail.set(5);
      boolean goesOut = first.admits(ROW);

      KnownBug.expectFailure(
          "woken-pipe-is-silent-in-a-stall", () -> assertThat(goesOut).isFalse());
    }
  }

  private boolean passes(Event first, boolean hasSent, boolean isSettled) {
    try (PrefixClaim claim = claim("30s", hasSent)) {
      claim.admits(first);
      assertThat(claim.finish(isSettled, true)).isEmpty();
      return !claim.isTaken();
    }
  }

  private PrefixClaim claim(String horizon, boolean hasSent) {
    return new PrefixClaim(
        table, Settings.of(Map.of("horizon", horizon)), hasSent, () -> nowMicros);
  }
}
