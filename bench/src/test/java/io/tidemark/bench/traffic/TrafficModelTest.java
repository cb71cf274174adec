package io.tidemark.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.load.LoadPart;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Kind;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrafficModelTest {
  private static final Map<String, String> WITH_DEVICES = Map.of("match_device", "true");

  private static List<Event> originals(TrafficModel traffic) {
    return WorkloadFixtures.batches(traffic).stream()
        .filter(batch -> !batch.isResends())
        .flatMap(batch -> WorkloadFixtures.events(batch).stream())
        .toList();
  }

  private static <T> double share(List<T> all, Predicate<T> which) {
    return (double) all.stream().filter(which).count() / all.size();
  }

  @Test
  void theSeedDecidesEveryEvent() {
    assertThat(originals(WorkloadFixtures.traffic("", Map.of())))
        .isEqualTo(originals(WorkloadFixtures.traffic("", Map.of())))
        .isNotEqualTo(originals(WorkloadFixtures.traffic("'seed': 8", Map.of())));
  }

  @Test
  void everyEventCanBeMadeAgainFromItsId() {
    TrafficModel traffic = WorkloadFixtures.traffic("'nodes': 20", WITH_DEVICES);
    GeneratedEvent draw = new GeneratedEvent(traffic);

    for (GeneratedBatch batch : WorkloadFixtures.batches(traffic)) {
      for (EventCursor sent = new EventCursor(batch.toBytes()); sent.next(); ) {
        assertThat(draw.at(draw.serialOf(sent.id())).toEvent()).isEqualTo(sent.toEvent());
        assertThat(batch.node() == draw.node()).isEqualTo(!batch.isResends());
        assertThat(batch.tick() - draw.tick()).isBetween(0, batch.isResends() ? 100 : 0);
      }
    }
  }

  @Test
  void idsHaveTheStyleThatTheWorkloadNames() {
    Map.of(
            "uuid",
            "[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-8[0-9a-f]{3}-[0-9a-f]{12}",
            "text",
            "evt_[0-9A-Za-z]{16}")
        .forEach(
            (style, pattern) -> {
              TrafficModel traffic = WorkloadFixtures.traffic("'ids': '" + style + "'", Map.of());
              GeneratedEvent draw = new GeneratedEvent(traffic);
              for (GeneratedBatch batch : WorkloadFixtures.batches(traffic)) {
                for (EventCursor sent = new EventCursor(batch.toBytes()); sent.next(); ) {
                  assertThat(sent.toEvent().id()).matches(pattern);
                  assertThat(draw.at(draw.serialOf(sent.id())).toEvent()).isEqualTo(sent.toEvent());
                }
              }
            });
  }

  @Test
  void partsShareOutTheNodes() {
    for (int node = 0; node < 50; node++) {
      int each = node;
      assertThat(IntStream.range(0, 15).filter(index -> new LoadPart(index, 15).sendsTo(each)))
          .hasSize(1);
    }
  }

  @Test
  void aSubscriberSendsNothingIfItsRegionHasTwoOtherParts() {
    assertThat(IntStream.range(0, 50).filter(new LoadPart(2, 15)::sendsTo)).isEmpty();
    assertThat(IntStream.range(0, 50).filter(new LoadPart(3, 15)::sendsTo)).hasSize(4);
  }

  @Test
  void sharesAreThoseOfTheFile() {
    TrafficModel traffic =
        WorkloadFixtures.traffic(
            "'rate': [[0, 0], [2, 100000]], 'region_weights': [5, 1, 1, 1, 1, 1]", Map.of());
    List<Event> events = originals(traffic);
    List<Event> authorizations =
        events.stream().filter(event -> event.kind() == Kind.AUTHORIZATION).toList();
    List<GeneratedBatch> batches = WorkloadFixtures.batches(traffic);

    assertThat(events).hasSizeBetween(198_000, 202_000);
    assertThat(events.stream().map(Event::id).filter(id -> id.length() == 16).distinct())
        .hasSameSizeAs(events);
    assertThat((double) authorizations.size() / events.size()).isCloseTo(0.5, within(0.005));
    assertThat(share(authorizations, event -> event.amount() < 0)).isCloseTo(0.1, within(0.005));
    assertThat(share(authorizations, event -> Math.abs(event.amount()) > 20_000))
        .isCloseTo(0.001, within(0.0004));
    assertThat(share(events, event -> event.key().isEmpty())).isCloseTo(0.02 / 3, within(0.001));
    assertThat(share(events, event -> event.stamp() != null))
        .isCloseTo(0.02 + 0.02 * 2 / 3, within(0.002));
    assertThat(
            batches.stream().filter(GeneratedBatch::isResends).mapToInt(GeneratedBatch::size).sum())
        .isCloseTo(10_000, within(400));
    assertThat(
            batches.stream()
                .filter(batch -> !batch.isResends() && batch.node() == 0)
                .mapToInt(GeneratedBatch::size)
                .sum())
        .isCloseTo(100_000, within(1_500));
  }

  @Test
  void mostAuthorizationsBringASignalCloseBy() {
    TrafficModel traffic =
        WorkloadFixtures.traffic(
            "'rate': [[0, 20000]], 'invalid_share': 0, 'merchants': {'count': 200000000, 'zipf': 0}",
            WITH_DEVICES);
    Map<String, List<Event>> byKeyAndDevice =
        originals(traffic).stream()
            .collect(Collectors.groupingBy(event -> event.key() + event.device()));
    List<List<Event>> withAuthorization =
        byKeyAndDevice.values().stream()
            .filter(same -> same.stream().anyMatch(event -> event.kind() == Kind.AUTHORIZATION))
            .toList();

    assertThat(share(withAuthorization, same -> same.size() == 2)).isCloseTo(0.8, within(0.01));
    assertThat(
            withAuthorization.stream()
                .mapToLong(same -> Math.abs(same.get(0).sent() - same.get(same.size() - 1).sent()))
                .max())
        .hasValue(15_000);
  }

  @Test
  void aHotMerchantTakesItsShareInItsTimeAndRegion() {
    TrafficModel traffic =
        WorkloadFixtures.traffic(
            "'rate': [[0, 30000]], 'invalid_share': 0, 'resend_share': 0, 'merchants': {'count': 200000000, 'zipf': 0},"
                + "'hot': [{'from': 1, 'to': 2, 'merchants': 1, 'share': 0.3, 'region': 4}]",
            Map.of());
    String hot = traffic.hotKeys().findFirst().orElseThrow();

    assertThat(traffic.busiestKeys()).hasSize(100).startsWith(hot);
    assertThat(originals(traffic))
        .hasSizeBetween(88_500, 91_500)
        .filteredOn(event -> event.key().equals(hot))
        .hasSizeBetween(8_600, 9_400)
        .allMatch(event -> Math.abs(event.sent() - WorkloadFixtures.START - 1_500_000) <= 520_000);
    assertThat(WorkloadFixtures.batches(traffic))
        .filteredOn(batch -> batch.node() != 4)
        .flatMap(WorkloadFixtures::events)
        .noneMatch(event -> event.key().equals(hot));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "50, 0", "1000, 0.6", "1000000, 1", "1000000, 1.4"})
  void ranksFollowZipfsLaw(int count, double exponent) {
    Zipf zipf = new Zipf(count, exponent);
    List<Integer> ranks =
        IntStream.range(0, 200_000).mapToObj(i -> zipf.rank(StatelessRandom.mix(i))).toList();

    for (int top : new int[] {1, 2, 10, count / 2, count}) {
      assertThat(share(ranks, rank -> rank <= top))
          .isCloseTo(
              weight(Math.min(top, count), exponent) / weight(count, exponent), within(0.004));
    }
  }

  private static double weight(int ranks, double exponent) {
    return IntStream.rangeClosed(1, ranks).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
  }
}
