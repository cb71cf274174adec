package io.tidemark.history;

import io.tidemark.host.Disk;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one copy of an archive has at some positions. An archive has no hashes that nodes share, so
 * a record goes to the cold store only if two authors have come to the same result.
 *
 * @param records all that lie in {@code covered}, in order
 */
public record Testimony(Ranges covered, List<Computed> records) {
  static final Testimony NONE = new Testimony(Ranges.NONE, List.of());

  /** It must fit into a message. */
  private static final int MAX_RECORDS = 16_384;

  /** Reads what a disk has of a range, or the start of that. It blocks, and passes over damage. */
  public static Testimony of(Catalog catalog, SeriesRules rules, Range range, long maxBytes)
      throws IOException {
    Ranges left = catalog.coverage().local().within(range);
    List<Range> covered = new ArrayList<>();
    List<Computed> records = new ArrayList<>();
    try (HistoryReader reader = catalog.reader()) {
      for (long bytes = 0; !left.isEmpty() && bytes < maxBytes && records.size() < MAX_RECORDS; ) {
        Range first = left.list().get(0);
        try {
          Block block = reader.block(first.from()).within(first);
          records.addAll(computed(catalog.id(), rules, block));
          covered.add(block.span().range());
          bytes += reader.entry(first.from()).bytes();
          left = left.without(block.span().range());
        } catch (MissingHistoryException e) {
          left = left.without(e.range()).without(Range.at(first.from()));
        } catch (MalformedException e) {
          left = left.without(reader.entry(first.from()).span().range());
        }
      }
    }
    return new Testimony(new Ranges(covered), records);
  }

  /** What a finished draft has. It blocks. */
  static Testimony of(Disk disk, SeriesId id, SeriesRules rules, HistoryWriter draft)
      throws IOException {
    List<Computed> records = new ArrayList<>();
    try (HistoryFile file = new HistoryFile(disk, id, draft.path())) {
      for (FileIndex.Entry entry : draft.index().entries()) {
        records.addAll(computed(id, rules, file.read(entry.block()).decode()));
      }
    }
    return new Testimony(Ranges.of(draft.span().range()), records);
  }

  private static List<Computed> computed(SeriesId id, SeriesRules rules, Block block) {
    return block.records().stream().map(record -> rules.computed(id.number(), record)).toList();
  }

  static Testimony read(WireReader in) {
    return new Testimony(Ranges.read(in), in.list(Computed::read));
  }

  WireWriter writeTo(WireWriter out) {
    return covered.writeTo(out).list(records, (to, record) -> record.writeTo(to));
  }

  /** Where the other has the same results by another author, or both have none. */
  Ranges confirmedBy(Testimony other) {
    Map<Range, Computed> theirs = new HashMap<>();
    other.records.forEach(record -> theirs.put(record.range(), record));
    List<Range> open = new ArrayList<>();
    for (Computed own : records) {
      Computed second = theirs.remove(own.range());
      if (second == null
          ? own.digest() != 0
          : second.digest() != own.digest() || second.author() == own.author()) {
        open.add(own.range());
      }
    }
    theirs.values().stream().filter(one -> one.digest() != 0).forEach(one -> open.add(one.range()));
    return covered.within(other.covered).without(new Ranges(open));
  }

  /**
   * Leaves out each stretch without a record that lies between two which are not agreed. Sparse
   * windows would otherwise make a piece and a hole each.
   */
  Ranges withoutIdleIslands(Ranges agreed) {
    Ranges open = covered.without(agreed);
    Ranges busy = new Ranges(records.stream().map(Computed::range).toList());
    return new Ranges(
        agreed.list().stream()
            .filter(
                range ->
                    !open.contains(range.from() - 1)
                        || !open.contains(range.until())
                        || !busy.within(range).isEmpty())
            .toList());
  }

  /** The positions of the records that another node than this one computed. */
  Ranges notBy(int author) {
    return new Ranges(
        records.stream().filter(one -> one.author() != author).map(Computed::range).toList());
  }
}
