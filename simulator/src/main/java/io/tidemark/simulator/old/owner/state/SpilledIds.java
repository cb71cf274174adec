package io.tidemark.simulator.old.owner.state;

import static io.tidemark.simulator.old.owner.state.SlotArrays.SLOT_BYTES;

import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.ScratchFile;
import io.tidemark.wire.Checksums;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A run of slots of one of an {@link IdTable}'s tables on the disk, sorted by fingerprint. It never
 * changes once it is written. The heap has the first fingerprint and the checksum of each block, so
 * neither damage nor a lost write can make an id look new. It also has a Bloom filter, which spares
 * most new ids the read.
 */
final class SpilledIds {
  private static final int MIN_BLOCK_SLOTS = 128;
  private static final int MIN_BLOCKS = 64;
  private static final int PIECE_BYTES = 256 << 10;
  private static final int OBJECT_BYTES = 160;
  private static final int PIECE_OBJECT_BYTES = 40;

  /** What the heap may keep for each slot. With less, a look-up reads more often, and more. */
  record Allowance(double bitsPerSlot) {
    int filterWords(long slots) {
      return 1 + (int) (slots * Math.min(10, bitsPerSlot) / Long.SIZE);
    }

    int blockSlots(long slots) {
      long blocks = Math.max(MIN_BLOCKS, (long) (slots * bitsPerSlot / 2 / Long.SIZE));
      return Math.toIntExact(Math.max(MIN_BLOCK_SLOTS, slots / blocks + 1));
    }
  }

  /** Each but the last has {@code pieceBlocks} blocks. */
  final List<ScratchFile.Piece> pieces = new ArrayList<>(1);

  private final int blockSlots;
  private final int pieceBlocks;
  private final int[] firsts;
  private final int[] checksums;
  private final long[] filter;
  private long count;
  private int blocks;
  private long lastLocator;

  private SpilledIds(long mostSlots, Allowance allowance) {
    blockSlots = allowance.blockSlots(mostSlots);
    pieceBlocks = Math.max(1, PIECE_BYTES / SLOT_BYTES / blockSlots);
    firsts = new int[Math.toIntExact((mostSlots + blockSlots - 1) / blockSlots)];
    checksums = new int[firsts.length];
    filter = new long[allowance.filterWords(mostSlots)];
  }

  /** Writes a run a piece at a time, so that none is ever on the heap as a whole. */
  static final class Writer {
    final SpilledIds run;
    private final ScratchFile file;
    private final ByteBuffer piece;

    Writer(ScratchFile file, long mostSlots, Allowance allowance) {
      this.file = file;
      run = new SpilledIds(mostSlots, allowance);
      piece =
          ByteBuffer.allocate(
              (int) Math.min(mostSlots, (long) run.pieceBlocks * run.blockSlots) * SLOT_BYTES);
    }

    /** Slots must come in order. Returns false if the disk would not take them. */
    boolean add(int fingerprint, long locator) {
      piece.putInt(fingerprint).putLong(locator);
      run.filter[run.wordOf(fingerprint)] |= bitsOf(fingerprint);
      run.lastLocator = Math.max(run.lastLocator, locator);
      run.count++;
      return piece.hasRemaining() || flush();
    }

    /** To be called once, after the last slot. */
    boolean flush() {
      int end = piece.position();
      for (int at = 0; at < end; at += run.blockSlots * SLOT_BYTES, run.blocks++) {
        run.firsts[run.blocks] = piece.getInt(at);
        run.checksums[run.blocks] = Checksums.of(piece.array(), at, run.lengthBytes(run.blocks));
      }
      piece.clear();
      if (end == 0) {
        return true;
      }
      ScratchFile.Piece written = file.write(piece.array(), end);
      return written != null && run.pieces.add(written);
    }
  }

  /** Goes through the slots in order. */
  final class Cursor implements IdSpill.Source {
    private ByteBuffer slots = ByteBuffer.allocate(0);
    private int nextBlock;

    @Override
    public boolean hasNext() throws DamagedException {
      if (!slots.hasRemaining() && nextBlock < blocks) {
        slots = read(nextBlock++);
      }
      return slots.hasRemaining();
    }

    @Override
    public int fingerprint() {
      return slots.getInt(slots.position());
    }

    @Override
    public long takeLocator() {
      slots.position(slots.position() + Integer.BYTES);
      return slots.getLong();
    }
  }

  long count() {
    return count;
  }

  /** Once this has expired, so have all the locators here. */
  long lastLocator() {
    return lastLocator;
  }

  /** Visits the locators of the slots with this fingerprint. */
  void find(int fingerprint, LongConsumer found) throws DamagedException {
    long bits = bitsOf(fingerprint);
    if ((filter[wordOf(fingerprint)] & bits) != bits) {
      return;
    }
    int block = 0;
    for (int last = blocks - 1; block < last; ) {
      int middle = (block + last + 1) >>> 1;
      if (firsts[middle] < fingerprint) {
        block = middle;
      } else {
        last = middle - 1;
      }
    }
    for (; block < blocks && firsts[block] <= fingerprint; block++) {
      ByteBuffer slots = read(block);
      for (int at = 0; at < slots.limit(); at += SLOT_BYTES) {
        if (slots.getInt(at) == fingerprint) {
          found.accept(slots.getLong(at + Integer.BYTES));
        }
      }
    }
  }

  private ByteBuffer read(int block) throws DamagedException {
    byte[] bytes = new byte[lengthBytes(block)];
    int fromBytes = block % pieceBlocks * blockSlots * SLOT_BYTES;
    pieces.get(block / pieceBlocks).read(fromBytes, bytes, bytes.length, checksums[block]);
    return ByteBuffer.wrap(bytes);
  }

  private int lengthBytes(int block) {
    return (int) Math.min(blockSlots, count - (long) block * blockSlots) * SLOT_BYTES;
  }

  long heapBytes() {
    return OBJECT_BYTES
        + (long) PIECE_OBJECT_BYTES * pieces.size()
        + 8L * firsts.length
        + 8L * filter.length;
  }

  private int wordOf(int fingerprint) {
    return (int) ((Integer.toUnsignedLong(fingerprint) * filter.length) >>> 32);
  }

  private static long bitsOf(int fingerprint) {
    int mixed = HashCommon.murmurHash3(fingerprint);
    return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
  }
}
