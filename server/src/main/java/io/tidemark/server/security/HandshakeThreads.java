package io.tidemark.server.security;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Runs the costly steps of TLS handshakes, taking turns between the networks that ask. So one
 * stranger's thousand hellos keep another address waiting for one step, and not for a thousand. A
 * stranger may have thousands of addresses too, so those at which nodes have been seen get every
 * other step.
 */
final class HandshakeThreads {
  private static final int MOST_NODE_NETWORKS = 4_096;

  private final Executor threads;

  /** The one that was seen last comes last. */
  private final Set<Object> nodeNetworks = new LinkedHashSet<>();

  /** In the order of their turns. No queue is empty. */
  private final Map<Object, Queue<Runnable>> ofStrangers = new LinkedHashMap<>();

  private final Map<Object, Queue<Runnable>> ofNodes = new LinkedHashMap<>();
  private boolean isNodesTurn;

  HandshakeThreads(Executor threads) {
    this.threads = threads;
  }

  Executor forNetwork(Object network) {
    return step -> {
      add(network, step);
      threads.execute(() -> next().run());
    };
  }

  synchronized void noteNodeAt(Object network) {
    nodeNetworks.remove(network);
    nodeNetworks.add(network);
    if (nodeNetworks.size() > MOST_NODE_NETWORKS) {
      nodeNetworks.remove(nodeNetworks.iterator().next());
    }
  }

  private synchronized void add(Object network, Runnable step) {
    Map<Object, Queue<Runnable>> waiting = nodeNetworks.contains(network) ? ofNodes : ofStrangers;
    waiting.computeIfAbsent(network, first -> new ArrayDeque<>()).add(step);
  }

  private synchronized Runnable next() {
    isNodesTurn = ofStrangers.isEmpty() || (!isNodesTurn && !ofNodes.isEmpty());
    Map<Object, Queue<Runnable>> waiting = isNodesTurn ? ofNodes : ofStrangers;
    Map.Entry<Object, Queue<Runnable>> turn = waiting.entrySet().iterator().next();
    Object network = turn.getKey();
    Queue<Runnable> steps = turn.getValue();
    waiting.remove(network);
    if (steps.size() > 1) {
      waiting.put(network, steps);
    }
    return steps.remove();
  }
}
