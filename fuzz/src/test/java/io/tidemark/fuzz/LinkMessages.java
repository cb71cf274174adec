package io.tidemark.fuzz;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.ForwardingNetwork;
import io.tidemark.host.MessageTopic;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** A ping, a pong or a forwarded message from node 1, while node 0 seeks a way to node 2. */
final class LinkMessages implements FuzzTarget {
  @Override
  public void read(byte[] input) {
    World world = searching();
    // What node 0 forwards is not its own to check, and the next node is fuzzed just like it.
    world.network().isolate(0);
    var network = (ForwardingNetwork) world.machine(0).host().network();
    try {
      network.receive(1, input, (from, message) -> {});
    } catch (MalformedException e) {
      // The transport counts it, and drops the message.
    }
    network.send(2, MessageTopic.QUERY.message());
    world.runFor(Micros.SECOND);
  }

  @Override
  public List<byte[]> seeds() {
    List<byte[]> seen = new ArrayList<>();
    World world = searching();
    world.network().drop((from, to, message) -> !seen.add(message));
    world.runFor(2 * Micros.SECOND);
    return seen;
  }

  private static World searching() {
    World world = new World(1, Cluster.standard(4, Settings.DEFAULTS));
    world.boot(host -> (from, message) -> {});
    world.network().cutOneWay(0, 2);
    world.machine(0).host().network().send(2, MessageTopic.QUERY.message());
    world.runFor(250 * Micros.MILLI);
    return world;
  }
}
