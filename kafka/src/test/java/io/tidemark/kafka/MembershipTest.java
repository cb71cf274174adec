package io.tidemark.kafka;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** When a task gives its partitions up, and when it asks for some again. */
class MembershipTest {
  private CompletableFuture<Integer> members = CompletableFuture.completedFuture(2);
  private final Membership membership = new Membership(() -> this.members);
  private long stuckSinceMicros = Micros.NEVER;
  private long nowMicros;

  @Test
  void aStuckTaskLeavesAfterTenSecondsAndStaysAwayWhileItIsStuck() {
    assertThat(isMemberAt(100)).isTrue();
    stuckSinceMicros = nowMicros;
    assertThat(isMemberAt(109)).isTrue();
    assertThat(isMemberAt(110)).isFalse();
    assertThat(isMemberAt(300)).isFalse();

    stuckSinceMicros = Micros.NEVER;

    assertThat(isMemberAt(301)).isTrue();
  }

  @Test
  void aTaskThatIsSoundOnlyWithoutRecordsLeavesTheirNextTaskTimeToMoveItsHolds() {
    assertThat(isMemberAt(10, 0)).isFalse();
    stuckSinceMicros = Micros.NEVER;

    assertThat(isMemberAt(24)).isFalse();
    assertThat(isMemberAt(25)).isTrue();
  }

  @Test
  void theLastMemberStaysAndSoDoesOneThatKafkaDoesNotAnswer() {
    members = CompletableFuture.completedFuture(1);
    assertThat(isMemberAt(100, 0)).isTrue();
    members = CompletableFuture.failedFuture(new IllegalStateException("No answer."));
    assertThat(isMemberAt(200)).isTrue();

    members = CompletableFuture.completedFuture(2);

    assertThat(isMemberAt(201)).isFalse();
  }

  @Test
  void aTaskComesBackAtOnceToAGroupThatAllHaveLeft() {
    assertThat(isMemberAt(10, 0)).isFalse();
    members = CompletableFuture.completedFuture(0);

    assertThat(isMemberAt(11)).isTrue();
  }

  private boolean isMemberAt(int second, long stuckSince) {
    stuckSinceMicros = stuckSince;
    return isMemberAt(second);
  }

  private boolean isMemberAt(int second) {
    while (nowMicros < second * SECOND) {
      nowMicros += 100 * MILLI;
      boolean was = membership.isMember();
      assertThat(membership.update(stuckSinceMicros, nowMicros))
          .isEqualTo(was != membership.isMember());
    }
    return membership.isMember();
  }
}
