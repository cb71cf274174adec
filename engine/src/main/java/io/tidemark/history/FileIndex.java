package io.tidemark.history;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where the blocks of one file lie. It is immutable.
 *
 * @param entries one for each block of records, in order. Those of a damaged file may have holes
 */
public record FileIndex(List<Entry> entries) {
  public static final FileIndex EMPTY = new FileIndex(List.of());

  /** A block whose stored bytes begin at that offset, just after its header. */
  public record Location(BlockHeader header, long offset) {
    /** Not so for the block that stands for an open file's empty tail, whose offset is 0. */
    boolean isWritten() {
      return offset > 0;
    }

    long endOffset() {
      return offset + header.storedBytes();
    }
  }

  /** A block of records, and the attachments of its record if it has any. */
  public record Entry(Location block, List<Location> attachments) {
    public Span span() {
      return block.header().span();
    }

    public long bytes() {
      return block.endOffset() - (attachments.isEmpty() ? block : attachments.get(0)).offset();
    }

    /** Its blocks as they lie in the file, but no attachments of a record outside the range. */
    public List<Location> locations(Range bounds) {
      List<Location> all = new ArrayList<>(attachments);
      all.removeIf(one -> !bounds.contains(one.header().span().start().position()));
      all.add(block);
      return all;
    }
  }

  public static FileIndex read(WireReader in) {
    return EMPTY.with(in.list(one -> new Location(BlockHeader.read(one), one.varint())));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(
        entries.stream().flatMap(entry -> entry.locations(Range.ALL).stream()).toList(),
        (to, location) -> location.header().writeTo(to).varint(location.offset()));
  }

  /** With the blocks that follow. It leaves out any that is out of order or lacks attachments. */
  public FileIndex with(List<Location> more) {
    List<Entry> all = new ArrayList<>(entries);
    List<Location> attachments = new ArrayList<>();
    for (Location location : more) {
      BlockHeader header = location.header();
      if (header.attachmentsBefore() != attachments.size()) {
        attachments.clear();
      }
      if (header.isAttachment() && header.attachmentsBefore() == attachments.size()) {
        attachments.add(location);
      } else {
        Entry entry = new Entry(location, List.copyOf(attachments));
        if (isWhole(entry) && (all.isEmpty() || follows(entry, all.get(all.size() - 1)))) {
          all.add(entry);
        }
        attachments.clear();
      }
    }
    return new FileIndex(List.copyOf(all));
  }

  private static boolean isWhole(Entry entry) {
    Range range = entry.span().range();
    return entry.attachments().size() == entry.block().header().attachmentsBefore()
        && entry.attachments().stream()
            .allMatch(one -> range.contains(one.header().span().start().position()));
  }

  private static boolean follows(Entry entry, Entry previous) {
    return entry.span().start().position() >= previous.span().end().position();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The index must not be empty. */
  Span span() {
    return new Span(entries.get(0).span().start(), last().span().end());
  }

  Entry last() {
    return entries.get(entries.size() - 1);
  }

  /** The offset at which its last block ends. */
  long bytes() {
    return isEmpty() ? 0 : last().block().endOffset();
  }

  public Ranges ranges() {
    return new Ranges(entries.stream().map(entry -> entry.span().range()).toList());
  }

  /** The boundary at that position, if a block begins or ends there. */
  public Optional<Boundary> edgeAt(long position) {
    return entriesFrom(position - 1).stream()
        .limit(2)
        .flatMap(entry -> Stream.of(entry.span().start(), entry.span().end()))
        .filter(edge -> edge.position() == position)
        .findFirst();
  }

  public Optional<Entry> entryAt(long position) {
    return entriesFrom(position).stream()
        .findFirst()
        .filter(entry -> entry.span().range().contains(position));
  }

  /** Those that cover the position or a later one. */
  private List<Entry> entriesFrom(long position) {
    int low = 0;
    for (int high = entries.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).span().end().position() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return entries.subList(low, entries.size());
  }
}
