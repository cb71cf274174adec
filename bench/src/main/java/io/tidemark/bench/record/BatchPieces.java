package io.tidemark.bench.record;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One region's batches that were saved in pieces, as those with a busy key are. A piece's stamp is
 * kept once, and an event takes one byte: the number of its earliest piece, or 0. Serial numbers
 * are dense in their low bits, so those bytes lie in arrays. Read only once the writing is over.
 */
final class BatchPieces {
  private static final int MAX_PIECES = 255;
  private static final int ROW_BITS = 21;
  private static final int PLACE_MASK = (1 << ROW_BITS) - 1;
  private static final byte[] NO_ROW = {};

  /** So many of a batch's events were saved under one stamp. */
  static final class Piece {
    final CopyStamp copy;
    int events;

    Piece(CopyStamp copy) {
      this.copy = copy;
    }
  }

  private final Long2ObjectMap<List<Piece>> byBatch = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<byte[]> rows = new Long2ObjectOpenHashMap<>();

  /** Returns false, and adds nothing, if the batch has too many pieces. */
  synchronized boolean add(long batch, LongList serials, CopyStamp copy) {
    List<Piece> pieces = byBatch.computeIfAbsent(batch, unused -> new ArrayList<>(2));
    int index = 0;
    while (index < pieces.size() && !pieces.get(index).copy.equals(copy)) {
      index++;
    }
    if (index == MAX_PIECES) {
      return false;
    }
    if (index == pieces.size()) {
      pieces.add(new Piece(copy));
    }
    pieces.get(index).events += serials.size();
    long rowKey = -1;
    byte[] row = NO_ROW;
    for (int i = serials.size() - 1; i >= 0; i--) {
      long serial = serials.getLong(i);
      int place = (int) serial & PLACE_MASK;
      if (serial >>> ROW_BITS != rowKey || place >= row.length) {
        rowKey = serial >>> ROW_BITS;
        row = rowWith(rowKey, place + 1);
      }
      if (row[place] == 0 || copy.precedes(pieces.get((row[place] & 0xFF) - 1).copy)) {
        row[place] = (byte) (index + 1);
      }
    }
    return true;
  }

  private byte[] rowWith(long key, int length) {
    byte[] row = rows.getOrDefault(key, NO_ROW);
    if (row.length < length) {
      row = Arrays.copyOf(row, length + length / 16);
      rows.put(key, row);
    }
    return row;
  }

  boolean isEmpty() {
    return byBatch.isEmpty();
  }

  List<Piece> of(long batch) {
    return byBatch.getOrDefault(batch, List.of());
  }

  /** The first copy of this event in any piece of its batch. */
  @Nullable CopyStamp copyOf(long batch, long serial) {
    byte[] row = rows.getOrDefault(serial >>> ROW_BITS, NO_ROW);
    int place = (int) serial & PLACE_MASK;
    return place >= row.length || row[place] == 0
        ? null
        : of(batch).get((row[place] & 0xFF) - 1).copy;
  }

  /** Leaves out whose clocks the stamps are from. */
  void write(WireWriter out) {
    out.varint(byBatch.size());
    for (long batch : byBatch.keySet().longStream().sorted().toArray()) {
      out.varint(batch)
          .list(
              of(batch),
              (to, piece) ->
                  to.varint(piece.events)
                      .int64(piece.copy.earliest())
                      .varint(piece.copy.latest() - piece.copy.earliest()));
    }
    out.varint(rows.size());
    for (long key : rows.keySet().longStream().sorted().toArray()) {
      out.varint(key).bytes(rows.get(key));
    }
  }

  /** Takes in what another wrote of other batches, and returns those. */
  synchronized LongList read(WireReader in) {
    LongList batches = new LongArrayList();
    for (long left = in.varint(); left > 0; left--) {
      long batch = in.varint();
      byBatch.put(batch, in.list(BatchPieces::readPiece));
      batches.add(batch);
    }
    for (long left = in.varint(); left > 0; left--) {
      long key = in.varint();
      byte[] theirs = in.bytes();
      byte[] row = rowWith(key, theirs.length);
      for (int place = 0; place < theirs.length; place++) {
        row[place] |= theirs[place];
      }
    }
    return batches;
  }

  private static Piece readPiece(WireReader in) {
    int events = in.natural();
    long earliest = in.int64();
    Piece piece = new Piece(new CopyStamp(earliest, earliest + in.varint(), CopyStamp.NO_NODE));
    piece.events = events;
    return piece;
  }
}
