package io.tidemark.server.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The list of gateways, beside the cluster file. No node reads it, since gateways are no members.
 * Fails by {@link SetupException}.
 */
public final class GatewaysFile {
  private GatewaysFile() {}

  public static Path beside(Path clusterFile) {
    return clusterFile.resolveSibling("gateways.toml");
  }

  /** Empty if there is no such file. */
  public static List<GatewayEntry> read(Path clusterFile) {
    Path path = beside(clusterFile);
    try {
      return Files.exists(path) ? parse(Files.readString(path)) : List.of();
    } catch (IOException | IllegalArgumentException e) {
      throw new SetupException("Can't use " + path + ". " + e.getMessage(), e);
    }
  }

  public static void write(Path clusterFile, List<GatewayEntry> gateways) throws IOException {
    AtomicFile.write(beside(clusterFile), ClusterFileWriter.format(gateways));
  }

  private static List<GatewayEntry> parse(String text) {
    var top = new TomlTable(ClusterFileReader.tree(text), "at the top", "gateway");
    if (!top.has("gateway")) {
      return List.of();
    }
    Map<String, GatewayEntry> byName = new LinkedHashMap<>();
    for (TomlTable one :
        top.tables("gateway", "name", "region", "client", "listen", "aliases", "clock")) {
      var entry =
          new GatewayEntry(
              one.text("name"),
              one.text("region"),
              HostPort.parseClient(one.text("client")),
              one.optionalText("listen").orElse(null),
              one.has("aliases")
                  ? one.list("aliases").stream().map(JsonNode::asText).toList()
                  : List.of(),
              one.has("clock") ? ClusterFileReader.clock(one) : null);
      if (byName.put(entry.name(), entry) != null) {
        throw one.bad("name", "is that of an earlier gateway");
      }
    }
    return List.copyOf(byName.values());
  }
}
