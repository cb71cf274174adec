package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ActivationTest {
  private final Layout joining =
      Layouts.after(
          new Layout(Cluster.standard(5, Settings.DEFAULTS)),
          new MemberChange.Join(List.of(new MemberChange.Joiner("late", 0, Map.of()))));
  private final MemberChange activation = new MemberChange.Activate(List.of(5), List.of(5, 1));

  @Test
  void isRejectedOnceAHolderThatItReliesOnHasBegunToLeave() {
    Layout leaving = Layouts.after(joining, new MemberChange.Leave(List.of(1)));
    Layout removed =
        Layouts.after(leaving, new MemberChange.Retire(List.of(new MemberChange.ClosedLane(1, 0))));

    assertThat(leaving.objection(activation).orElseThrow()).endsWith("is leaving.");
    assertThat(removed.objection(activation).orElseThrow()).endsWith("is removed.");
  }

  @Test
  void isAcceptedThoughAnotherNodeLeaves() {
    assertThat(Layouts.after(joining, new MemberChange.Leave(List.of(2))).objection(activation))
        .isEmpty();
  }

  @Test
  void carriesItsHoldersToEveryJudgeButNotIntoTheHistoryThatClientsRead() {
    byte[] bytes = activation.writeTo(new WireWriter()).toBytes();

    assertThat(MemberChange.read(new WireReader(bytes))).isEqualTo(activation);
    assertThat(Layouts.after(joining, activation).history().get(1).change())
        .isEqualTo(new MemberChange.Activate(List.of(5)));
  }
}
