package io.tidemark.history.cold;

import io.tidemark.cluster.Layout;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Chooses the description by which a cold store is read: never an older one than any manifest was
 * written under. {@link #note} each of the {@link #series}, and then ask for the {@link #newest}.
 * Any thread may use it. Its calls block, and throw as those of the {@link ColdStore} do.
 *
 * <table>
 *   <caption>If a manifest was written under a description that {@code cluster/} can't give</caption>
 *   <tr><td>an operator has given that one up<td>the newest in {@code cluster/}
 *   <tr><td>the manifest has a {@link DescriptionCopy}<td>that copy
 *   <tr><td>it has none, and shows an unknown loss or member<td>the store is refused
 * </table>
 *
 * A name in {@code given-up/} begins with a rank, as one in {@code cluster/} does. It gives up the
 * descriptions up to that rank.
 */
public final class DescriptionChooser {
  static final String FOLDER = "cluster/";
  static final String GIVEN_UP = "given-up/";
  private static final long NO_RANK = -1;

  /** Room for so many changes and records is left below each cut's rank. */
  private static final int VERSION_BITS = 24;

  /**
   * A description, and what the manifests say of it.
   *
   * @param describedBeforeMicros the description has every change that is earlier than this
   * @param lacksLane whether it does not count a lane that has events, which only nodes can mend
   */
  public record Choice<T>(T description, long describedBeforeMicros, boolean lacksLane) {}

  private record Noted(Manifest manifest, Optional<DescriptionCopy> copy) {
    /** Without a copy, it is only a lower bound. */
    long rank() {
      return copy.map(DescriptionCopy::rank).orElse(rankOf(manifest.epoch().sinceMicros(), 0));
    }
  }

  private final ColdStore store;

  /** By lane, a time by which a manifest without a copy shows an event. */
  private final NavigableMap<Integer, Long> firstEventsMicros = new TreeMap<>();

  private long neededRank = NO_RANK;
  private long describedBeforeMicros = Micros.BEGINNING;
  private long removedBeforeMicros = Micros.BEGINNING;
  private Optional<DescriptionCopy> newestCopy = Optional.empty();

  public DescriptionChooser(ColdStore store) {
    this.store = store;
  }

  /**
   * By the second in which a lane was last cut, and not by the number of records: a cluster that is
   * restored from backups may have fewer than before.
   */
  public static long rankOf(long lastCutMicros, int changesAndRecords) {
    long second = Math.max(0, Math.min(lastCutMicros / Micros.SECOND, 1L << 38));
    return (second << VERSION_BITS) + changesAndRecords;
  }

  /** All that the store has, since only a lost description may know of some. */
  public List<SeriesId> series() {
    return store.list("", Integer.MAX_VALUE).stream()
        .flatMap(folder -> SeriesId.parse(folder.replace("/", "")).stream())
        .toList();
  }

  /** Reads a series' newest sound manifest. Whoever reads the series reports any damage. */
  public DescriptionChooser note(SeriesId id) {
    ColdSeries.asStored(store, id)
        .newestSound((manifest, rest) -> new Noted(manifest, DescriptionCopy.read(rest)))
        .ifPresent(this::add);
    return this;
  }

  private synchronized void add(Noted noted) {
    Manifest manifest = noted.manifest;
    neededRank = Math.max(neededRank, noted.rank());
    describedBeforeMicros =
        Math.max(describedBeforeMicros, manifest.times().describedBeforeMicros());
    if (noted.copy.isPresent() && newestCopy.filter(one -> one.rank() >= noted.rank()).isEmpty()) {
      newestCopy = noted.copy;
    }
    if (manifest.series().kind() != SeriesKind.LANE) {
      return;
    }
    if (manifest.removed().reachMicros() > Micros.BEGINNING) {
      removedBeforeMicros = Math.max(removedBeforeMicros, manifest.removed().reachMicros() + 1);
    }
    if (noted.copy.isEmpty()) {
      manifest.refs().stream()
          .map(ref -> ref.span().end().reachMicros())
          .filter(micros -> micros > Micros.BEGINNING)
          .findFirst()
          .ifPresent(micros -> firstEventsMicros.put(manifest.series().number(), micros));
    }
  }

  /** For a reader that needs no list of the members. Empty if the store has no description. */
  public <T> Optional<T> newest(Function<WireReader, T> decoder) {
    return choose(decoder, Micros.BEGINNING, description -> false).map(Choice::description);
  }

  /**
   * For any other reader.
   *
   * @param knownCutMicros when a lane was last cut by the reader's own records
   * @param layout the reader's, once it has taken a description
   */
  public <T> Optional<Choice<T>> newest(
      Function<WireReader, T> decoder, long knownCutMicros, Function<T, Layout> layout) {
    return choose(decoder, knownCutMicros, description -> lacksLane(layout.apply(description)));
  }

  /** A later loss may have taken that member away for good. A copy leaves no doubt. */
  private boolean lacksLane(Layout layout) {
    return newestCopy.isEmpty()
        && firstEventsMicros.entrySet().stream()
            .filter(lane -> lane.getValue() < describedBeforeMicros)
            .filter(lane -> rankOf(lane.getValue(), 0) >= neededRank)
            .map(Map.Entry::getKey)
            .anyMatch(
                lane ->
                    lane >= layout.cluster().size() || layout.countedFrom(lane) >= Micros.NEVER);
  }

  private synchronized <T> Optional<Choice<T>> choose(
      Function<WireReader, T> decoder, long knownCutMicros, Predicate<T> lacksALane) {
    List<String> names = store.list(FOLDER, Integer.MAX_VALUE);
    long listed = highestRank(names);
    long givenUp = highestRank(store.list(GIVEN_UP, Integer.MAX_VALUE));
    Optional<DescriptionCopy> copy =
        newestCopy.filter(one -> one.rank() >= listed && one.rank() > givenUp);
    long rank = copy.map(DescriptionCopy::rank).orElse(listed);
    if (neededRank > Math.max(Math.max(rank, givenUp), rankOf(knownCutMicros, 0))) {
      throw lost(
          "a later accepted loss", neededRank, "gives up all that was stored since that loss");
    }
    Optional<T> chosen = read(names, rank, copy, decoder);
    if (chosen.isEmpty()) {
      return Optional.empty();
    }
    boolean lacksLane = lacksALane.test(chosen.get());
    if (lacksLane && givenUp <= rank) {
      throw lost("a further member", rank + 1, "searches the lanes for it");
    }
    // Without a copy, nothing shows that no later description is lost. Nodes then search the lanes
    // for changes, and can't begin in what keep has removed.
    long beforeMicros =
        givenUp > rank || newestCopy.isEmpty() ? removedBeforeMicros : describedBeforeMicros;
    return Optional.of(new Choice<>(chosen.get(), beforeMicros, lacksLane));
  }

  private MalformedException lost(String what, long rank, String outcome) {
    return new MalformedException(
        "The cold store has lost its newest description: manifests of 0.2.0 know of %s. Put that object back into %s, or start the cluster that wrote it. If neither is left, create the empty object %s. A restore then %s."
            .formatted(
                what,
                store.fullName(FOLDER),
                store.fullName(GIVEN_UP + ColdStore.countdown(rank)),
                outcome));
  }

  private <T> Optional<T> read(
      List<String> names,
      long rank,
      Optional<DescriptionCopy> copy,
      Function<WireReader, T> decoder) {
    // A damaged one is passed over for another of its rank, but never for an older one.
    List<String> best = names.stream().filter(name -> rank >= 0 && rankIn(name) == rank).toList();
    return best.stream()
        .flatMap(name -> ColdStore.unlessDamaged(() -> store.document(name, decoder)).stream())
        .findFirst()
        .or(() -> copy.map(one -> decoder.apply(one.content())))
        .or(() -> best.stream().findFirst().map(damaged -> store.document(damaged, decoder)));
  }

  /** For what all of them say alike, such as the founders. It reads only until it has one. */
  public <T> Optional<T> any(Function<WireReader, T> decoder) {
    for (SeriesId id : series()) {
      note(id);
      Optional<T> found = ColdStore.unlessDamaged(() -> newest(decoder)).flatMap(one -> one);
      if (found.isPresent()) {
        return found;
      }
    }
    return newest(decoder);
  }

  private static long highestRank(List<String> names) {
    return names.stream().mapToLong(DescriptionChooser::rankIn).max().orElse(NO_RANK);
  }

  private static long rankIn(String name) {
    String last = name.substring(name.lastIndexOf('/') + 1);
    return last.matches("[0-7][0-9a-f]{15}(\\..*)?")
        ? Long.MAX_VALUE - Long.parseLong(last, 0, 16, 16)
        : NO_RANK;
  }
}
