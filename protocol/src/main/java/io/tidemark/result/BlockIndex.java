package io.tidemark.result;

import io.tidemark.cluster.KeyHash;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * A block's results in buckets by the hashes of their keys. It takes two passes to build. Cutting
 * one reader's keys out then costs by those keys, however large the block is.
 */
public final class BlockIndex {
  private final ResultBlock block;

  /** Where each result starts, and then where the last one ends. */
  private int[] starts = new int[16];

  /** The lower half of each key's {@link KeyHash}. */
  private int[] hashes = new int[16];

  /** Each bucket is a linked list. Both arrays hold a result's number plus 1, or 0 for none. */
  private final int[] firstInBucket;

  private final int[] nextInBucket;

  public BlockIndex(ResultBlock block) {
    this.block = block;
    int count = 0;
    for (ResultCursor result = block.cursor(); result.next(); count++) {
      if (count + 1 == starts.length) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
        hashes = Arrays.copyOf(hashes, starts.length);
      }
      hashes[count] = (int) KeyHash.hash(block.bytes(), result.keyOffset(), result.keyLength());
      starts[count + 1] = result.end();
    }
    firstInBucket = new int[count + 1];
    nextInBucket = new int[count];
    for (int result = 0; result < count; result++) {
      int bucket = bucketOf(hashes[result]);
      nextInBucket[result] = firstInBucket[bucket];
      firstInBucket[bucket] = result + 1;
    }
  }

  /** As {@link ResultBlock#filter}, but in another order. */
  public ResultBlock filter(KeyFilter keys) {
    if (keys.isAll()) {
      return block;
    }
    WireWriter out = new WireWriter();
    HashRanges ranges = keys.ranges();
    for (int range = 0; range < ranges.count(); range++) {
      copy(ranges.start(range), ranges.end(range), KeyFilter.ALL, out);
    }
    for (long hash : keys.hashesBeyondRanges()) {
      copy(hash, hash + 1, keys, out);
    }
    return block.withBytes(out.toBytes());
  }

  private void copy(long startHash, long endHash, KeyFilter keys, WireWriter out) {
    for (int bucket = bucketOf(startHash); bucket <= bucketOf(endHash - 1); bucket++) {
      for (int result = firstInBucket[bucket] - 1; result >= 0; result = nextInBucket[result] - 1) {
        long hash = HashRanges.lowerHalf(hashes[result]);
        if (hash >= startHash && hash < endHash && (keys.isAll() || isAccepted(result, keys))) {
          out.raw(block.bytes(), starts[result], starts[result + 1] - starts[result]);
        }
      }
    }
  }

  private boolean isAccepted(int result, KeyFilter keys) {
    var in = new WireReader(block.bytes(), starts[result], starts[result + 1] - starts[result]);
    int keyLength = in.count();
    return keys.accepts(hashes[result], block.bytes(), in.position(), keyLength);
  }

  private int bucketOf(long hash) {
    return KeyFilter.shareOf(hash, firstInBucket.length);
  }
}
