package io.tidemark.server.transport;

import io.netty.channel.Channel;
import io.tidemark.cluster.Cluster;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Decides whom a node talks to, and whether it may run at all.
 *
 * <p>A node is <em>settled</em> once most of a few witnesses, or any settled peer, share its terms.
 * When two nodes differ, they don't talk; and if only one is settled, the other stops. So a
 * misconfigured node stops itself, whichever started first, and never stops another.
 */
final class Handshake {
  private static final int WITNESSES = 6;
  private static final long POLL = 50 * Micros.MILLI;
  private static final long FIRST_ROUND = 2 * Micros.SECOND;

  /** After a move, this many peers are told in each round of {@link #ANNOUNCE}. */
  private static final int TOLD_AT_ONCE = 16;

  private static final long ANNOUNCE = 200 * Micros.MILLI;

  private final PeerNetwork network;
  private final PeerSetup setup;
  private final Cluster cluster;
  private final Map<String, String> terms;
  private final int[] witnesses;
  private final BitSet met = new BitSet();
  private final CompletableFuture<Void> cleared = new CompletableFuture<>();
  private boolean settled;
  private boolean announcing;

  Handshake(PeerNetwork network, PeerSetup setup) {
    this.network = network;
    this.setup = setup;
    cluster = setup.cluster();
    terms = Hello.termsOf(cluster);
    witnesses =
        IntStream.range(1, Math.min(cluster.size(), WITNESSES + 1))
            .map(step -> (setup.self() + step) % cluster.size())
            .toArray();
  }

  /**
   * Completes once the witnesses that are up have had their say, so that the disk may be opened.
   */
  CompletableFuture<Void> begin() {
    setup.loop().schedule(FIRST_ROUND, () -> cleared.complete(null));
    askWitnesses();
    return cleared;
  }

  /** Whether the two have greeted each other since this node started. */
  private boolean met(int peer) {
    return met.get(peer);
  }

  Hello hello(int to) {
    NodeEntry own = setup.file().node(setup.self());
    return new Hello(
        setup.file().id(),
        setup.name(),
        cluster.name(to),
        terms,
        settled,
        own.peer(),
        own.client(),
        setup.addresses().peer(to));
  }

  /** The sender's number, or {@link Connection#UNKNOWN} if it is not to be answered. */
  int identify(Hello hello, Channel channel, int expected) {
    int sender = cluster.numberOf(hello.from());
    String problem = null;
    if (!hello.clusterId().equals(setup.file().id())) {
      problem = "its cluster file has another id";
    } else if (sender < 0 || sender == setup.self()) {
      problem = "no peer has that name";
    } else if (!setup.tls().proves(channel, hello.from())) {
      problem = "its certificate is in another name";
    } else if (!hello.to().equals(setup.name())
        || expected != Connection.UNKNOWN && sender != expected) {
      problem = "an address in a cluster file leads to the wrong node";
    } else if (!hello.peer().equals(setup.addresses().peer(sender))
        && network.link(sender).heardLately()) {
      problem = "that node is still running at " + setup.addresses().peer(sender);
    }
    if (problem != null) {
      network.complain(
          "Turned away '"
              + hello.from().replaceAll("[^ -~]", "?")
              + "' at "
              + hello.peer()
              + ": "
              + problem
              + ".");
    }
    return problem == null ? sender : Connection.UNKNOWN;
  }

  /** Returns whether to talk to a peer that {@link #identify} has passed. */
  boolean accept(int sender, Hello hello) {
    String difference = hello.differenceFrom(terms);
    if (difference != null) {
      differ(difference, hello.settled());
      return false;
    }
    met.set(sender);
    settled |= hello.settled();
    if (setup.addresses().move(sender, hello.peer(), hello.client())) {
      network.link(sender).disconnect();
    }
    if (!announcing && !hello.yourAddress().equals(setup.file().node(setup.self()).peer())) {
      announcing = true;
      announce(0);
    }
    return true;
  }

  private void differ(String difference, boolean peerSettled) {
    if (peerSettled && !settled) {
      var refusal =
          new SetupException(
              "Refusing to start: "
                  + difference
                  + ". Give this node the same cluster file as the others.");
      cleared.completeExceptionally(refusal);
      setup.halt().halt(refusal.getMessage(), refusal);
    } else {
      network.complain("Not talking to a peer that differs: " + difference + ".");
    }
  }

  private void askWitnesses() {
    int[] silent = Arrays.stream(witnesses).filter(witness -> !met(witness)).toArray();
    settled |= 2 * silent.length <= witnesses.length;
    if (settled || Arrays.stream(silent).allMatch(witness -> network.link(witness).unreachable())) {
      cleared.complete(null);
    }
    if (!settled) {
      Arrays.stream(silent).forEach(witness -> network.link(witness).connect());
      setup.loop().schedule(POLL, this::askWitnesses);
    }
  }

  /** Greets every peer once, however long that takes: a hello tells them the new address. */
  private void announce(int from) {
    int next = from;
    int dialed = 0;
    for (int step = 0; step < cluster.size() && dialed < TOLD_AT_ONCE; step++) {
      if (next != setup.self() && !met(next)) {
        network.link(next).connect();
        dialed++;
      }
      next = (next + 1) % cluster.size();
    }
    if (dialed > 0) {
      int resumeAt = next;
      setup.loop().schedule(ANNOUNCE, () -> announce(resumeAt));
    }
  }
}
