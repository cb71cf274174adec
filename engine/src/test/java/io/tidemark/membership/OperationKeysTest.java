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

  @Test
  void aJobMayUseANewPrefixEverySecondAndTheNewestUseStays() {
    long horizon = 30 * Micros.SECOND;
    Proposal file = new Proposal(0, 1, ofFile("a", "till"));
    keys.add(file);
    long time = 0;
    for (int run = 0; run <= MAX_USES_OF_A_TOKEN; run++) {
      time += Micros.SECOND;
      var use = new KeyUse(Operation.PREFIX, "run" + run, "till", List.of());
      assertThat(keys.objection(use)).isEmpty();
      keys.add(new Proposal(time, 1, use));
      if (run % 1_000 == 0) {
        keys.expirePrefixes(time, horizon);
      }
    }
    assertThat(keys.usesOf(Operation.PREFIX, "run" + (MAX_USES_OF_A_TOKEN - 180))).hasSize(1);
    assertThat(keys.usesOf(Operation.PREFIX, "run" + (MAX_USES_OF_A_TOKEN - 181))).isEmpty();

    keys.expirePrefixes(2 * time, horizon);
    assertThat(keys.since(0)).hasSize(2).startsWith(file);
    assertThat(keys.newestBefore(2 * time)).isEqualTo(time);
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
