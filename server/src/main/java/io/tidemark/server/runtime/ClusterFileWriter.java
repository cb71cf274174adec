package io.tidemark.server.runtime;

import com.fasterxml.jackson.databind.node.TextNode;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a {@link ClusterFile} in sections, for people to edit. */
final class ClusterFileWriter {
  private final StringBuilder text = new StringBuilder();

  private ClusterFileWriter() {}

  static String format(ClusterFile file, PathSpellings paths) {
    var out = new ClusterFileWriter();
    out.top(file);
    out.section("[settings]");
    file.cluster().settings().toMap().forEach(out::put);
    out.section("[regions]");
    out.put("names", file.cluster().regions().names());
    out.put("round_trip_ms", file.cluster().regions().roundTripMs());
    if (file.security() != null) {
      out.security(file.security(), paths);
    }
    Cluster listed = file.listed();
    for (int node = 0; node < listed.size(); node++) {
      out.section(node < file.cluster().size() ? "[[node]]" : "[[joined]]");
      out.node(listed, node, file.node(node), paths);
    }
    return out.text.toString();
  }

  static String format(List<GatewayEntry> gateways) {
    var out = new ClusterFileWriter();
    out.text.append(
        "# A Tidemark cluster's gateways. docs/reference/gateways.md explains each key.\n");
    for (GatewayEntry gateway : gateways) {
      out.section("[[gateway]]");
      out.put("name", gateway.name());
      out.put("region", gateway.region());
      out.put("client", gateway.client());
      out.put("listen", gateway.listen());
      out.put("aliases", gateway.aliases().isEmpty() ? null : gateway.aliases());
      out.put("clock", gateway.simulatedClock());
    }
    return out.text.toString();
  }

  private void top(ClusterFile file) {
    text.append("# A Tidemark cluster. docs/reference/deployment.md explains each key.\n");
    put("format", ClusterFile.FORMAT);
    put("id", file.id());
    if (file.simulated()) {
      put("simulated", true);
      put("wan", file.wan());
    }
    if (!file.removed().isEmpty()) {
      put("removed", List.copyOf(file.removed()));
    }
    if (file.clockBoundMicros() > 0) {
      put("clock_bound", Micros.format(file.clockBoundMicros()));
    }
  }

  private void security(SecurityConfig security, PathSpellings paths) {
    section("[security]");
    put("certificates", paths.certificates(security.folder()));
    for (SecurityConfig.Token token : security.tokens()) {
      section("[[security.token]]");
      put("name", token.name());
      put("sha256", token.sha256());
      put(
          "rights",
          token.permissions().stream()
              .sorted()
              .map(permission -> permission.name().toLowerCase(Locale.ROOT))
              .toList());
    }
  }

  private void node(Cluster cluster, int node, NodeEntry entry, PathSpellings paths) {
    put("name", cluster.name(node));
    put("region", cluster.regions().names().get(cluster.region(node)));
    Member member = cluster.members().get(node);
    put("zone", member.hasZone() ? member.zone() : null);
    put("peer", entry.peer());
    put("client", entry.client());
    put("listen", entry.listen());
    put("data", paths.data(cluster.name(node), entry.data()));
    put("clock", entry.simulatedClock());
  }

  private void section(String header) {
    text.append('\n').append(header).append('\n');
  }

  private void put(String key, @Nullable Object value) {
    if (value != null) {
      text.append(key).append(" = ").append(literal(value)).append('\n');
    }
  }

  private String literal(Object value) {
    if (value instanceof Number || value instanceof Boolean) {
      return value.toString();
    }
    if (value instanceof List<?> list) {
      return list.stream().map(this::literal).collect(Collectors.joining(", ", "[", "]"));
    }
    if (value instanceof ClockSpec clock) {
      return String.format(
          Locale.ROOT,
          "{ offset_us = %d, bound_us = %d, drift_ppm = %d, max_offset_us = %d, drift_from_us = %d }",
          clock.offset(),
          clock.boundMicros(),
          clock.driftPpm(),
          clock.maxOffset(),
          clock.driftFromMicros());
    }
    return TextNode.valueOf(value.toString()).toString();
  }
}
