package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.AtomicFile;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real gateway that has not reached a node yet. */
@Tag("slow")
@Timeout(240)
class GatewayStartTest {
  @Test
  void aTokenThatOnlyTheNodesKnowIsToldToAskAgain(@TempDir Path dir) throws Exception {
    try (LocalCluster local =
        LocalCluster.start(new LocalSpec(dir).nodes(1).gateways(1).secure(true)).awaitReady()) {
      String door = local.gateways().address(0);
      String token = new Credentials(dir).token(Permission.HOLD);
      var caller = new OperatorCalls(local.sslContext(), token);
      var stranger = new OperatorCalls(local.sslContext(), "nobodys");
      var nobody = new OperatorCalls(local.sslContext(), null);
      Path file = dir.resolve(ClusterFile.NAME);
      String whole = Files.readString(file);
      String hash =
          local.file().security().tokens().stream()
              .filter(one -> one.name().equals("hold"))
              .findFirst()
              .orElseThrow()
              .sha256();
      local.gateways().kill(List.of(0));
      local.pause(0);
      try {
        AtomicFile.write(file, whole.replace(hash, "0".repeat(64)));
        local.gateways().start(List.of(0));
        until(() -> nobody.call("GET", door + "/healthz", "").statusCode() == 200);

        assertThat(caller.call("GET", door + "/v1/views", "").statusCode()).isEqualTo(503);
        assertThat(caller.call("POST", door + "/v1/events", "[]").statusCode()).isEqualTo(503);
        assertThat(nobody.call("GET", door + "/v1/views", "").statusCode()).isEqualTo(401);
        var config = new ClientConfig(List.of(door)).token(token).tls(local.sslContext());
        assertThatThrownBy(() -> TidemarkClient.connect(config).close())
            .hasMessageNotContaining("missing or unknown");
      } finally {
        AtomicFile.write(file, whole);
        local.resume(0);
      }

      until(() -> caller.call("GET", door + "/v1/views", "").statusCode() == 200);
      assertThat(stranger.call("GET", door + "/v1/views", "").statusCode()).isEqualTo(401);
    }
  }
}
