package io.tidemark.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.server.runtime.Right;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@OnCluster
class TokenTest {
  private final LocalCluster cluster = Clusters.secure();
  private final Http node = new Http(cluster.address(0), cluster.sslContext());

  @Test
  void everyCallNeedsTheRightThatItsDescriptionNames() {
    for (Description.Operation operation : Description.of(node).operations()) {
      String endsAtOnce = operation.id().equals("streamResults") ? "?from=x" : "";
      String path = operation.path().replaceAll("\\{\\w+}", "x") + endsAtOnce;
      String needed = operation.spec().path("x-right").asText();
      assertThat(node.call(operation.method(), path, "", "Authorization", "Bearer guess").status())
          .as(path)
          .isEqualTo(needed.isEmpty() ? 200 : 401);
      for (Right right : needed.isEmpty() ? List.<Right>of() : List.of(Right.SEND, Right.READ)) {
        int status = node.call(operation.method(), path, "", bearer(right)).status();
        assertThat(status == 403)
            .as("%s with %s", path, right)
            .isNotEqualTo(needed.equalsIgnoreCase(right.name()));
      }
    }
    assertThat(node.get("/v1/status").header("WWW-Authenticate")).isEqualTo("Bearer");
  }

  @Test
  void aFaultIsPassedOnOverTls() {
    String path = "/v1/nodes/" + cluster.cluster().name(0) + "/faults/slow";
    assertThat(node.post(path, "{\"ms\": 0}", bearer(Right.ADMINISTER)).status()).isEqualTo(204);
  }

  @Test
  void kindsGoByTheirConfiguredNames() {
    String events =
        """
        [{"id": "o1", "key": "k", "kind": "order", "amount": 5}, {"id": "s1", "key": "k", "kind": "signal"}]
        """;

    JsonNode receipts = node.post("/v1/events", events, bearer(Right.SEND)).json();

    assertThat(receipts.findValuesAsText("status")).containsExactly("saved", "refused");
    assertThat(
            node.get("/v1/keys/k/events/o1?wait=100s", bearer(Right.READ))
                .json()
                .get("kind")
                .asText())
        .isEqualTo("order");
  }

  private String[] bearer(Right right) {
    return new String[] {"Authorization", "Bearer " + new Credentials(cluster.dir()).token(right)};
  }

  @Test
  void aHoldNeedsItsOwnRightAndNamesItsToken() throws IOException {
    String hold = "{\"from\": " + (Clusters.now() + 3_600 * Micros.SECOND) + "}";
    assertThat(node.call("PUT", "/v1/holds/named", hold, bearer(Right.SEND)).problem())
        .isEqualTo("403 forbidden");

    Clusters.await(
        () -> node.call("PUT", "/v1/holds/named", hold, bearer(Right.HOLD)).status() == 200);

    JsonNode status = node.get("/v1/status", bearer(Right.READ)).json();
    assertThat(status.at("/holds_placed_by/named").asText()).isEqualTo("hold");
    try (Stream<Path> logs = Files.list(cluster.dir().resolve("logs"))) {
      assertThat(logs.findFirst().orElseThrow())
          .content()
          .contains("The token 'hold' placed the hold 'named'");
    }
    assertThat(node.post("/v1/events", "[]", bearer(Right.HOLD)).status()).isEqualTo(200);
  }
}
