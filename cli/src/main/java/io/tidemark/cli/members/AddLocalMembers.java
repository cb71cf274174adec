package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.AtomicFile;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds nodes to a local cluster: chooses their names and ports, and starts their processes.
 *
 * <p>The choice is written to the file {@code adding} until the nodes are whole, so a command that
 * follows an interrupted one finishes those nodes and does not add more. The file is locked
 * meanwhile, so commands on one folder take turns.
 */
public final class AddLocalMembers {
  /** A file lock keeps out other processes only. */
  private static final Object IN_THIS_PROCESS = new Object();

  private final LocalCluster local;
  private final MembersClient client;
  private final AddMembers addition;
  private final PrintWriter progress;
  private final Path plan;

  public AddLocalMembers(LocalCluster local, MembersClient client, PrintWriter progress) {
    this.local = local;
    this.client = client;
    this.progress = progress;
    addition = new AddMembers(client, progress);
    plan = local.dir().resolve("adding");
  }

  /** {@code region} is null to put each node in the region that has the fewest. */
  public ObjectNode dryRun(int count, @Nullable String region) throws IOException {
    return addition.dryRun(choose(count, region));
  }

  /**
   * Starts new nodes in the folder, and adds them to the cluster.
   *
   * @param clocks gives a clock for a place in the cluster file
   * @param alone the places in the cluster file of nodes that need a process each
   */
  public ObjectNode add(
      int count, @Nullable String region, IntFunction<ClockSpec> clocks, Set<Integer> alone)
      throws IOException {
    synchronized (IN_THIS_PROCESS) {
      try (FileChannel lock =
          FileChannel.open(
              plan.resolveSibling(".adding.lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        if (lock.tryLock() == null) {
          progress.println("Waiting for another `members add` on this folder to finish.");
          progress.flush();
          lock.lock();
        }
        List<NewNode> nodes = choose(count, region);
        addition.dryRun(nodes);
        AtomicFile.write(
            plan, nodes.stream().map(node -> node.format() + "\n").collect(Collectors.joining()));
        ObjectNode outcome = addition.agree(nodes);
        start(nodes, clocks, alone);
        List<Integer> places =
            nodes.stream().map(node -> local.cluster().numberOf(node.name())).toList();
        addition.awaitWhole(nodes, () -> local.requireRunning(places));
        Files.delete(plan);
        return outcome;
      }
    }
  }

  private void start(List<NewNode> nodes, IntFunction<ClockSpec> clocks, Set<Integer> alone) {
    Cluster listed = local.cluster();
    List<LocalCluster.AddedNode> newcomers = new ArrayList<>();
    Set<String> aloneByName = new HashSet<>();
    int next = listed.size();
    for (NewNode node : nodes) {
      int place = listed.numberOf(node.name()) >= 0 ? listed.numberOf(node.name()) : next++;
      newcomers.add(
          new LocalCluster.AddedNode(node.joined(), node.addresses(), clocks.apply(place)));
      if (alone.contains(place)) {
        aloneByName.add(node.name());
      }
    }
    local.add(newcomers, aloneByName);
  }

  /** Nodes that an interrupted command left unfinished come first, and count if they fit. */
  private List<NewNode> choose(int count, @Nullable String region) throws IOException {
    local.reload();
    MembersResponse members = client.list();
    if (region != null && !members.regions().contains(region)) {
      throw new SetupException(
          "There is no region '"
              + region
              + "'. The regions are "
              + members.regions()
              + ", and `tidemark configure region.NAME=...` adds one.");
    }
    List<NewNode> chosen = new ArrayList<>(unfinished(members));
    int left =
        count
            - (int)
                chosen.stream()
                    .filter(node -> region == null || node.region().equals(region))
                    .count();
    if (left > 0) {
      for (NodeAddresses addresses :
          local.freeAddresses(left, chosen.stream().map(NewNode::addresses).toList())) {
        String where = region != null ? region : emptiestRegion(members, chosen);
        String zone = emptiestZone(where, members, chosen);
        chosen.add(new NewNode(freeName(where, members, chosen), where, zone, addresses));
      }
    }
    return chosen;
  }

  private List<NewNode> unfinished(MembersResponse members) throws IOException {
    List<String> lines = Files.exists(plan) ? Files.readAllLines(plan) : List.of();
    return lines.stream()
        .map(NewNode::parse)
        .filter(node -> !members.removed().contains(node.name()))
        .filter(
            node ->
                members
                    .node(node.name())
                    .map(row -> !row.get("state").asText().equals("leaving"))
                    .orElse(true))
        .toList();
  }

  private static String emptiestRegion(MembersResponse members, List<NewNode> chosen) {
    List<String> taken =
        Stream.concat(
                members.nodes().stream()
                    .filter(row -> !row.get("state").asText().equals("leaving"))
                    .map(row -> row.get("region").asText()),
                chosen.stream()
                    .filter(node -> members.node(node.name()).isEmpty())
                    .map(NewNode::region))
            .toList();
    return members.regions().stream()
        .min(Comparator.comparingInt(region -> Collections.frequency(taken, region)))
        .orElseThrow();
  }

  /** Of those that the region has, if it has any. */
  private static String emptiestZone(String region, MembersResponse members, List<NewNode> chosen) {
    List<String> taken =
        Stream.concat(
                members.nodes().stream()
                    .filter(row -> row.get("region").asText().equals(region))
                    .map(row -> row.path("zone").asText(Member.NO_ZONE)),
                chosen.stream().filter(node -> node.region().equals(region)).map(NewNode::zone))
            .filter(zone -> !zone.equals(Member.NO_ZONE))
            .toList();
    return taken.stream()
        .min(Comparator.comparingInt(zone -> Collections.frequency(taken, zone)))
        .orElse(Member.NO_ZONE);
  }

  private String freeName(@Nullable String region, MembersResponse members, List<NewNode> chosen) {
    Cluster listed = local.cluster();
    return IntStream.iterate(0, place -> place + 1)
        .mapToObj(place -> region + "-" + place)
        .filter(
            name ->
                !members.hasEverHad(name)
                    && listed.numberOf(name) < 0
                    && chosen.stream().noneMatch(node -> node.name().equals(name)))
        .findFirst()
        .orElseThrow();
  }
}
