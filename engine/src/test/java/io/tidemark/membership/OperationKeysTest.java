package io.tidemark.membership;

import static io.tidemark.membership.OperationKeys.LIFETIME_MICROS;
import static io.tidemark.membership.OperationKeys.MAX_USES_OF_A_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange.KeyUse;
import io.tidemark.cluster.MemberChange.Operation;
import io.tidemark.cluster.Proposal;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Micros;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperationKeysTest {
  private final OperationKeys keys = new OperationKeys();

  @Test
  void aKeyKeepsAllItsUsesUntilAWeekAfterTheLast() {
    Proposal first = new Proposal(10, 1, ofFile("a", "till"));
    Proposal last = new Proposal(30, 2, ofFile("a", "till"));
    List.of(last, first, new Proposal(20, 3, ofFile("b", "till")), last).forEach(keys::add);

    keys.expire(30 + LIFETIME_MICROS);
    assertThat(keys.usesOf(Operation.FILE, "a")).containsExactly(first, last);
    assertThat(keys.usesOf(Operation.FILE, "b")).isEmpty();
    assertThat(keys.usesOf(Operation.SCRIPT, "a")).isEmpty();

    keys.expire(31 + LIFETIME_MICROS);
    assertThat(keys.since(0)).isEmpty();
  }

  @Test
  void neitherOneTokenNorOneKindOfOperationFillsTheTableForAll() {
    fill("till");
    assertThat(keys.objection(ofFile("new", "till"))).isPresent();
    assertThat(keys.objection(ofFile("new", "shop"))).isEmpty();

    fill("shop");
    assertThat(keys.objection(ofFile("new", "bar"))).isPresent();
    assertThat(keys.objection(new KeyUse(Operation.SCRIPT, "new", "till", List.of()))).isEmpty();

    keys.expire(MAX_USES_OF_A_TOKEN + LIFETIME_MICROS);
    assertThat(keys.objection(ofFile("new", "till"))).isEmpty();
  }

  /** A small file takes two entries. */
  @Test
  void aJobMaySendAFileEveryTenSecondsForAWeek() {
    for (long time = 0; time < LIFETIME_MICROS; time += 5 * Micros.SECOND) {
      KeyUse use = ofFile("file" + time / (10 * Micros.SECOND), "till");
      if (keys.objection(use).isEmpty()) {
        keys.add(new Proposal(time, 1, use));
      }
    }
    keys.expire(LIFETIME_MICROS);

    KnownBug.expectFailure(
        "frequent-files-fill-the-table",
        () -> assertThat(keys.objection(ofFile("next", "till"))).isEmpty());
  }

  private void fill(String token) {
    for (int i = 0; i < MAX_USES_OF_A_TOKEN; i++) {
      keys.add(new Proposal(i, token.hashCode(), ofFile(token + i, token)));
    }
  }

  private static KeyUse ofFile(String key, String token) {
    return new KeyUse(Operation.FILE, key, token, List.of());
  }
}
