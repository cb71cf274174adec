package io.tidemark.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.cluster.Survive;
import io.tidemark.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster grows from 6 nodes to 400, and is compared with one that was founded at that size. */
class GrownClusterTest {
  private static final int SIZE = 400;

  @Test
  void itsBusiestOwnerComputesAtMostTwiceAsMuch() {
    double grown = busiestShare(grown(Settings.DEFAULTS));
    double founded = busiestShare(new Layout(Cluster.standard(SIZE, Settings.DEFAULTS)));

    KnownBug.expectFailure(
        "partitions-never-split", () -> assertThat(grown).isLessThanOrEqualTo(2 * founded));
  }

  @ParameterizedTest
  @CsvSource({"36, auto", "72, all"})
  void itDoesIfItWasFoundedWithEnoughPartitions(String partitions, String ownerRegions) {
    Settings settings = Settings.of(Map.of("owner_regions", ownerRegions));

    double grown = busiestShare(grown(settings.with(Map.of("partitions", partitions))));

    assertThat(grown)
        .isLessThanOrEqualTo(2 * busiestShare(new Layout(Cluster.standard(SIZE, settings))));
  }

  @Test
  void atThirtySixNodesItsBusiestOwnerComputesAtMostHalfAsMuchAgain() {
    double founded = busiestShare(new Layout(Cluster.standard(36, Settings.DEFAULTS)));
    Layout joined = joined(Settings.DEFAULTS, 36);
    Layout withHubs =
        after(
            joined, new MemberChange.Configure(Map.of("survive", "auto", "owner_regions", "auto")));

    assertThat(busiestShare(joined)).isLessThanOrEqualTo(founded);
    assertThat(busiestShare(withHubs)).isLessThanOrEqualTo(1.5 * founded);
  }

  @Test
  void itSaysThatItCouldSurviveMoreUntilItIsConfigured() {
    assertThat(joined(Settings.DEFAULTS, 9).couldSurvive()).isEmpty();
    assertThat(joined(Settings.DEFAULTS, 10).couldSurvive()).contains(Survive.TWO_NODES);
    assertThat(grown(Settings.DEFAULTS).couldSurvive()).isEmpty();
  }

  @Test
  void aLevelThatWasChosenAtThisSizeIsNotQuestioned() {
    Settings one = Settings.of(Map.of("survive", "one"));

    assertThat(new Layout(Cluster.standard(36, one)).couldSurvive()).isEmpty();
  }

  private static Layout grown(Settings settings) {
    return after(
        joined(settings, SIZE),
        new MemberChange.Configure(
            Map.of("survive", "auto", "owner_regions", settings.ownerRegions().text())));
  }

  private static Layout joined(Settings settings, int size) {
    List<Integer> added = IntStream.range(6, size).boxed().toList();
    List<MemberChange.Joiner> joiners =
        added.stream().map(n -> new MemberChange.Joiner("new-" + n, n % 6, Map.of())).toList();
    Layout founded = new Layout(Cluster.standard(6, settings));
    return after(after(founded, new MemberChange.Join(joiners)), new MemberChange.Activate(added));
  }

  private static Layout after(Layout layout, MemberChange change) {
    return layout.after(new Proposal(layout.version(), 0, change));
  }

  private static double busiestShare(Layout layout) {
    return IntStream.of(layout.members())
        .mapToDouble(node -> (double) layout.partitionsOf(node).length / layout.partitions())
        .max()
        .orElseThrow();
  }
}
