package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.Counter;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Three bare nodes, with short ways to run statements, save events and read views. */
final class ViewCluster {
  final BareCluster nodes;
  final World world;

  ViewCluster(Map<String, String> settings) {
    nodes = new BareCluster(Settings.of(settings), 0, 0, 0);
    world = nodes.world;
  }

  MemberChange.Define compile(String sql) {
    return SqlChange.compile(
            sql, world.layout().schema(), world.layout().settings(), world.nowMicros())
        .orElseThrow();
  }

  /** Returns once it is in force. */
  void run(MemberChange.Define change) {
    nodes.agree(change);
    world.runFor(2 * SECOND);
  }

  void run(String sql) {
    run(compile(sql));
  }

  ViewOutline view(String name) {
    return ViewOutline.newest(world.layout().schema(), name).orElseThrow();
  }

  void save(List<Event> events) {
    EventWriter batch = new EventWriter(64);
    events.forEach(event -> batch.add(event.withSent(world.nowMicros())));
    nodes.on(1, node -> node.submit(batch.batch(), receipts -> {}));
  }

  Answer ask(int owner, Query query, long waitMicros) {
    List<Answer> answers = new ArrayList<>();
    nodes.on(owner, node -> node.querySender().ask(owner, query, waitMicros, answers::add));
    nodes.await("an answer", () -> !answers.isEmpty());
    return answers.get(0);
  }

  /** Of the first window that ends at that time or later. */
  Answer read(int owner, String name, String key, long timeMicros) {
    ViewOutline view = view(name);
    ViewKey whole = ViewKey.of(List.of(key));
    int partition = view.partitionOf(whole, world.layout().partitions());
    return ask(
        owner,
        new Query.KeyOfView(partition, view.id(), whole, view.endFrom(timeMicros)),
        4 * SECOND);
  }

  void restartAll() {
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    nodes.awaitWhole();
  }

  long count(Counter counter) {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(counter))
        .sum();
  }
}
