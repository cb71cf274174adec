package io.tidemark.client;

import static io.tidemark.time.Micros.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.Answer;
import io.tidemark.query.Subscription;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ProvisionalKeys;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GuardedListenerTest implements Subscription.Listener {
  private final List<String> seen = new ArrayList<>();
  private final List<Long> claims = new ArrayList<>();
  private final ProvisionalKeys<Integer> shown = new ProvisionalKeys<>(SECOND);
  private final GuardedListener guarded = new GuardedListener(this, shown, undo -> true);

  @Test
  void aProvisionalResultThatNoFinalReplacesEndsInZeros() {
    for (int change = 0; change < 100; change++) {
      guarded.onProvisional(block(0, Stage.PROVISIONAL, "moves", "stays"), 0);
    }
    guarded.onProvisional(block(SECOND, Stage.PROVISIONAL, "alone"), 0);
    assertThat(shown.memoryBytes()).as("repeats are not kept").isLessThan(100);
    seen.clear();

    guarded.onFinal(block(0, Stage.FINAL, "stays"), 0);
    guarded.onCompleteBefore(SECOND);
    assertThat(seen).containsExactly("moves PROVISIONAL 0", "stays FINAL 5");
    guarded.onCompleteBefore(2 * SECOND);
    assertThat(seen).hasSize(3).endsWith("alone PROVISIONAL 0");
    assertThat(shown.memoryBytes()).isZero();
  }

  @Test
  void zerosInAnIncompleteWindowClaimNoEvent() {
    guarded.onProvisional(block(0, Stage.PROVISIONAL, "moved"), 0);
    guarded.onProvisional(block(SECOND, Stage.PROVISIONAL, "lost"), 0);
    claims.clear();

    guarded.onIncompleteWindows(0, new IncompleteSpan(SECOND, 2 * SECOND, true));
    guarded.onCompleteBefore(2 * SECOND);
    ResultBlock vanished = block(2 * SECOND, Stage.FINAL).finalUpTo(Stage.PROVISIONAL);
    guarded.onVanished(ProvisionalKeys.asProvisional(vanished, SECOND), 0);

    assertThat(claims).containsExactly(SECOND - 1, 0L, 0L);
  }

  @Test
  void vanishedKeysThatFollowTheNewsOfIncompleteWindowsClaimNoEventEither() {
    guarded.onIncompleteWindows(0, new IncompleteSpan(SECOND, 2 * SECOND, true));
    ResultBlock vanished = block(SECOND, Stage.FINAL, "lost").finalUpTo(Stage.PROVISIONAL);
    guarded.onVanished(ProvisionalKeys.asProvisional(vanished, SECOND), 0);
    guarded.onCompleteBefore(2 * SECOND);

    assertThat(claims).containsExactly(0L);
  }

  private static ResultBlock block(long window, Stage stage, String... keys) {
    ResultWriter out = new ResultWriter(64);
    for (String key : keys) {
      out.totals(key.getBytes(UTF_8), 0, key.length(), 1, 5, 5, 5, 0);
    }
    return new ResultBlock(0, window, stage, false, out.toBytes());
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    block
        .toList()
        .forEach(one -> seen.add(one.key() + " " + one.stage() + " " + one.totals().sum()));
  }

  @Override
  public void onProvisional(ResultBlock block, int owner) {
    claims.add(block.completeBeforeMicros());
    onFinal(block, owner);
  }

  @Override
  public void onEnd(Answer why) {}
}
