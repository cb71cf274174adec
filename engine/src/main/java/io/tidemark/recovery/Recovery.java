package io.tidemark.recovery;

import io.tidemark.host.Permits;
import io.tidemark.recovery.RecoveryTable.Verdict;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's recovery state. Each question gathers the facts afresh, so no change of a fact can be
 * missed, and a fact may depend on the time. Use it on the node's loop.
 *
 * <p>The parts that have the facts also read the permits. So this is made before them, and refuses
 * everything until they have all been made.
 */
public final class Recovery {
  private @Nullable Supplier<RecoveryFacts> source;
  private @Nullable RecoveryFacts judged;
  private Verdict verdict = new Verdict(List.of(), Permits.NONE);

  public void start(Supplier<RecoveryFacts> facts) {
    if (source != null) {
      throw new IllegalStateException("A node has only one source of facts.");
    }
    source = facts;
  }

  public Verdict verdict() {
    if (source != null) {
      RecoveryFacts facts = source.get();
      if (!facts.equals(judged)) {
        judged = facts;
        verdict = RecoveryTable.judge(facts);
      }
    }
    return verdict;
  }

  public Permits permits() {
    return verdict().permits();
  }
}
