package io.tidemark.simulator.check;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.event.Event;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What one running node shows that it has: as a holder, in its logs, and as an owner, in its
 * answers. It may have more. Each of those answers is checked like any other.
 */
public final class Inventory {
  private static final int READ_BYTES = 1 << 20;
  private static final int LIST_LIMIT = 1_000;

  private final SimulatedCluster nodes;
  private final int node;
  private final Set<Event> events = new HashSet<>();

  /** Those of them that its logs have. */
  private final Set<Event> logged = new HashSet<>();

  /** By lane: the frontier up to which its log has no gap. */
  private final Map<Integer, Long> loggedUntil = new HashMap<>();

  /** By partition: the end of the windows that it gives as final, from the first on. */
  private final Map<Integer, Long> finalUntil = new HashMap<>();

  private int openReads;

  /** With every change that is earlier than the time. */
  private Layout layout;

  private long changesKnownBeforeMicros;

  private Inventory(SimulatedCluster nodes, int node) {
    this.nodes = nodes;
    this.node = node;
    layout = nodes.world().layout();
  }

  /** Asks every member, and runs the world until all have answered or the time is over. */
  public static List<Inventory> takeAll(SimulatedCluster nodes, long limitMicros) {
    Layout layout = nodes.world().layout();
    List<Query.Events> lists =
        nodes.replication().events().stream()
            .map(
                event ->
                    new Query.Events(
                        layout.partitionOf(event.key()),
                        event.key(),
                        event.savedStamp().window(layout.settings().windowMicros()),
                        LIST_LIMIT))
            .distinct()
            .toList();
    List<Inventory> all =
        IntStream.of(layout.members())
            .filter(node -> nodes.world().machine(node).isUp())
            .mapToObj(node -> new Inventory(nodes, node))
            .toList();
    all.forEach(one -> one.begin(lists));
    nodes.world().runUntil(() -> all.stream().allMatch(one -> one.openReads == 0), limitMicros);
    return all.stream().map(Inventory::soFar).toList();
  }

  public int node() {
    return node;
  }

  Layout layout() {
    return layout;
  }

  long changesKnownBeforeMicros() {
    return changesKnownBeforeMicros;
  }

  Set<Event> events() {
    return events;
  }

  boolean hasLogged(Event copy) {
    return logged.contains(copy);
  }

  long loggedUntilMicros(int lane) {
    return loggedUntil.getOrDefault(lane, Micros.BEGINNING);
  }

  long finalUntilMicros(int partition) {
    return finalUntil.getOrDefault(partition, Micros.BEGINNING);
  }

  /** A copy that late answers don't change. */
  private Inventory soFar() {
    Inventory copy = new Inventory(nodes, node);
    copy.layout = layout;
    copy.changesKnownBeforeMicros = changesKnownBeforeMicros;
    copy.events.addAll(events);
    copy.logged.addAll(logged);
    copy.loggedUntil.putAll(loggedUntil);
    copy.finalUntil.putAll(finalUntil);
    return copy;
  }

  private void begin(List<Query.Events> lists) {
    Node process = nodes.process(node);
    layout = nodes.world().machine(node).host().layout();
    changesKnownBeforeMicros = process.changesKnownBeforeMicros();
    for (Lane lane : process.lanes().all()) {
      openReads++;
      nodes.call(node, service -> readLog(lane, 0));
    }
    long first = nodes.world().layout().settings().windowOf(0);
    PartitionSet computed = process.owner().partitions();
    computed.stream().forEach(partition -> readFinals(partition, first, true));
    lists.stream().filter(list -> computed.contains(list.partition())).forEach(this::readEvents);
  }

  private void readLog(Lane lane, long after) {
    lane.read(
        after,
        READ_BYTES,
        entries -> {
          for (LaneEntry entry : entries) {
            List<Event> copies = LaneHistory.eventsOf(entry);
            events.addAll(copies);
            logged.addAll(copies);
            loggedUntil.put(lane.id(), entry.frontier());
          }
          if (entries.isEmpty()) {
            openReads--;
          } else {
            readLog(lane, after + entries.size());
          }
        });
  }

  private void readFinals(int partition, long fromMicros, boolean allFinal) {
    ask(
        new Query.Finals(partition, fromMicros, Stage.FINAL, KeyFilter.ALL),
        answer -> {
          if (answer instanceof Answer.Blocks blocks && blocks.nextMicros() > fromMicros) {
            boolean stillFinal = allFinal && blocks.incomplete() == null;
            if (stillFinal) {
              finalUntil.put(partition, blocks.nextMicros());
            }
            readFinals(partition, blocks.nextMicros(), stillFinal);
          }
        });
  }

  private void readEvents(Query.Events list) {
    ask(new Query.KeyResult(list.partition(), list.key(), list.window()), answer -> {});
    ask(
        list,
        answer -> {
          if (answer instanceof Answer.Events listed) {
            events.addAll(listed.events());
          }
        });
  }

  private void ask(Query query, Consumer<Answer> reply) {
    openReads++;
    nodes.querySender(node).ask(node, query, 0, reply.andThen(answer -> openReads--));
  }
}
