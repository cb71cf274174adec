package io.tidemark.history.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.testkit.KnownBug;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DescriptionCopyTest {
  @Test
  void aManifestDoesNotGrowWithTheStatementsBeforeIt() {
    int few = manifestBytes(1_000);
    int many = manifestBytes(10_000);

    KnownBug.expectFailure(
        "long-history-makes-manifests-large", () -> assertThat(many).isLessThan(2 * few));
  }

  private static int manifestBytes(int statements) {
    var random = new Random(1);
    var layout = new Layout(Cluster.standard(1, Settings.DEFAULTS));
    for (int i = 0; i < statements; i++) {
      var change =
          new MemberChange.Define(i, random.nextLong(), 0, List.of(), List.of(), List.of());
      layout = layout.after(new Proposal(i + 1, random.nextLong(), change));
    }
    return DescriptionCopy.after(new byte[0], new ClusterDescription("", layout, LossRecords.NONE))
        .length;
  }
}
