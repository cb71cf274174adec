package io.tidemark.owner.archive;

import io.tidemark.batch.ByteColumn;
import io.tidemark.host.TableHash;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.window.KeyDictionary;
import io.tidemark.wire.WireWriter;
import java.util.stream.IntStream;

/**
 * A window's finals as one block, and where each key lies in it. Spilled pages spell their keys
 * out. With this they are encoded again, to name them by their places, as a timely window's pages
 * do.
 */
final class KeyPlaces {
  /** About what this takes for each byte of the finals. */
  static final int BYTES_PER_BYTE = 6;

  final WindowFinals finals;
  private final TableHash hash;
  private final KeyDictionary keys = new KeyDictionary();

  /** By a key's number plus one, so that a key without a result gets 0. */
  private final int[] places;

  KeyPlaces(WindowFinals counted, Archive archive) throws DamagedException {
    ResultBlock block = counted.filter(archive, KeyFilter.ALL, Long.MAX_VALUE).orElseThrow();
    finals = WindowFinals.of(block);
    hash = archive.hash();
    byte[] bytes = block.bytes();
    for (ResultCursor result = block.cursor(); result.next(); ) {
      int offset = result.keyOffset();
      keys.intern(
          (int) hash.of(bytes, offset, result.keyLength()), bytes, offset, result.keyLength());
    }
    places = IntStream.rangeClosed(0, keys.size()).toArray();
  }

  void write(EventPage page, PageCodec codec, WireWriter out) {
    ByteColumn names = page.events.keys();
    int[] rows = new int[page.count()];
    for (int i = 0; i < rows.length; i++) {
      rows[i] =
          1 + keys.find((int) hash.of(names, i), names.bytes(), names.start(i), names.length(i));
    }
    codec.write(page, rows, places, out);
  }
}
