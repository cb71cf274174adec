package io.tidemark.owner.state;

import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.wire.Checksums;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Slots of one of an {@link IdTable}'s tables, sorted, on the disk. They never change. The heap has
 * the first fingerprint and the checksum of each block, so neither damage nor a lost write can make
 * an id look new. It also has a Bloom filter, which spares most new ids the read.
 */
final class SpilledIds {
  private static final int BLOCK_SLOTS = 128;
  static final int BLOCK_BYTES = BLOCK_SLOTS * Long.BYTES;
  private static final int OBJECT_BYTES = 128;

  final ScratchFile.Piece piece;
  final int count;

  /** Once this has expired, so have all the locators here. */
  final int lastLocator;

  private final int[] firsts;
  private final int[] checksums;
  private final long[] filter;

  private SpilledIds(
      ScratchFile.Piece piece, long[] sorted, byte[] bytes, int lastLocator, int filterBits) {
    this.piece = piece;
    this.count = sorted.length;
    this.lastLocator = lastLocator;
    firsts = new int[(count + BLOCK_SLOTS - 1) / BLOCK_SLOTS];
    checksums = new int[firsts.length];
    for (int block = 0; block < firsts.length; block++) {
      firsts[block] = fingerprintOf(sorted[block * BLOCK_SLOTS]);
      checksums[block] = Checksums.of(bytes, block * BLOCK_BYTES, lengthBytes(block));
    }
    filter = new long[1 + (int) ((long) count * filterBits / Long.SIZE)];
    for (long slot : sorted) {
      filter[wordOf(fingerprintOf(slot))] |= bitsOf(fingerprintOf(slot));
    }
  }

  /** Null if the disk would not take them. {@code filterBits} are for each slot. */
  static @Nullable SpilledIds write(
      ScratchFile file, long[] sorted, int lastLocator, int filterBits) {
    byte[] bytes = new byte[sorted.length * Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().put(sorted);
    ScratchFile.Piece piece = file.write(bytes);
    return piece == null ? null : new SpilledIds(piece, sorted, bytes, lastLocator, filterBits);
  }

  boolean mayHave(int fingerprint) {
    long bits = bitsOf(fingerprint);
    return (filter[wordOf(fingerprint)] & bits) == bits;
  }

  /** Visits the slots with this fingerprint. {@code buffer} has room for a block. */
  void find(int fingerprint, byte[] buffer, LongConsumer found) throws DamagedException {
    ByteBuffer slots = ByteBuffer.wrap(buffer);
    int block = 0;
    for (int last = firsts.length - 1; block < last; ) {
      int middle = (block + last + 1) >>> 1;
      if (firsts[middle] < fingerprint) {
        block = middle;
      } else {
        last = middle - 1;
      }
    }
    for (; block < firsts.length && firsts[block] <= fingerprint; block++) {
      for (int at = 0, end = read(block, buffer); at < end; at += Long.BYTES) {
        if (slots.getInt(at) == fingerprint) {
          found.accept(slots.getLong(at));
        }
      }
    }
  }

  /** Visits all slots, in order. */
  void forEach(LongConsumer visitor) throws DamagedException {
    byte[] buffer = new byte[BLOCK_BYTES];
    ByteBuffer slots = ByteBuffer.wrap(buffer);
    for (int block = 0; block < firsts.length; block++) {
      for (int at = 0, end = read(block, buffer); at < end; at += Long.BYTES) {
        visitor.accept(slots.getLong(at));
      }
    }
  }

  private int read(int block, byte[] into) throws DamagedException {
    piece.read(block * BLOCK_BYTES, into, lengthBytes(block), checksums[block]);
    return lengthBytes(block);
  }

  private int lengthBytes(int block) {
    return Math.min(BLOCK_SLOTS, count - block * BLOCK_SLOTS) * Long.BYTES;
  }

  long heapBytes() {
    return OBJECT_BYTES + 8L * (firsts.length + filter.length);
  }

  private static int fingerprintOf(long slot) {
    return (int) (slot >> 32);
  }

  private int wordOf(int fingerprint) {
    return (int) ((Integer.toUnsignedLong(fingerprint) * filter.length) >>> 32);
  }

  private static long bitsOf(int fingerprint) {
    int mixed = HashCommon.murmurHash3(fingerprint);
    return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
  }
}
