package io.tidemark.server.transport;

import io.netty.channel.Channel;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Decides whom a node talks to, and whether it may run at all.
 *
 * <p>A node is <em>settled</em> once most of a few witnesses, or any settled peer, share its terms.
 * When two nodes differ, they don't talk; and if only one is settled, the other stops. So a
 * misconfigured node stops itself, whichever started first, and never stops another.
 */
final class PeerHandshake {
  private static final int WITNESSES = 6;
  private static final long POLL_MICROS = 50 * Micros.MILLI;
  private static final long FIRST_ROUND_MICROS = 2 * Micros.SECOND;

  /** After a move, this many peers are told in each round of {@link #ANNOUNCE_MICROS}. */
  private static final int TOLD_AT_ONCE = 16;

  private static final long ANNOUNCE_MICROS = 200 * Micros.MILLI;

  /** A greeting names no more processes than these. */
  private static final int MAX_NAMED_PROCESSES = 64;

  private final PeerNetwork network;
  private final PeerSetup setup;

  private final Map<String, String> terms;

  private final long process = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

  /** By peer, the process that was last admitted. The latest comes last. */
  private final Map<Integer, Long> met = new LinkedHashMap<>();

  private final CompletableFuture<Void> cleared = new CompletableFuture<>();
  private boolean settled;
  private boolean announcing;

  PeerHandshake(PeerNetwork network, PeerSetup setup) {
    this.network = network;
    this.setup = setup;
    terms = PeerHello.termsOf(setup.file().cluster());
  }

  /**
   * Completes once the witnesses that are up have had their say, so that the disk may be opened.
   */
  CompletableFuture<Void> begin() {
    setup.loop().schedule(FIRST_ROUND_MICROS, () -> cleared.complete(null));
    askWitnesses();
    return cleared;
  }

  /** Whether the two have greeted each other since this node started. */
  private boolean met(int peer) {
    return met.containsKey(peer);
  }

  PeerHello hello(int to, long connection, long spareFor) {
    String name = setup.cluster().name(to);
    Optional<List<Long>> metProcesses =
        setup.file().entry(name).isPresent()
            ? Optional.empty()
            : Optional.of(
                met.values().stream().skip(Math.max(0, met.size() - MAX_NAMED_PROCESSES)).toList());
    return hello(name, setup.addresses().peer(to), false, connection, spareFor, metProcesses);
  }

  /** The answer to a caller, which may have joined after this node last heard of a change. */
  PeerHello replyTo(PeerHello theirs, long connection) {
    int sender = setup.cluster().numberOf(theirs.from());
    return hello(
        theirs.from(),
        sender < 0 ? theirs.peer() : setup.addresses().peer(sender),
        hasDuplicateProcess(theirs),
        connection,
        PeerHello.NO_CONNECTION,
        Optional.empty());
  }

  private PeerHello hello(
      String to,
      HostPort theirAddress,
      boolean duplicateRuns,
      long connection,
      long spareFor,
      Optional<List<Long>> metProcesses) {
    ChangeHistory.Prefix changes = network.layout().history().whole();
    return new PeerHello(
        setup.file().id(),
        network.identity(),
        network.losses(),
        setup.name(),
        to,
        terms,
        settled,
        duplicateRuns,
        changes.size(),
        setup.addresses().peer(setup.self()),
        setup.addresses().client(setup.self()),
        theirAddress,
        connection,
        spareFor,
        process,
        metProcesses,
        !network.mayRunElsewhere(setup.cluster().numberOf(to)),
        network.lastLoss(),
        network.descent(),
        changes.digest());
  }

  /** Whether the sender is who it says, in this cluster, and so is to be answered. */
  boolean authenticate(PeerHello hello, Channel channel, int expected) {
    int sender = setup.cluster().numberOf(hello.from());
    if (!hello.clusterId().equals(setup.file().id())) {
      return turnAway(hello, "its cluster file has another id");
    } else if (sender == setup.self()) {
      return turnAway(hello, "that is this node's own name");
    } else if (!setup.tls().proves(channel, hello.from())) {
      return turnAway(hello, "its certificate is in another name");
    } else if (!hello.to().equals(setup.name())
        || (expected != PeerConnection.UNKNOWN && sender != expected)) {
      return turnAway(hello, "an address in a cluster file leads to the wrong node");
    } else if (mayBeOfACopy(hello, sender)) {
      return turnAway(
          hello,
          "its address is new, and it may belong to a restored copy of this cluster. If it does not, list this node in its cluster file");
    }
    return true;
  }

  /**
   * A restored copy has the cluster's id and identity, and its history has the addresses of added
   * members. So a caller at a new address needs an operator's word, which is this node's entry in
   * its cluster file, or must have met a process that this node has met too. Or its folder is
   * current, and has no loss that this node lacks. A restore makes folders current only by a loss
   * of its own.
   */
  private boolean mayBeOfACopy(PeerHello hello, int sender) {
    return (sender < 0 || !hello.peer().equals(setup.addresses().peer(sender)))
        && !(hello.current() && hasNoOtherLoss(hello))
        && hello
            .metProcesses()
            .filter(
                theirs -> !theirs.contains(process) && Collections.disjoint(theirs, met.values()))
            .isPresent();
  }

  /** A record's id is random, and so stands for the records before it too. */
  private boolean hasNoOtherLoss(PeerHello hello) {
    return hello.losses() == 0
        || (hello.losses() > 0
            && hello.lastLoss() == network.lastLoss()
            && hello.lastLoss() != PeerHello.NO_LOSS);
  }

  /** Whether another process, at another address, is being heard under the sender's name. */
  boolean hasDuplicateProcess(PeerHello hello) {
    int sender = setup.cluster().numberOf(hello.from());
    return sender >= 0
        && hello.layoutVersion() != PeerHello.NO_LAYOUT
        && !hello.peer().equals(setup.addresses().peer(sender))
        && network.link(sender).heardLately();
  }

  /** Returns what the sender is told as it is turned away. */
  List<byte[]> rejectDuplicateProcess(PeerHello hello) {
    int sender = setup.cluster().numberOf(hello.from());
    turnAway(hello, "that node is still running at " + setup.addresses().peer(sender));
    return network.noticesForDuplicateOf(sender);
  }

  /** Whether an authenticated sender belongs to the same cluster, or one of the two to none. */
  boolean sharesCluster(PeerHello ours, PeerHello theirs) {
    return !theirs.isForeignTo(ours) || turnAway(theirs, "its data folder is from another cluster");
  }

  /** Whether an authenticated sender has the same founders and settings. */
  boolean sharesTerms(PeerHello hello) {
    PeerHello.Difference difference = hello.differenceFrom(terms);
    if (difference != null) {
      differ(
          difference,
          hello.settled() && setup.layout().get().isMember(setup.cluster().numberOf(hello.from())));
    }
    return difference == null;
  }

  /** Nothing that a removed node says is believed, not even a newer layout. */
  boolean isRemoved(PeerHello hello) {
    int sender = setup.cluster().numberOf(hello.from());
    return sender >= 0 && !setup.layout().get().isMember(sender);
  }

  /**
   * The last step, once both ends have the newer of their layouts. Returns the sender's number, or
   * {@link PeerConnection#UNKNOWN} if it is not a member.
   */
  int admit(PeerHello hello) {
    int sender = setup.cluster().numberOf(hello.from());
    if (hello.layoutVersion() == PeerHello.NO_LAYOUT) {
      return PeerConnection.UNKNOWN;
    } else if (!setup.layout().get().isMember(sender)) {
      turnAway(hello, sender < 0 ? "no peer has that name" : "it has been removed");
      return PeerConnection.UNKNOWN;
    }
    met.remove(sender);
    met.put(sender, hello.process());
    setup.addresses().confirm(sender);
    settled |= hello.settled();
    if (setup.addresses().move(sender, hello.peer(), hello.client())) {
      network.link(sender).disconnect();
    }
    if (!announcing && !hello.yourAddress().equals(setup.addresses().peer(setup.self()))) {
      announcing = true;
      announce(0);
    }
    return sender;
  }

  private boolean turnAway(PeerHello hello, String problem) {
    network.warnRateLimited(
        "Turned away '%s' at %s: %s."
            .formatted(hello.from().replaceAll("[^ -~]", "?"), hello.peer(), problem));
    return false;
  }

  static SetupException refusal(PeerHello.Difference difference) {
    return new SetupException(
        "Refusing to start: " + difference.what() + ". " + difference.remedy());
  }

  private void differ(PeerHello.Difference difference, boolean peerSettled) {
    if (peerSettled && !settled) {
      SetupException refusal = refusal(difference);
      cleared.completeExceptionally(refusal);
      setup.halt().halt(refusal.getMessage(), refusal);
    } else {
      network.warnRateLimited("Not talking to a peer that differs: " + difference.what() + ".");
    }
  }

  private void askWitnesses() {
    Layout layout = setup.layout().get();
    int[] witnesses =
        IntStream.range(1, layout.cluster().size())
            .map(step -> (setup.self() + step) % layout.cluster().size())
            .filter(layout::isMember)
            .limit(WITNESSES)
            .toArray();
    int[] silent = Arrays.stream(witnesses).filter(witness -> !met(witness)).toArray();
    settled |= 2 * silent.length <= witnesses.length;
    if (settled || Arrays.stream(silent).allMatch(witness -> network.link(witness).unreachable())) {
      cleared.complete(null);
    }
    if (!settled) {
      Arrays.stream(silent).forEach(witness -> network.link(witness).connect());
      setup.loop().schedule(POLL_MICROS, this::askWitnesses);
    }
  }

  /** Greets every peer once, however long that takes: a hello tells them the new address. */
  private void announce(int from) {
    Cluster cluster = setup.cluster();
    int next = from;
    int dialed = 0;
    for (int step = 0; step < cluster.size() && dialed < TOLD_AT_ONCE; step++) {
      if (next != setup.self() && !met(next) && setup.layout().get().isMember(next)) {
        network.link(next).connect();
        dialed++;
      }
      next = (next + 1) % cluster.size();
    }
    if (dialed > 0) {
      int resumeAt = next;
      setup.loop().schedule(ANNOUNCE_MICROS, () -> announce(resumeAt));
    }
  }
}
