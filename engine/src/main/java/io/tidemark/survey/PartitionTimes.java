package io.tidemark.survey;

import io.tidemark.history.Catalog;
import io.tidemark.history.Coverage;
import io.tidemark.history.History;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Some times for each partition. One that is left out has none. */
public record PartitionTimes(NavigableMap<Integer, Ranges> byPartition) {
  public static final PartitionTimes NONE = new PartitionTimes(Collections.emptyNavigableMap());

  /** The windows that a node's archives have, or that {@code keep} has removed from them. */
  public static PartitionTimes archivedIn(History history) {
    NavigableMap<Integer, Ranges> archived = new TreeMap<>();
    for (int partition : history.numbers(SeriesKind.ARCHIVE)) {
      Catalog catalog = history.catalog(SeriesId.archive(partition));
      archived.put(partition, catalog.coverage().present().without(catalog.damaged()));
    }
    return new PartitionTimes(archived).withRemovedIn(history);
  }

  /** Adds the windows that {@code keep} has removed from a node's archives. */
  public PartitionTimes withRemovedIn(History history) {
    NavigableMap<Integer, Ranges> all = new TreeMap<>(byPartition);
    for (int partition : history.numbers(SeriesKind.ARCHIVE)) {
      Coverage coverage = history.catalog(SeriesId.archive(partition)).coverage();
      all.put(partition, of(partition).with(Micros.BEGINNING, coverage.removed().position()));
    }
    return new PartitionTimes(all);
  }

  public static PartitionTimes union(Stream<PartitionTimes> all) {
    NavigableMap<Integer, Ranges> union = new TreeMap<>();
    all.forEach(
        one -> one.byPartition.forEach((key, times) -> union.merge(key, times, Ranges::with)));
    return new PartitionTimes(union);
  }

  public static PartitionTimes read(WireReader in) {
    NavigableMap<Integer, Ranges> read = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      read.put(in.natural(), Ranges.read(in));
    }
    return new PartitionTimes(read);
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(
        byPartition.entrySet(), (to, one) -> one.getValue().writeTo(to.varint(one.getKey())));
  }

  public Ranges of(int partition) {
    return byPartition.getOrDefault(partition, Ranges.NONE);
  }

  /** The times that each of so many partitions has. */
  public Ranges inAll(int partitions) {
    return IntStream.range(0, partitions)
        .mapToObj(this::of)
        .reduce(Ranges.of(Range.ALL), Ranges::within);
  }

  public boolean includes(PartitionTimes other) {
    return other.byPartition.keySet().stream()
        .allMatch(key -> other.of(key).without(of(key)).isEmpty());
  }

  /** Where the times end, for each partition that has any. */
  public LongStream ends() {
    return byPartition.values().stream().filter(times -> !times.isEmpty()).mapToLong(Ranges::end);
  }
}
