package io.tidemark.query;

import io.tidemark.result.BlockIndex;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An answer that has moved a chain on. It also answers any query for some of its keys from a place
 * within it. A block is indexed when the first such reader needs that.
 */
final class Stretch {
  private final Query.Chained asked;
  private final Query.Chained next;
  private final Answer answer;
  private final List<ResultBlock> blocks;
  private final @Nullable BlockIndex[] indexes;

  /** The answer is {@link Answer.Blocks} or {@link Answer.Changes}, as fits the query. */
  Stretch(Query.Chained asked, Answer answer) {
    this.asked = asked;
    this.next = asked.after(answer).orElseThrow();
    this.answer = answer;
    this.blocks =
        answer instanceof Answer.Blocks finals
            ? finals.blocks()
            : ((Answer.Changes) answer).blocks();
    this.indexes = new BlockIndex[blocks.size()];
  }

  Query.Chained next() {
    return next;
  }

  /** With room for the indexes. */
  long memoryBytes() {
    return 256 + 2 * ResultBlock.bytesOf(blocks) + QueryCodec.nameBytes(asked);
  }

  /** Whether it has news for that query, and all of it from the query's place on. */
  boolean answers(Query.Chained query) {
    return asked.isComparableTo(next)
        && asked.place() <= query.place()
        && query.place() < next.place()
        && asked.keys().covers(query.keys());
  }

  /** Whether it lacks that query's window, or is older than what that query's reader has had. */
  boolean endsBefore(Query.Chained query) {
    return query instanceof Query.Finals
        ? next.place() <= query.place()
        : ((Query.Changes) next).isBefore(query);
  }

  Answer cutFor(Query.Chained query) {
    KeyFilter keys = query.keys();
    boolean wantsAll = keys.covers(asked.keys());
    long fromMicros = query instanceof Query.Finals finals ? finals.fromMicros() : Long.MIN_VALUE;
    List<ResultBlock> wanted = new ArrayList<>(blocks.size());
    for (int i = 0; i < blocks.size(); i++) {
      if (blocks.get(i).window() >= fromMicros) {
        ResultBlock block = wantsAll ? blocks.get(i) : indexOf(i).filter(keys);
        if (wantsAll || block.bytes().length > 0) {
          wanted.add(block);
        }
      }
    }
    return answer instanceof Answer.Blocks finals
        ? new Answer.Blocks(finals.owner(), wanted, finals.nextMicros(), finals.incomplete())
        : ((Answer.Changes) answer).withBlocks(wanted);
  }

  private BlockIndex indexOf(int block) {
    BlockIndex index = indexes[block];
    if (index == null) {
      index = new BlockIndex(blocks.get(block));
      indexes[block] = index;
    }
    return index;
  }
}
