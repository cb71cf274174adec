package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Entries in a {@link ScratchFile}, sorted by key. Each also has a time, at which it expires, and a
 * value. A run never changes once it is written, and any thread may read it.
 *
 * <p>It is a tree of three levels. The heap lists its pieces. Each piece ends with an index of its
 * blocks. Each level has the checksums of the next, so no damage or lost write can hide an entry.
 */
public final class Run {
  private static final int BLOCK_BYTES = 1 << 10;
  private static final int PIECE_BLOCKS = 128;

  /** A block has at least one entry, so a piece of large ones ends before it has all its blocks. */
  private static final int PIECE_BYTES = 2 * PIECE_BLOCKS * BLOCK_BYTES;

  private static final int MOST_AHEAD_BYTES = 16 << 10;
  private static final int INDEX_ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int OBJECT_BYTES = 80;

  /** {@code heldIndex} is null while the index is only on the disk. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
  private record Part(
      long firstKey,
      ScratchFile.Piece piece,
      int indexOffset,
      int indexChecksum,
      byte @Nullable [] heldIndex) {
    int indexBytes() {
      return piece.lengthBytes() - indexOffset;
    }

    byte[] index() throws DamagedException {
      return heldIndex != null
          ? heldIndex
          : piece.part(indexOffset, indexBytes()).read(indexChecksum);
    }
  }

  /** Takes entries. A run that is being read never changes an array that it has passed on. */
  public interface Entries {
    void add(long key, long timeMicros, byte[] value, int offset, int length) throws IOException;
  }

  private final List<Part> parts = new ArrayList<>(1);
  private long count;
  private long lastKey = Long.MIN_VALUE;
  private long firstMicros = Micros.NEVER;
  private long lastMicros = Micros.BEGINNING;

  private Run() {}

  public long count() {
    return count;
  }

  /** The lowest time of any entry. */
  public long firstMicros() {
    return firstMicros;
  }

  public long lastMicros() {
    return lastMicros;
  }

  public long heapBytes() {
    return OBJECT_BYTES * (1L + parts.size());
  }

  public List<ScratchFile.Piece> pieces() {
    return parts.stream().map(Part::piece).toList();
  }

  /** What {@link #withIndexes} takes. */
  public long indexBytes() {
    return heapBytes() + parts.stream().mapToLong(Part::indexBytes).sum();
  }

  /** The same entries, of which one is found with one call to the disk in place of two. */
  public Run withIndexes() throws DamagedException {
    Run held = followedBy(new Run());
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      held.parts.set(
          i,
          new Part(
              part.firstKey(),
              part.piece(),
              part.indexOffset(),
              part.indexChecksum(),
              part.index()));
    }
    return held;
  }

  /** About the most that a cursor holds, if no entry is larger than that. */
  public long cursorBytes(int entryBytes) {
    long allBytes = parts.stream().mapToLong(part -> part.piece().lengthBytes()).sum();
    return Math.min(
        allBytes, BLOCK_BYTES + entryBytes + MOST_AHEAD_BYTES + PIECE_BLOCKS * INDEX_ENTRY_BYTES);
  }

  /** For one key with very many entries: a cursor for each piece that may have some, in order. */
  public List<Cursor> readByPiece(long key) {
    List<Cursor> cursors = new ArrayList<>();
    for (int i = read(key, key).nextPart; i < parts.size() && parts.get(i).firstKey() <= key; i++) {
      Run one = new Run();
      one.parts.add(parts.get(i));
      one.lastKey = lastKey;
      cursors.add(one.read(key, key));
    }
    return cursors;
  }

  /** One run with the pieces of both. */
  public Run followedBy(Run next) {
    if (next.count > 0 && next.parts.get(0).firstKey() < lastKey) {
      throw new IllegalStateException("A run's keys would go back from %d.".formatted(lastKey));
    }
    Run both = new Run();
    both.parts.addAll(parts);
    both.parts.addAll(next.parts);
    both.count = count + next.count;
    both.lastKey = Math.max(lastKey, next.lastKey);
    both.firstMicros = Math.min(firstMicros, next.firstMicros);
    both.lastMicros = Math.max(lastMicros, next.lastMicros);
    return both;
  }

  /** Writes a run a piece at a time, so that none is ever on the heap as a whole. */
  public static final class Writer implements Entries {
    private final Run run = new Run();
    private final ScratchFile.Writing file;
    private final WireWriter piece = new WireWriter();
    private final WireWriter index = new WireWriter();
    private long pieceKey;
    private long blockKey;
    private int blockStart;
    private long lastMicros;

    public Writer(ScratchFile.Writing file) {
      this.file = file;
    }

    @Override
    public void add(long key, long timeMicros, byte[] value, int offset, int length)
        throws IOException {
      if (key < run.lastKey) {
        throw new IllegalStateException(
            "A run's keys would go back from %d to %d.".formatted(run.lastKey, key));
      }
      if (piece.size() == blockStart) {
        pieceKey = blockStart == 0 ? key : pieceKey;
        blockKey = key;
        run.lastKey = key;
        lastMicros = 0;
      }
      piece
          .varint(key - run.lastKey)
          .zigzag(timeMicros - lastMicros)
          .varint(length)
          .raw(value, offset, length);
      lastMicros = timeMicros;
      run.lastKey = key;
      run.firstMicros = Math.min(run.firstMicros, timeMicros);
      run.lastMicros = Math.max(run.lastMicros, timeMicros);
      run.count++;
      if (piece.size() - blockStart >= BLOCK_BYTES) {
        endBlock();
        if (index.size() == PIECE_BLOCKS * INDEX_ENTRY_BYTES || piece.size() >= PIECE_BYTES) {
          endPiece();
        }
      }
    }

    private void endBlock() {
      index.int64(blockKey).int32(piece.size() - blockStart);
      index.int32(Checksums.of(piece.array(), blockStart, piece.size() - blockStart));
      blockStart = piece.size();
    }

    private void endPiece() throws IOException {
      piece.raw(index.array(), 0, index.size());
      int checksum = Checksums.of(index.array(), 0, index.size());
      run.parts.add(
          new Part(
              pieceKey, file.writeOfRun(piece.array(), piece.size()), blockStart, checksum, null));
      piece.clear();
      index.clear();
      blockStart = 0;
    }

    public Run finish() throws IOException {
      if (piece.size() > blockStart) {
        endBlock();
      }
      if (index.size() > 0) {
        endPiece();
      }
      return run;
    }
  }

  /** Goes through the entries whose keys lie in a closed range. */
  public Cursor read(long fromKey, long toKey) {
    return new Cursor(fromKey, toKey);
  }

  /**
   * One run of all the entries that do not expire before that time. It tells of each key, and
   * writes the file back as it goes.
   */
  public static Run merge(
      List<Run> runs, long fromMicros, ScratchFile.Writing file, LongConsumer onKey)
      throws IOException {
    Writer writer = new Writer(file);
    readMerged(
        runs,
        (key, timeMicros, value, offset, length) -> {
          if (timeMicros >= fromMicros) {
            writer.add(key, timeMicros, value, offset, length);
            onKey.accept(key);
            file.writeBack();
          }
        });
    return writer.finish();
  }

  /** Gives all entries by key. Equal keys come by time, if they do so within each run. */
  public static void readMerged(List<Run> runs, Entries entries) throws IOException {
    Tournament tournament = new Tournament(runs);
    for (Cursor lowest; (lowest = tournament.lowest()) != null; tournament.moveOn()) {
      lowest.passTo(entries);
    }
  }

  /** It starts before its first entry. */
  public final class Cursor {
    private long fromKey;
    private final long toKey;
    private WireReader index = new WireReader(new byte[0]);
    private WireReader block = index;
    private int nextPart;
    private int blockOffset;

    /** Where in the piece the array of {@link #block} begins and ends. */
    private int fetchedFrom;

    private int fetchedUntil;

    /** What it has gone through since it last left a block out. */
    private long sweptBytes;

    private long key;
    private long timeMicros;
    private int valueOffset;
    private int valueLength;

    private Cursor(long fromKey, long toKey) {
      this.fromKey = fromKey;
      this.toKey = toKey;
      // Equal keys may go on from one piece or block into the next, so it takes the last that
      // starts lower.
      for (int last = parts.size() - 1; nextPart < last; ) {
        int middle = (nextPart + last + 1) >>> 1;
        if (parts.get(middle).firstKey() < fromKey) {
          nextPart = middle;
        } else {
          last = middle - 1;
        }
      }
      nextPart = lastKey < fromKey ? parts.size() : nextPart;
    }

    /** Moves to the next entry. It must not be called again once it has returned false. */
    public boolean next() throws DamagedException {
      do {
        if (block.remaining() == 0 && !readBlock()) {
          return false;
        }
        key += block.varint();
        timeMicros += block.zigzag();
        valueLength = block.natural();
        valueOffset = block.skip(valueLength);
      } while (key < fromKey);
      return key <= toKey;
    }

    /** Has {@link #next} go on from a key beyond the present one, and read no block in between. */
    public void skipTo(long laterKey) {
      fromKey = laterKey;
      if (nextPart < parts.size() && parts.get(nextPart).firstKey() < laterKey) {
        while (nextPart + 1 < parts.size() && parts.get(nextPart + 1).firstKey() < laterKey) {
          nextPart++;
        }
        sweptBytes = 0;
        index.skip(index.remaining());
        block.skip(block.remaining());
      } else if (index.remaining() > 0
          && LittleEndian.getLong(index.array(), index.position()) < laterKey) {
        block.skip(block.remaining());
      }
    }

    public void passTo(Entries entries) throws IOException {
      entries.add(key, timeMicros, block.array(), valueOffset, valueLength);
    }

    private boolean readBlock() throws DamagedException {
      if (index.remaining() == 0) {
        if (nextPart == parts.size() || parts.get(nextPart).firstKey() > toKey) {
          return false;
        }
        Part part = parts.get(nextPart++);
        index = new WireReader(part.index());
        blockOffset = 0;
        fetchedUntil = 0;
      }
      int lastEnd = blockOffset;
      int length;
      int checksum;
      do {
        key = index.int64();
        length = index.int32();
        checksum = index.int32();
        blockOffset += length;
      } while (index.remaining() > 0
          && LittleEndian.getLong(index.array(), index.position()) < fromKey);
      timeMicros = 0;
      int start = blockOffset - length;
      sweptBytes = start == lastEnd ? sweptBytes : 0;
      byte[] bytes = blockOffset <= fetchedUntil ? block.array() : fetchFrom(start);
      piece().check(bytes, start - fetchedFrom, length, checksum);
      block = new WireReader(bytes, start - fetchedFrom, length);
      sweptBytes += length;
      return true;
    }

    /** Reads the next block, and the further ahead the longer it has swept. */
    private byte[] fetchFrom(int start) throws DamagedException {
      long aheadBytes = sweptBytes < 2 * BLOCK_BYTES ? 0 : Math.min(MOST_AHEAD_BYTES, sweptBytes);
      fetchedFrom = start;
      fetchedUntil =
          (int) Math.min(parts.get(nextPart - 1).indexOffset(), blockOffset + aheadBytes);
      return piece().part(start, fetchedUntil - start).readUnchecked();
    }

    /** The one that it is in. */
    ScratchFile.Piece piece() {
      return parts.get(nextPart - 1).piece();
    }

    public long key() {
      return key;
    }

    public long timeMicros() {
      return timeMicros;
    }

    public WireReader value() {
      return new WireReader(block.array(), valueOffset, valueLength);
    }
  }
}
