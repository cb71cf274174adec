package io.tidemark.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.event.Event;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ways of keeping finals must pass what is right, and catch each smallest wrong. */
@ParameterizedClass(name = "by checksums: {0}")
@ValueSource(booleans = {false, true})
class FinalsCheckTest {
  @Parameter boolean byChecksums;
  @TempDir Path dir;

  private FakeCluster cluster = new FakeCluster(WorkloadFixtures.traffic("", Map.of()));

  @ParameterizedTest
  @CsvSource({"100, 100, false, 1s", "2, 9, false, 1s", "2, 9, true, 250ms"})
  void rightFinalsPass(int offset, int bound, String matchDevice, String window)
      throws IOException {
    String clocks = "'clocks': {'offset_ms': %d, 'bound_ms': [1, %d]}".formatted(offset, bound);
    cluster =
        new FakeCluster(
            WorkloadFixtures.traffic(
                clocks, Map.of("match_device", matchDevice, "window", window)));

    CheckStatistics findings = check(finals -> cluster.deliver(finals, 0, 6));

    assertThat(failures()).isEmpty();
    assertThat(findings.counts().events()).isEqualTo(cluster.counted.size());
    assertThat(findings.counts().misfiled())
        .isPositive()
        .isLessThan(findings.counts().straddling());
  }

  @Test
  void aDroppedEventIsLost() throws IOException {
    cluster.counted.remove(anAuthorization());
    check(finals -> cluster.deliver(finals, 0, 6));
    assertThat(failures()).isEqualTo(Map.of(FailureKind.WRONG, 1L, FailureKind.LOST, 1L));
  }

  @Test
  void aDoubledEventIsDoubled() throws IOException {
    cluster.counted.add(anAuthorization());
    check(finals -> cluster.deliver(finals, 0, 6));
    assertThat(failures()).isEqualTo(Map.of(FailureKind.WRONG, 1L, FailureKind.DOUBLED, 1L));
  }

  @Test
  void anAlteredCentIsWrong() throws IOException {
    addOneCent();
    check(finals -> cluster.deliver(finals, 0, 6));
    assertThat(failures()).isEqualTo(Map.of(FailureKind.WRONG, 1L));
  }

  @Test
  void aStampThatOnlyChangesPairsIsWrong() throws IOException {
    Event event = anAuthorization();
    cluster.counted.set(
        cluster.counted.indexOf(event),
        event.withStamp(new Stamp(event.stamp().midpoint(), event.stamp().midpoint())));
    check(finals -> cluster.deliver(finals, 0, 6));
    assertThat(failures()).isEqualTo(Map.of(FailureKind.WRONG, 1L));
  }

  @Test
  void aKeyThatNobodySentIsCaught() throws IOException {
    cluster.counted.add(Event.signal("s", "stranger").withStamp(anAuthorization().stamp()));
    check(finals -> cluster.deliver(finals, 0, 6));
    assertThat(failures()).isEqualTo(Map.of(FailureKind.WRONG, 1L, FailureKind.DOUBLED, 1L));
  }

  @Test
  void subscribersThatAreToldDifferentThingsDisagree() throws IOException {
    check(
        finals -> {
          cluster.deliver(finals, 0, 5);
          addOneCent();
          cluster.deliver(finals, 5, 6);
        });
    assertThat(failures())
        .containsKey(FailureKind.DISAGREEMENTS)
        .doesNotContainKeys(FailureKind.LOST, FailureKind.DOUBLED);
  }

  @Test
  void aSubscriberLeftWaitingIsAFailure() throws IOException {
    check(finals -> cluster.deliver(finals, 0, 5));
    assertThat(failures()).containsOnlyKeys(FailureKind.MISSING_FINALS);
  }

  @Test
  void aClockOutsideItsBoundIsCaught() {
    FinalsChecksums finals = new FinalsChecksums(cluster.seen.traffic().busiestKeys());
    cluster.deliver(finals, 0, 6);
    FinalsCheck.run(cluster.seen, finals, copy -> cluster.trueTime(copy) - 1);
    assertThat(failures()).containsOnlyKeys(FailureKind.BROKEN_BOUNDS);
  }

  @Test
  void aSubscriberDoesNotWaitForChecksumsButABlockThatCannotBeReadStillFailsTheRun() {
    FinalsChecksums finals = new FinalsChecksums(List.of());
    byte[] cutShort = {9, 'm'};

    finals.keep(0, Stage.FINAL, new ResultBlock(0, 0, Stage.FINAL, true, cutShort));

    assertThatThrownBy(finals::rows).hasCauseInstanceOf(MalformedException.class);
  }

  @Test
  void aProvisionalTotalIncludesOnlyWhatItMust() {
    int[] amounts = {1, 4, 2, 3, 50};

    assertThat(SampleCheck.included(amounts, 2, 54).stream()).containsExactly(1, 4);
    assertThat(SampleCheck.included(amounts, 3, 55).stream()).containsExactly(4);
    assertThat(SampleCheck.included(amounts, 1, 7).stream()).isEmpty();
  }

  /** Of the busiest key, wide, and well inside its window. */
  private Event anAuthorization() {
    String busiest = cluster.seen.traffic().busiestKeys().get(0);
    return cluster.counted.stream()
        .filter(
            e ->
                e.key().equals(busiest)
                    && e.amount() > 0
                    && e.stamp().uncertainty() >= 200_000
                    && e.stamp().earliest() > WorkloadFixtures.START + 1_200_000)
        .findFirst()
        .orElseThrow();
  }

  private void addOneCent() {
    Event e = anAuthorization();
    cluster.counted.set(
        cluster.counted.indexOf(e),
        Event.authorization(e.id(), e.key(), e.amount() + 1).withStamp(e.stamp()));
  }

  private CheckStatistics check(Consumer<ReceivedFinals> delivery) throws IOException {
    List<String> busiest = cluster.seen.traffic().busiestKeys();
    try (FinalsFile file = new FinalsFile(dir.resolve("finals"), busiest)) {
      ReceivedFinals finals = byChecksums ? new FinalsChecksums(busiest) : file;
      delivery.accept(finals);
      return FinalsCheck.run(cluster.seen, finals, cluster::trueTime);
    }
  }

  private Map<FailureKind, Long> failures() {
    return Arrays.stream(FailureKind.values())
        .filter(failure -> cluster.seen.failures().count(failure) > 0)
        .collect(Collectors.toMap(failure -> failure, cluster.seen.failures()::count));
  }
}
