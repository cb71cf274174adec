package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.wire.WireWriter;
import java.util.HexFormat;
import java.util.Map;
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
  void aNodeWhoseFileHasAnotherKeepIsRefused() {
    var usual = Cluster.standard(3, Settings.DEFAULTS);
    var shorter = Cluster.standard(3, Settings.of(Map.of("keep", "1s")));
    var out = new WireWriter().int32(0x31504D54).string("id").string("other").string("this");
    Map<String, String> terms = PeerHello.termsOf(usual);
    out.varint(terms.size());
    terms.forEach((name, value) -> out.string(name).string(value));
    out.bool(true).bool(false).int32(0).string("a:1").string("a:1").string("a:1");

    PeerHello.Difference difference =
        PeerHello.decode(out.toBytes()).differenceFrom(PeerHello.termsOf(shorter));

    assertThat(PeerHandshake.refusal(difference))
        .hasMessageContainingAll("keep is 1s here, but 0 on other", "tidemark configure");
  }

  @Test
  void aGreetingGrowsOnlyAtItsEndWhichOlderReleasesIgnore() {
    assertThat(PeerHello.decode(OF_926EA8BF).encode()).startsWith(OF_926EA8BF);
  }
}
