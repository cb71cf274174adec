package io.tidemark.recovery.loss;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.StoreProgress;
import io.tidemark.host.SavedIdentity;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What one participant sees of the cold store.
 *
 * @param marks empty if it does not have the setting {@code cold}
 */
record ObservedStore(Optional<StoreProgress> marks) {
  private static final ObservedStore UNSET = new ObservedStore(Optional.empty());

  /** Calls back once this node's store has answered. */
  static void take(
      NodeParts node,
      LossRecords records,
      Word word,
      RetriedStoreReads reads,
      Consumer<ObservedStore> done) {
    List<Integer> others =
        Stream.concat(records.forks().stream().map(Fork::parent), Stream.of(word.identity()))
            .filter(one -> one != SavedIdentity.NONE && one != node.identity().getAsInt())
            .distinct()
            .toList();
    node.history()
        .coldStore()
        .ifPresentOrElse(store -> list(store, others, reads, done), () -> done.accept(UNSET));
  }

  private static void list(
      ColdStore store,
      List<Integer> others,
      RetriedStoreReads reads,
      Consumer<ObservedStore> done) {
    List<Supplier<List<Supplier<StoreProgress>>>> folders = new ArrayList<>();
    folders.add(() -> StoreProgress.listingsOf(store, ""));
    for (int other : others) {
      folders.add(() -> StoreProgress.listingsOf(store.of(other), ColdStore.folderOf(other)));
    }
    reads.readAll(
        folders,
        listings ->
            reads.readAll(
                listings.stream().flatMap(List::stream).toList(),
                marks -> done.accept(new ObservedStore(Optional.of(StoreProgress.union(marks))))));
  }

  /** Whether both have no store, or this may be the same store at the same time or later. */
  boolean follows(ObservedStore earlier) {
    return (marks.isPresent() && earlier.marks.isPresent())
        ? marks.get().includes(earlier.marks.get())
        : equals(earlier);
  }

  static ObservedStore read(WireReader in) {
    if (!in.bool()) {
      return UNSET;
    }
    NavigableMap<String, Long> reached = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      reached.put(in.string(), in.varint());
    }
    return new ObservedStore(Optional.of(new StoreProgress(reached)));
  }

  WireWriter writeTo(WireWriter out) {
    out.bool(marks.isPresent());
    marks.ifPresent(
        seen ->
            out.list(
                seen.reached().entrySet(),
                (to, mark) -> to.string(mark.getKey()).varint(mark.getValue())));
    return out;
  }

  /** Why no record can be made, if these two nodes do not {@linkplain #follows agree}. */
  static String describeConflict(
      String one, ObservedStore ofOne, String other, ObservedStore ofOther) {
    String remedy = " If the store is lost, restart all nodes without the setting cold.";
    if (ofOne.marks.isPresent() == ofOther.marks.isPresent()) {
      return "The record waits, since %s and %s do not see the same cold store. Mend the mount or the setting cold of the one that is wrong, and restart it."
              .formatted(one, other)
          + remedy;
    }
    return "The record waits, since %s has a cold store and %s has none. Give that node the setting cold, and restart it."
            .formatted(ofOne.marks.isPresent() ? one : other, ofOne.marks.isPresent() ? other : one)
        + remedy;
  }
}
