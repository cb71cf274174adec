package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@OnCluster
class OpenApiTest {
  private final HttpTestClient node = SharedClusters.node(0);
  private final OpenApiDescription description = OpenApiDescription.of(node);

  @Test
  void everyDescribedCallSucceedsAndAnswersAsDescribed() {
    for (OpenApiDescription.Operation operation : description.operations()) {
      String path = fill(operation.path());
      if (operation.id().equals("streamResults")) {
        JsonNode result = node.firstEvents(1, path + "?from=0").get(0).data();
        description.check(
            operation, 200, node.call("HEAD", path, "").header("Content-Type"), List.of(result));
      } else if (operation.path().startsWith("/v1/views/")) {
        // There is no such view here. ViewCallsTest and FreshCallsTest hold these calls to their
        // description.
        assertThat(callUntilAvailable(operation, path).problem()).isEqualTo("404 not-found");
      } else if (operation.id().equals("found")) {
        assertThat(callUntilAvailable(operation, path).problem()).isEqualTo("409 already-founded");
      } else if (operation.id().equals("uploadNow")) {
        // There is no cold store here. ColdStoreTest sees the call succeed.
        assertThat(callUntilAvailable(operation, path).problem()).isEqualTo("409 refused");
      } else if (operation.id().equals("adoptFolder")) {
        // No folder is a copy here. BackupsTest sees the call succeed.
        assertThat(callUntilAvailable(operation, path).problem()).isEqualTo("409 refused");
      } else {
        String query =
            switch (operation.id()) {
              case "getEvent" -> "?sent=" + SavedEventsFixture.window();
              case "seekHistory" -> "?reach=1&frontier=1";
              case "getHistoryBlocks" -> "?position=0&skip=0";
              case "listTotals" -> "?key=m42&last=30";
              default -> "";
            };
        var response = callUntilAvailable(operation, path + query);
        assertThat(response.status()).as("%s: %s", path, response.body()).isLessThan(300);
      }
    }
  }

  @Test
  void problemsAreAsDescribedToo() {
    for (OpenApiDescription.Operation operation : description.operations()) {
      if (operation.spec().has("requestBody")) {
        var response = node.call(operation.method(), fill(operation.path()), "{}");
        assertThat(response.problem()).as(operation.id()).isEqualTo("400 malformed");
        check(operation, response);
      }
    }
  }

  @Test
  void everyCallRefusesAnUnknownParameterAndNamesThoseThatAreDescribed() {
    for (OpenApiDescription.Operation operation : description.operations()) {
      List<String> described = new ArrayList<>();
      for (JsonNode parameter : operation.spec().path("parameters")) {
        String shared = parameter.path("$ref").asText().replaceAll(".*/", "");
        if (List.of("wait", "local", "limit", "cursor", "allow_stale").contains(shared)) {
          described.add(shared);
        } else if (parameter.path("in").asText().equals("query")) {
          described.add(parameter.get("name").asText());
        }
      }

      var response = node.call(operation.method(), fill(operation.path()) + "?min_sum=9", "");

      assertThat(response.problem()).as(operation.id()).isEqualTo("400 malformed");
      assertThat(response.json().get("field").asText()).isEqualTo("min_sum");
      assertThat(
              response.json().get("detail").asText().replaceAll(".* takes |\\.$", "").split(", "))
          .as(operation.id())
          .containsExactlyInAnyOrderElementsOf(described.isEmpty() ? List.of("none") : described);
    }
  }

  /** On a starved machine a node may rightly say 503 for a while. That too must be as described. */
  private HttpTestClient.Response callUntilAvailable(
      OpenApiDescription.Operation operation, String path) {
    List<HttpTestClient.Response> responses = new ArrayList<>();
    SharedClusters.await(
        () -> {
          responses.add(0, node.call(operation.method(), path, bodyOf(operation)));
          check(operation, responses.get(0));
          return responses.get(0).status() != 503;
        });
    return responses.get(0);
  }

  private void check(OpenApiDescription.Operation operation, HttpTestClient.Response response) {
    String type = response.header("Content-Type").split(";")[0];
    description.check(
        operation, response.status(), type, type.endsWith("json") ? response.lines() : List.of());
  }

  private static String fill(String path) {
    return path.replace("{window}", String.valueOf(SavedEventsFixture.window()))
        .replace("{key}", "m42")
        .replace("{sha256}", "0".repeat(64))
        .replace("{view}", "absent")
        .replace("{value}", "m42")
        .replace("{series}", "lane-0")
        .replace("{id}", "a%2F1")
        .replace("{name}", SharedClusters.plain().cluster().name(1))
        .replace("{fault}", "slow");
  }

  private static String bodyOf(OpenApiDescription.Operation operation) {
    var peer = SharedClusters.plain().file().node(1);
    return switch (operation.id()) {
      case "configure" -> "{\"settings\": {\"region.london\": \"tokyo:9\"}, \"dry_run\": true}";
      case "sendEvents" ->
          "[{\"id\": \"s\", \"key\": \"described\", \"kind\": \"signal\", \"sent\": %d}, 7]"
              .formatted(SharedClusters.now());
      case "addFileProgress" ->
          "{\"events\": 1, \"ids\": 2, \"round\": 0, \"from\": 0, \"to\": 9, \"sent\": 5, \"saved\": 0, \"losses\": 0}";
      case "placeHold" -> "{\"from\": " + (SharedClusters.now() + 60 * Micros.SECOND) + "}";
      case "moveNode" ->
          "{\"peer\": \"%s\", \"client\": \"%s\"}".formatted(peer.peer(), peer.client());
      case "addMembers" ->
          "{\"dry_run\": true, \"nodes\": [{\"name\": \"n\", \"region\": \"tokyo\", \"peer\": \"h:2\", \"client\": \"h:1\"}]}";
      case "declareGone" -> "{\"dry_run\": true, \"repeated\": true, \"nodes\": [\"london-0\"]}";
      case "removeMembers" -> "{\"dry_run\": true, \"nodes\": [\"london-0\"]}";
      case "readViewsFresh" -> "[{\"view\": \"absent\", \"key\": [\"m42\"]}]";
      case "found" -> "{\"code\": \"3f9a-07c1\"}";
      case "breakClock" -> "{\"jump_ms\": 0}";
      case "adoptFolder" -> "{\"code\": \"0000-0000\"}";
      case "cutNodes" -> "{\"nodes\": []}";
      case "slowNode", "passFaultOn" -> "{\"ms\": 0}";
      default -> "";
    };
  }
}
