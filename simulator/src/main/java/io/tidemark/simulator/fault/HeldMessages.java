package io.tidemark.simulator.fault;

import io.tidemark.host.MessageTopic;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;

/** Takes messages out of the network, and delivers them long after later ones have arrived. */
public final class HeldMessages {
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  private record Message(int from, byte[] bytes) {}

  private final SimulatedCluster nodes;
  private final int node;
  private final List<Message> held = new ArrayList<>();
  private final Cancellable holding;

  /** Begins to hold those of one topic that go to one node. */
  public HeldMessages(SimulatedCluster nodes, int node, MessageTopic topic) {
    this.nodes = nodes;
    this.node = node;
    holding =
        nodes
            .world()
            .network()
            .drop(
                (from, to, message) ->
                    to == node
                        && message[0] == topic.code()
                        && held.add(new Message(from, message)));
  }

  public void stopHolding() {
    holding.cancel();
  }

  /** It may be repeated, as the network may repeat any message. */
  public void deliver() {
    nodes.call(node, process -> held.forEach(one -> process.receive(one.from(), one.bytes())));
  }
}
