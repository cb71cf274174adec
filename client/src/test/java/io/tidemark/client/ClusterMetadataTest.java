package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterMetadataTest {
  @Test
  void aClientThatIsOutOfTouchSoonTriesEverySeedAgainAndInTheEndEveryNode() {
    List<String> seeds = List.of("east", "west");
    List<String> known = IntStream.range(0, 400).mapToObj(node -> "node-" + node).toList();

    List<String> tried =
        IntStream.range(0, 800)
            .mapToObj(attempt -> ClusterMetadata.addressFor(attempt, seeds, known))
            .toList();

    assertThat(tried.subList(101, 105)).containsAll(seeds);
    assertThat(tried).containsAll(known);
  }
}
