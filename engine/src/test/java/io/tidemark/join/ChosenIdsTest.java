package io.tidemark.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.owner.state.KnownCopies;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A digest is a sum of public hashes, so a producer can find two sets of ids that share one. */
class ChosenIdsTest {
  /** By how much the digest of one set exceeds that of another. */
  private record Difference(long value, List<String> one, List<String> other) {
    Difference minus(Difference less) {
      return new Difference(value - less.value, both(one, less.other), both(other, less.one));
    }
  }

  @Test
  void twoListsOfPairsWithOneChecksumHaveTwoHashes() {
    Difference chosen = chooseIds();
    assertThat(chosen.one).doesNotContainAnyElementsOf(chosen.other);
    assertThat(digestOf(chosen.one)).isEqualTo(digestOf(chosen.other));

    assertThat(sha256Of(chosen.one)).isNotEqualTo(sha256Of(chosen.other));
  }

  /** Owners compare their finals by that checksum alone. */
  @Test
  void chosenIdsCanHideNoDifferenceBetweenOwners() {
    Difference chosen = chooseIds();

    KnownBug.expectFailure(
        "digest-forgeable",
        () -> assertThat(digestOf(chosen.one)).isNotEqualTo(digestOf(chosen.other)));
  }

  private static String sha256Of(List<String> signals) {
    var stamp = new Stamp(0, 0);
    var events = new DecidingEvents(10);
    events.addAuthorization(Event.authorization("a", "m", 1).withStamp(stamp));
    signals.stream()
        .sorted()
        .forEach(id -> events.addSignal(Event.signal(id, "m").withStamp(stamp)));
    return events.finish();
  }

  /** Each round subtracts neighbours, which leaves half as many and far smaller differences. */
  private static Difference chooseIds() {
    long ofNone = digestOf(List.of("x")) + digestOf(List.of("y")) - digestOf(List.of("x", "y"));
    List<Difference> all = new ArrayList<>();
    for (int id = 0; id < 1 << 14; id++) {
      List<String> ids = List.of("s" + id);
      all.add(new Difference(digestOf(ids) - ofNone, ids, List.of()));
    }
    while (true) {
      all.sort(Comparator.comparingLong(Difference::value));
      if (all.size() == 1 || all.get(0).value == 0) {
        return all.get(0);
      }
      List<Difference> smaller = new ArrayList<>();
      for (int i = 0; i < all.size(); i += 2) {
        smaller.add(all.get(i + 1).minus(all.get(i)));
      }
      all = smaller;
    }
  }

  /** Of one authorization, which pairs with each of these signals. */
  private static long digestOf(List<String> signals) {
    Join join = new Join(10);
    join.reset(1);
    join.addAuthorization(0, 0, 0, 0, KnownCopies.identityOf(Event.authorization("a", "m", 1)));
    signals.forEach(
        id -> join.addSignal(0, 0, 0, 0, KnownCopies.identityOf(Event.signal(id, "m"))));
    join.count(1);
    return join.of(0).digest();
  }

  private static List<String> both(List<String> one, List<String> other) {
    return Stream.concat(one.stream(), other.stream()).toList();
  }
}
