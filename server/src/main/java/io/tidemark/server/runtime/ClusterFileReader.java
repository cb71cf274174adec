package io.tidemark.server.runtime;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ClusterSize;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Turns TOML into a {@link ClusterFile}. Fails by {@link IllegalArgumentException}. */
final class ClusterFileReader {
  private static final String[] NODE_KEYS = {
    "name", "region", "zone", "peer", "client", "listen", "data", "clock"
  };

  private ClusterFileReader() {}

  static ClusterFile parse(String text, Path folder) {
    var top =
        new TomlTable(
            tree(text),
            "at the top",
            "format",
            "id",
            "simulated",
            "wan",
            "clock_bound",
            "settings",
            "regions",
            "security",
            "node",
            "joined",
            "removed");
    if (top.number("format") != ClusterFile.FORMAT) {
      throw top.bad("format", "must be " + ClusterFile.FORMAT + " for this version of Tidemark");
    }
    Settings settings = settings(top);
    Regions regions =
        top.has("regions")
            ? regions(top.table("regions", "names", "round_trip_ms"))
            : Regions.STANDARD;
    // simulated gives simulated clocks and the fault controls, which has no gain to measure. It is
    // off because those can break a real cluster. Turn it on only for tests, as `up` does. See
    // journal/independent-check.md.
    boolean simulated = top.flag("simulated");
    // wan: off by default, as it only slows things down. It gives one machine the delays between
    // real regions, and has no gain to measure. Turn it on to see realistic times. See
    // journal/distance.md.
    if (top.flag("wan") && !simulated) {
      throw top.bad("wan", "needs simulated = true");
    }
    List<Member> members = new ArrayList<>();
    List<NodeEntry> nodes = new ArrayList<>();
    List<ClusterFile.Joined> joined = new ArrayList<>();
    for (TomlTable node : top.tables("node", NODE_KEYS)) {
      members.add(member(node, regions));
      nodes.add(entry(node, folder, simulated));
    }
    for (TomlTable node :
        top.has("joined") ? top.tables("joined", NODE_KEYS) : List.<TomlTable>of()) {
      joined.add(joined(node, regions));
      nodes.add(entry(node, folder, simulated));
    }
    if (members.size() == 1 && !joined.isEmpty()) {
      throw new IllegalArgumentException(ClusterSize.ONE_NODE_CANNOT_GROW);
    }
    Set<String> removed = new TreeSet<>();
    if (top.has("removed")) {
      top.list("removed").forEach(name -> removed.add(name.asText()));
    }
    var file =
        new ClusterFile(
            top.text("id"),
            new Cluster(List.copyOf(members), regions, settings),
            List.copyOf(joined),
            removed,
            List.copyOf(nodes),
            simulated,
            top.flag("wan"),
            Micros.parse(top.optionalText("clock_bound").orElse("0")),
            top.has("security")
                ? security(top.table("security", "certificates", "token"), folder)
                : null);
    requireDistinctAddresses(file.present().stream().map(file::node).toList());
    return file;
  }

  static JsonNode tree(String text) {
    try {
      return new TomlMapper().readTree(text);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " near line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "It is not TOML" + line + ": " + e.getOriginalMessage(), e);
    }
  }

  /**
   * A file that says nothing of placement may be that of a cluster from before {@code survive}, and
   * a node with an empty disk has nothing else to tell by.
   */
  private static Settings settings(TomlTable top) {
    Map<String, String> values =
        new HashMap<>(top.has("settings") ? top.table("settings").asText() : Map.of());
    values.putIfAbsent("replicas", String.valueOf(Settings.DEFAULTS.replicas()));
    return Settings.of(values);
  }

  private static Regions regions(TomlTable table) {
    List<List<Integer>> roundTrips = new ArrayList<>();
    for (JsonNode row : table.list("round_trip_ms")) {
      List<Integer> times = new ArrayList<>();
      for (JsonNode time : row) {
        if (!time.isInt() || time.asInt() < 0) {
          throw table.bad("round_trip_ms", "has " + time + " where whole milliseconds belong");
        }
        times.add(time.asInt());
      }
      roundTrips.add(times);
    }
    return new Regions(table.list("names").stream().map(JsonNode::asText).toList(), roundTrips);
  }

  /** The running cluster may have regions that it was not founded with. */
  private static ClusterFile.Joined joined(TomlTable node, Regions founding) {
    String region = node.text("region");
    List<String> added = Regions.isValidName(region) ? List.of(region) : List.of();
    Member member = member(node, founding.withNames(added, 0));
    return new ClusterFile.Joined(member.name(), region, member.zone());
  }

  private static Member member(TomlTable node, Regions regions) {
    String name = node.text("name");
    if (!Member.isValidName(name)) {
      throw node.bad("name", Member.NAME_RULE);
    }
    int region = regions.names().indexOf(node.text("region"));
    if (region < 0) {
      throw node.bad("region", "must be one of " + regions.names());
    }
    Optional<String> zone = node.optionalText("zone");
    if (zone.isPresent() && !Member.isValidZone(zone.get())) {
      throw node.bad("zone", Member.ZONE_RULE);
    }
    return new Member(name, region, zone.orElse(Member.NO_ZONE));
  }

  private static NodeEntry entry(TomlTable node, Path folder, boolean simulated) {
    if (node.has("clock") != simulated) {
      throw node.bad("clock", simulated ? "is missing" : "needs simulated = true");
    }
    return new NodeEntry(
        HostPort.parse(node.text("peer")),
        HostPort.parseClient(node.text("client")),
        node.optionalText("listen").orElse(null),
        folder.resolve(node.text("data")).normalize(),
        simulated ? clock(node) : null);
  }

  static ClockSpec clock(TomlTable machine) {
    TomlTable clock =
        machine.table(
            "clock", "offset_us", "bound_us", "drift_ppm", "max_offset_us", "drift_from_us");
    return new ClockSpec(
        clock.timeMicros("offset_us"),
        clock.number("bound_us"),
        clock.number("drift_ppm"),
        clock.number("max_offset_us"),
        clock.timeMicros("drift_from_us"));
  }

  private static void requireDistinctAddresses(List<NodeEntry> nodes) {
    Set<HostPort> seen = new HashSet<>();
    for (NodeEntry node : nodes) {
      for (HostPort address : List.of(node.peer(), node.client())) {
        if (!seen.add(address)) {
          throw new IllegalArgumentException(
              address + " is used twice. Each node needs two ports of its own.");
        }
      }
    }
  }

  private static SecurityConfig security(TomlTable table, Path folder) {
    List<SecurityConfig.Token> tokens = new ArrayList<>();
    for (TomlTable entry : table.tables("token", "name", "sha256", "rights")) {
      SecurityConfig.Token token = token(entry);
      if (tokens.stream().anyMatch(other -> other.sha256().equalsIgnoreCase(token.sha256()))) {
        throw entry.bad("sha256", "is that of an earlier token; list all its rights in one place");
      }
      tokens.add(token);
    }
    return new SecurityConfig(folder.resolve(table.text("certificates")).normalize(), tokens);
  }

  private static SecurityConfig.Token token(TomlTable token) {
    if (!token.text("sha256").matches("[0-9a-fA-F]{64}")) {
      throw token.bad("sha256", "must be 64 hexadecimal digits");
    }
    Set<Permission> permissions = EnumSet.noneOf(Permission.class);
    for (JsonNode right : token.list("rights")) {
      if (!right.asText().matches("send|read|hold|administer")) {
        throw token.bad(
            "rights", "has " + right + "; the rights are send, read, hold and administer");
      }
      permissions.add(Permission.valueOf(right.asText().toUpperCase(Locale.ROOT)));
    }
    return new SecurityConfig.Token(token.text("name"), token.text("sha256"), permissions);
  }
}
