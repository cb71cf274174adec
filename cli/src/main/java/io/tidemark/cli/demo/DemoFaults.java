package io.tidemark.cli.demo;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.SetupException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The faults that the demo's user can type. */
final class DemoFaults {
  static final String MENU =
      "a attack with stolen cards   k kill a node   j jump a clock   c cut off a region   h heal   q quit";

  private static final long HOUR_MS = 3_600_000;

  private final LocalCluster local;
  private final Cluster cluster;

  DemoFaults(LocalCluster local) {
    this.local = local;
    this.cluster = local.cluster();
  }

  /** Does what a line such as {@code kill tokyo-0} says, and tells what has happened. */
  String obey(String line) {
    String[] words = line.split("\\s+", 2);
    try {
      return switch (words[0]) {
        case "k", "kill" -> kill(victim(words));
        case "j", "jump" -> jump(victim(words));
        case "c", "cut" -> cut(cluster.region(victim(words)));
        case "h", "heal" -> heal();
        default -> "Type one of these, a node or region if you like, and Enter: " + MENU;
      };
    } catch (SetupException e) {
      return e.getMessage();
    }
  }

  /** Also undoes what was done from the web page or another terminal. */
  String heal() {
    local.faults().heal();
    local.faults().hurry();
    for (int node = 0; node < cluster.size(); node++) {
      if (local.running(node)) {
        resetClock(node);
      } else {
        local.startNode(node);
      }
    }
    return "Healed: every node runs, every clock is good, and nobody is cut off.";
  }

  private void resetClock(int node) {
    try {
      local.faults().resetClock(node);
    } catch (SetupException stillStarting) {
      // A node starts with a good clock.
    }
  }

  private String kill(int node) {
    local.kill(node);
    return "Killed %s. If any lane loses two of its three copies, finals wait until you heal."
        .formatted(cluster.name(node));
  }

  private String jump(int node) {
    local.faults().jumpClock(node, HOUR_MS);
    return "The clock of %s is an hour ahead. It will notice and refuse events, which then go to other nodes."
        .formatted(cluster.name(node));
  }

  private String cut(int region) {
    local
        .faults()
        .cut(
            IntStream.range(0, cluster.size())
                .filter(node -> cluster.region(node) == region)
                .boxed()
                .collect(Collectors.toSet()));
    return "Cut off %s. Other regions take over its lanes."
        .formatted(cluster.regions().names().get(region));
  }

  /** By default the last node that runs, so that the first goes on serving the web page. */
  private int victim(String[] words) {
    String name = words.length > 1 ? words[1] : "";
    for (int node = cluster.size() - 1; node >= 0; node--) {
      if (cluster.name(node).startsWith(name) && local.running(node)) {
        return node;
      }
    }
    throw new SetupException(
        "No running node is called '%s'. The nodes are %s."
            .formatted(name, cluster.members().stream().map(Member::name).toList()));
  }
}
