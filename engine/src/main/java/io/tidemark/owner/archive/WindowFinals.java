package io.tidemark.owner.archive;

import static java.util.Objects.requireNonNull;

import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import io.tidemark.window.IndexedResults;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's finals of one window. Most are one block. Large ones are in <em>parts</em>, each
 * with a range of keys, and a job reads one part at a time. Where they are cut differs between
 * owners, and no answer shows it.
 */
public final class WindowFinals {
  /**
   * The results whose keys come after those of the part before, up to and including {@code
   * lastKey}.
   *
   * @param digest the checksum of its results that owners compare
   * @param bytes null if it is on the disk
   * @param location null if it is in memory
   */
  public record Part(
      byte[] lastKey,
      int lengthBytes,
      long digest,
      byte @Nullable [] bytes,
      @Nullable PageLocation location) {
    /** The block must have a result, and be in the order of its keys. */
    public static Part of(ResultBlock block) {
      int from = 0;
      int until = 0;
      for (ResultCursor result = block.cursor(); result.next(); ) {
        from = result.keyOffset();
        until = from + result.keyLength();
      }
      byte[] bytes = block.bytes();
      return new Part(
          Arrays.copyOfRange(bytes, from, until),
          bytes.length,
          IndexedResults.digestOf(block),
          bytes,
          null);
    }

    Part at(PageLocation other) {
      return new Part(lastKey, lengthBytes, digest, null, other);
    }

    /** It must have its place in the archive. */
    void write(WireWriter out) {
      PageLocation.Archived place = (PageLocation.Archived) requireNonNull(location);
      out.bytes(lastKey)
          .varint(lengthBytes)
          .int64(digest)
          .varint(place.index())
          .int32(place.checksum());
    }

    static Part read(WireReader in) {
      return new Part(
          in.bytes(),
          in.natural(),
          in.int64(),
          null,
          new PageLocation.Archived(in.natural(), in.int32(), 0));
    }
  }

  /**
   * The results in a range of keys, in no particular order.
   *
   * @param next the key with which the range ends, or null if no results come after it
   */
  public record Stretch(ResultBlock block, @Nullable String next) {}

  /** Empty if there are parts. */
  private final ResultBlock whole;

  private final List<Part> parts;

  /** Null until it is asked for, since readers wait for new finals. Any thread may work it out. */
  private volatile @Nullable Long digest;

  /** Set if the block was counted from running totals, or is kept for more readers. */
  private final @Nullable IndexedResults index;

  /** {@code digest} may be null only with an index. */
  WindowFinals(
      ResultBlock whole, @Nullable IndexedResults index, List<Part> parts, @Nullable Long digest) {
    this.whole = whole;
    this.index = index;
    this.parts = List.copyOf(parts);
    this.digest = digest;
  }

  public static WindowFinals of(ResultBlock block) {
    return new WindowFinals(block, null, List.of(), IndexedResults.digestOf(block));
  }

  public static WindowFinals of(int partition, long window, IndexedResults results) {
    ResultBlock block = new ResultBlock(partition, window, Stage.FINAL, true, results.bytes());
    return new WindowFinals(block, results, List.of(), null);
  }

  public static WindowFinals none(int partition, long window) {
    return of(new ResultBlock(partition, window, Stage.FINAL, true, new byte[0]));
  }

  /** The same window, with just these parts. */
  public WindowFinals withParts(List<Part> others) {
    return new WindowFinals(
        block(new byte[0]), null, others, others.stream().mapToLong(Part::digest).sum());
  }

  /** The same finals, which must be one block, for many readers to filter. */
  WindowFinals indexed() {
    return new WindowFinals(whole, IndexedResults.of(whole), parts, digest);
  }

  int partition() {
    return whole.partition();
  }

  /** The checksum that owners compare. That of several windows is the sum of those of each. */
  public long digest() {
    Long known = digest;
    if (known == null) {
      known = requireNonNull(index).digest(window());
      digest = known;
    }
    return known;
  }

  /** As {@link IndexedResults#places}, or empty. */
  int[] places() {
    return index == null ? new int[0] : index.places();
  }

  /** The results of these keys. The finals must be one block. */
  public ResultBlock filter(KeyFilter keys) {
    return index == null ? whole.filter(keys) : block(index.filter(keys));
  }

  public long window() {
    return whole.window();
  }

  /** Empty if they are in parts. */
  public Optional<ResultBlock> oneBlock() {
    return parts.isEmpty() ? Optional.of(whole) : Optional.empty();
  }

  public List<Part> parts() {
    return parts;
  }

  public long sizeBytes() {
    long bytes = whole.bytes().length;
    for (Part part : parts) {
      bytes += part.lengthBytes;
    }
    return bytes;
  }

  public long heapBytes() {
    long bytes = index == null ? whole.bytes().length : index.memoryBytes();
    for (Part part : parts) {
      bytes += part.bytes == null ? 0 : part.lengthBytes;
    }
    return bytes;
  }

  /** The results of these keys, or none if they would be over {@code mostBytes}. */
  public Optional<ResultBlock> filter(Archive archive, KeyFilter keys, long mostBytes)
      throws DamagedException {
    if (parts.isEmpty()) {
      return Optional.of(filter(keys)).filter(block -> block.bytes().length <= mostBytes);
    } else if (keys.isAll() && sizeBytes() > mostBytes) {
      return Optional.empty();
    }
    List<ResultBlock> kept = new ArrayList<>();
    long bytes = 0;
    BitSet wanted = partsWith(keys);
    for (int i = wanted.nextSetBit(0); i >= 0; i = wanted.nextSetBit(i + 1)) {
      ResultBlock more = load(archive, i).filter(keys);
      bytes += more.bytes().length;
      if (bytes > mostBytes) {
        return Optional.empty();
      }
      kept.add(more);
    }
    return Optional.of(joined(kept));
  }

  /**
   * The results of these keys that come next after a key. Unless they are the last, they are at
   * least two, and have over {@code leastBytes}.
   */
  public Stretch after(Archive archive, String key, KeyFilter keys, int leastBytes)
      throws DamagedException {
    byte[] after = key.getBytes(StandardCharsets.UTF_8);
    if (parts.isEmpty()) {
      return new Stretch(beyond(after, whole).filter(keys), null);
    }
    List<ResultBlock> kept = new ArrayList<>();
    long bytes = 0;
    BitSet wanted = partsWith(keys);
    for (int i = wanted.nextSetBit(partFor(after)); i >= 0; i = wanted.nextSetBit(i + 1)) {
      if (Arrays.equals(parts.get(i).lastKey, after)) {
        continue;
      }
      ResultBlock more = beyond(after, load(archive, i)).filter(keys);
      if (more.bytes().length > 0) {
        kept.add(more);
        bytes += more.bytes().length;
      }
      if (bytes > leastBytes && kept.get(0).cursorAt(0).end() < bytes && i + 1 < parts.size()) {
        return new Stretch(joined(kept), new String(parts.get(i).lastKey, StandardCharsets.UTF_8));
      }
    }
    return new Stretch(joined(kept), null);
  }

  /** The block's results whose keys come after that one. It copies only if some do not. */
  private ResultBlock beyond(byte[] after, ResultBlock block) {
    byte[] bytes = block.bytes();
    WireWriter kept = null;
    ResultCursor result = block.cursor();
    for (int start = 0; result.next(); start = result.end()) {
      int key = result.keyOffset();
      boolean isBeyond =
          Arrays.compareUnsigned(bytes, key, key + result.keyLength(), after, 0, after.length) > 0;
      if (!isBeyond && kept == null) {
        kept = new WireWriter(bytes.length).raw(bytes, 0, start);
      } else if (isBeyond && kept != null) {
        kept.raw(bytes, start, result.end() - start);
      }
    }
    return kept == null ? block : block(kept.toBytes());
  }

  private ResultBlock joined(List<ResultBlock> blocks) {
    if (blocks.size() == 1) {
      return blocks.get(0);
    }
    ByteBuffer all = ByteBuffer.allocate(blocks.stream().mapToInt(one -> one.bytes().length).sum());
    blocks.forEach(one -> all.put(one.bytes()));
    return block(all.array());
  }

  /** Each result is in one of the blocks that the visitor is given. */
  public void forEachBlock(Archive archive, Consumer<ResultBlock> visitor) throws DamagedException {
    oneBlock().ifPresent(visitor);
    for (int i = 0; i < parts.size(); i++) {
      visitor.accept(load(archive, i));
    }
  }

  private BitSet partsWith(KeyFilter keys) {
    BitSet wanted = new BitSet();
    if (!keys.isNamesOnly()) {
      wanted.set(0, parts.size());
    } else {
      keys.keys().forEach(key -> wanted.set(partFor(key.getBytes(StandardCharsets.UTF_8))));
      wanted.clear(parts.size());
    }
    return wanted;
  }

  /** The first part whose last key is not before this one, or else the number of parts. */
  private int partFor(byte[] key) {
    int low = 0;
    for (int high = parts.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(parts.get(middle).lastKey, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private ResultBlock load(Archive archive, int index) throws DamagedException {
    return block(archive.load(window(), parts.get(index)));
  }

  private ResultBlock block(byte[] bytes) {
    return new ResultBlock(whole.partition(), window(), Stage.FINAL, true, bytes);
  }
}
