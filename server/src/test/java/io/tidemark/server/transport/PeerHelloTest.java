package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Releases that can't talk must still understand each other's greeting, to say why. */
class PeerHelloTest {
  /** As 926ea8bf encodes a greeting from "old", with its version as the only term. */
  private static final byte[] OF_926EA8BF =
      HexFormat.of()
          .parseHex(
              "544d5031026964036f6c64036e6577010b7769726520666f726d6174013801000000000003613a3103613a3103613a31");

  @Test
  void aPeerOfAnotherVersionIsNotTakenForOneWithAnotherClusterFile() {
    PeerHello.Difference difference =
        PeerHello.decode(OF_926EA8BF)
            .differenceFrom(PeerHello.termsOf(Cluster.standard(3, Settings.DEFAULTS)));

    assertThat(PeerHandshake.refusal(difference))
        .hasMessageContainingAll("but 8 on old", "docs/reference/upgrading.md")
        .hasMessageNotContaining("cluster file");
  }

  @Test
  void aGreetingGrowsOnlyAtItsEndWhichOlderReleasesIgnore() {
    assertThat(PeerHello.decode(OF_926EA8BF).encode()).startsWith(OF_926EA8BF);
  }
}
