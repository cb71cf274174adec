package io.tidemark.server.security;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs the costly steps of TLS handshakes, taking turns between the networks that ask. So one
 * stranger's thousand hellos keep another address waiting for one step, and not for a thousand.
 */
final class HandshakeThreads {
  private final Executor threads;

  /** In the order of their turns. No queue is empty. */
  private final Map<Object, Queue<Runnable>> waiting = new LinkedHashMap<>();

  HandshakeThreads(Executor threads) {
    this.threads = threads;
  }

  Executor forNetwork(Object network) {
    return step -> {
      add(network, step);
      threads.execute(() -> next().run());
    };
  }

  private synchronized void add(Object network, Runnable step) {
    waiting.computeIfAbsent(network, first -> new ArrayDeque<>()).add(step);
  }

  private synchronized Runnable next() {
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
