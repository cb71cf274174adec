package io.tidemark.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.KnownChanges;
import io.tidemark.recovery.loss.ColdWindows;
import io.tidemark.recovery.loss.LossRecord;
import io.tidemark.survey.PartitionTimes;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ChangeCheckerTest {
  private static final MemberChange END_OF_MOVE = new MemberChange.Settle(1);

  @Test
  void onlyAnEndOfAMoveThatNoSurvivorCanHaveMayBeLostBehindAStatement() {
    var seen = new Proposal(12, 1, END_OF_MOVE);
    var record =
        new LossRecord(
            1,
            1,
            new TreeMap<>(),
            List.of(),
            List.of(),
            IncompleteWindows.NONE,
            0,
            0,
            new KnownChanges(List.of(), 10, List.of(seen)),
            Ranges.of(10, 20),
            new ColdWindows(PartitionTimes.NONE, 0),
            PartitionTimes.NONE,
            Optional.empty());
    var unseen = new Proposal(13, 2, END_OF_MOVE);
    var afterTheLoss = new Proposal(20, 3, END_OF_MOVE);
    var removal = new Proposal(14, 4, new MemberChange.Leave(List.of(3)));

    assertThat(List.of(seen, unseen, afterTheLoss, removal))
        .filteredOn(one -> ChangeChecker.mayFollowLostStatement(one, record))
        .containsExactly(unseen);
  }
}
