package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.Permission;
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
  private final LocalCluster cluster = SharedClusters.secure();
  private final HttpTestClient node = new HttpTestClient(cluster.address(0), cluster.sslContext());

  @Test
  void everyCallNeedsTheRightThatItsDescriptionNames() {
    for (OpenApiDescription.Operation operation : OpenApiDescription.of(node).operations()) {
      String endsAtOnce = operation.id().equals("streamResults") ? "?from=x" : "";
      String path = operation.path().replaceAll("\\{\\w+}", "x") + endsAtOnce;
      String needed = operation.spec().path("x-right").asText();
      assertThat(node.call(operation.method(), path, "", "Authorization", "Bearer guess").status())
          .as(path)
          .isEqualTo(needed.isEmpty() ? 200 : 401);
      for (Permission permission :
          needed.isEmpty() ? List.<Permission>of() : List.of(Permission.SEND, Permission.READ)) {
        int status = node.call(operation.method(), path, "", bearer(permission)).status();
        assertThat(status == 403)
            .as("%s with %s", path, permission)
            .isNotEqualTo(needed.equalsIgnoreCase(permission.name()));
      }
    }
    assertThat(node.get("/v1/status").header("WWW-Authenticate")).isEqualTo("Bearer");
  }

  @Test
  void aFaultIsPassedOnOverTls() {
    String path = "/v1/nodes/" + cluster.cluster().name(0) + "/faults/slow";
    assertThat(node.post(path, "{\"ms\": 0}", bearer(Permission.ADMINISTER)).status())
        .isEqualTo(204);
  }

  @Test
  void kindsGoByTheirConfiguredNames() {
    String events =
        """
        [{"id": "o1", "key": "k", "kind": "order", "amount": 5, "sent": %d},
         {"id": "s1", "key": "k", "kind": "signal", "sent": %1$d}]
        """
            .formatted(SharedClusters.now());

    JsonNode receipts = node.post("/v1/events", events, bearer(Permission.SEND)).json();

    assertThat(receipts.findValuesAsText("status")).containsExactly("saved", "refused");
    assertThat(
            node.get("/v1/keys/k/events/o1?wait=100s", bearer(Permission.READ))
                .json()
                .get("kind")
                .asText())
        .isEqualTo("order");
  }

  private String[] bearer(Permission permission) {
    return new String[] {
      "Authorization", "Bearer " + new Credentials(cluster.dir()).token(permission)
    };
  }

  @Test
  void aHoldNeedsItsOwnRightAndNamesItsToken() throws IOException {
    String hold = "{\"from\": " + (SharedClusters.now() + 3_600 * Micros.SECOND) + "}";
    assertThat(node.call("PUT", "/v1/holds/named", hold, bearer(Permission.SEND)).problem())
        .isEqualTo("403 forbidden");

    SharedClusters.await(
        () -> node.call("PUT", "/v1/holds/named", hold, bearer(Permission.HOLD)).status() == 200);

    JsonNode status = node.get("/v1/status", bearer(Permission.READ)).json();
    assertThat(status.at("/holds_placed_by/named").asText()).isEqualTo("hold");
    try (Stream<Path> logs = Files.list(cluster.dir().resolve("logs"))) {
      assertThat(logs.findFirst().orElseThrow())
          .content()
          .contains("The token 'hold' placed the hold 'named'");
    }
    assertThat(node.post("/v1/events", "[]", bearer(Permission.HOLD)).status()).isEqualTo(200);
  }
}
