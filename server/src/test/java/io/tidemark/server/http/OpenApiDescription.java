package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The OpenAPI description that a node serves. */
record OpenApiDescription(JsonNode root) {
  record Operation(String method, String path, JsonNode spec) {
    String id() {
      return spec.get("operationId").asText();
    }
  }

  static OpenApiDescription of(HttpTestClient node) {
    try {
      JsonNode root = new YAMLMapper().readTree(node.get("/openapi.yaml").body());
      // A field that the description leaves out is a fault in it, though clients must allow for it.
      root.findParents("properties").forEach(OpenApiDescription::close);
      return new OpenApiDescription(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void close(JsonNode schema) {
    ((ObjectNode) schema).put("additionalProperties", false);
    schema.get("properties").findParents("properties").forEach(OpenApiDescription::close);
  }

  List<Operation> operations() {
    List<Operation> operations = new ArrayList<>();
    for (var path : root.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        if (!method.getKey().equals("parameters")) {
          String name = method.getKey().toUpperCase(Locale.ROOT);
          operations.add(new Operation(name, path.getKey(), method.getValue()));
        }
      }
    }
    return operations;
  }

  /** Fails unless the operation may answer so. {@code values} are the JSON in the body. */
  void check(Operation operation, int status, String type, List<JsonNode> values) {
    JsonNode responses = operation.spec().get("responses");
    JsonNode response = responses.path(status < 400 ? String.valueOf(status) : "default");
    assertThat(response.isMissingNode()).as("%s gave %s", operation.id(), status).isFalse();
    if (response.has("$ref")) {
      response = root.at(response.get("$ref").asText().substring(1));
    }
    assertThat(type.isEmpty() ? !response.has("content") : response.get("content").has(type))
        .as("%s gave '%s'", operation.id(), type)
        .isTrue();
    for (JsonNode value : values) {
      ObjectNode schema = response.get("content").get(type).get("schema").deepCopy();
      schema.set("components", root.get("components"));
      assertThat(
              SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                  .getSchema(schema)
                  .validate(value))
          .as("%s gave %s", operation.id(), value)
          .isEmpty();
    }
  }

  /** Returns the body, if it is what that operation gives with a 200. */
  JsonNode checked(String operation, JsonNode value) {
    check(
        operations().stream().filter(one -> one.id().equals(operation)).findFirst().orElseThrow(),
        200,
        operation.equals("streamAlerts") ? "text/event-stream" : "application/json",
        List.of(value));
    return value;
  }
}
