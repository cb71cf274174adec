package io.tidemark.query;

import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import java.util.List;

/**
 * Reads and sets {@link io.tidemark.result.Result#completeBeforeMicros} in an answer of any kind.
 */
public final class CompleteBefore {
  private CompleteBefore() {}

  /** The least of its parts', or {@link Micros#NEVER} if it has no provisional part. */
  public static long of(Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      return one.result().completeBeforeMicros();
    } else if (answer instanceof Answer.Blocks blocks) {
      return of(blocks.blocks());
    } else if (answer instanceof Answer.Changes changes) {
      return of(changes.blocks());
    }
    return answer instanceof Answer.WithStatus whole ? whole.completeBeforeMicros() : Micros.NEVER;
  }

  private static long of(List<ResultBlock> blocks) {
    return blocks.stream().mapToLong(ResultBlock::completeBeforeMicros).min().orElse(Micros.NEVER);
  }

  /** The answer with that frontier in each provisional part. An unknown frontier becomes 0. */
  public static Answer set(Answer answer, long frontierMicros) {
    long micros = Math.max(0, frontierMicros);
    if (answer instanceof Answer.OneResult one) {
      return new Answer.OneResult(one.owner(), one.result().completeBefore(micros));
    } else if (answer instanceof Answer.Blocks blocks) {
      return new Answer.Blocks(
          blocks.owner(), set(blocks.blocks(), micros), blocks.nextMicros(), blocks.incomplete());
    } else if (answer instanceof Answer.Changes changes) {
      return new Answer.Changes(
          changes.owner(),
          set(changes.blocks(), micros),
          changes.token(),
          changes.fromMicros(),
          micros);
    }
    return answer instanceof Answer.WithStatus whole ? whole.with(whole.status(), micros) : answer;
  }

  private static List<ResultBlock> set(List<ResultBlock> blocks, long frontierMicros) {
    return blocks.stream().map(block -> block.completeBefore(frontierMicros)).toList();
  }
}
