package io.tidemark.server.transport;

import io.tidemark.server.runtime.AtomicFile;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.CurrentLayout;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where each node is: as the cluster file says, or else as the change that added it does, unless it
 * has moved since. A move is remembered in the data folder until the cluster file's entry for that
 * node changes. Any thread may call it.
 */
public final class AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);
  private static final String HEADER = "tidemark addresses 1";

  /** A node that was listed at {@code listedPeer} is now at {@code now}. */
  private record Move(HostPort listedPeer, NodeAddresses now) {}

  private final ClusterFile file;
  private final CurrentLayout layout;
  private final int self;
  private final Path path;
  private final Executor blocking;
  private final Map<Integer, NodeAddresses> listed = new ConcurrentHashMap<>();

  /** By name, since a move may be read from the disk before the layout has that node. */
  private final Map<String, Move> moves = new ConcurrentHashMap<>();

  /** Where a node that has moved more than once was before its last move. */
  private final Map<Integer, HostPort> formerPeers = new ConcurrentHashMap<>();

  private final Set<Integer> confirmed = ConcurrentHashMap.newKeySet();

  public AddressBook(ClusterFile file, CurrentLayout layout, int self, Executor blocking) {
    this.file = file;
    this.layout = layout;
    this.self = self;
    this.blocking = blocking;
    path = file.dataFolderFor(name(self)).resolve("addresses");
    try {
      List<String> lines = Files.exists(path) ? Files.readAllLines(path) : List.of(HEADER);
      if (lines.indexOf(HEADER) == 0) {
        lines.stream().skip(1).forEach(this::recall);
        // A move that is only ignored would count again if the file went back to that address.
        if (moves.size() < lines.size() - 1) {
          blocking.execute(this::save);
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Ignoring {}, which is damaged: {}", path, e.toString());
    }
  }

  public HostPort peer(int node) {
    return place(node).peer();
  }

  /**
   * Where to try next, after so many failures. A replaced process that woke for a moment may have
   * drawn this node back to its address, so the address before that gets every other try.
   */
  HostPort peerToDial(int node, int failures) {
    return failures % 2 == 0 ? peer(node) : formerPeers.getOrDefault(node, peer(node));
  }

  public HostPort client(int node) {
    return place(node).client();
  }

  /** That node has been admitted as a peer. */
  void confirm(int node) {
    confirmed.add(node);
  }

  /** Whether its address is known only from history, which a restored copy of a cluster has too. */
  public boolean isUnconfirmed(int node) {
    return node != self && !confirmed.contains(node) && file.entry(name(node)).isEmpty();
  }

  /** Returns whether this is news. A node's own address is always the one that it started with. */
  public boolean move(int node, HostPort peer, HostPort client) {
    var place = new NodeAddresses(peer, client);
    if (node == self || place.equals(place(node))) {
      return false;
    }
    LOG.info("{}: {} has moved from {} to {}.", name(self), name(node), peer(node), peer);
    if (moves.containsKey(name(node))) {
      formerPeers.put(node, peer(node));
    }
    moves.put(name(node), new Move(listed(node).peer(), place));
    blocking.execute(this::save);
    return true;
  }

  private NodeAddresses place(int node) {
    Move move = moves.get(name(node));
    return move != null && move.listedPeer.equals(listed(node).peer()) ? move.now : listed(node);
  }

  private NodeAddresses listed(int node) {
    return listed.computeIfAbsent(
        node,
        key ->
            file.entry(name(node))
                .map(NodeEntry::addresses)
                .orElseGet(() -> NodeAddresses.of(layout.get().details(node))));
  }

  private String name(int node) {
    return layout.get().cluster().name(node);
  }

  private void recall(String line) {
    String[] words = line.split(" ", -1);
    if (words.length == 4 && !words[0].equals(name(self))) {
      var move =
          new Move(
              HostPort.parse(words[1]),
              new NodeAddresses(HostPort.parse(words[2]), HostPort.parse(words[3])));
      if (file.entry(words[0]).map(entry -> entry.peer().equals(move.listedPeer)).orElse(true)) {
        moves.put(words[0], move);
      }
    }
  }

  private synchronized void save() {
    var text = new StringBuilder(HEADER + "\n");
    moves.forEach(
        (name, move) ->
            text.append(
                "%s %s %s %s\n"
                    .formatted(name, move.listedPeer, move.now.peer(), move.now.client())));
    try {
      AtomicFile.writePrivate(path, text.toString());
    } catch (IOException e) {
      LOG.warn(
          "Can't save {}, so update the cluster file before a restart: {}", path, e.toString());
    }
  }
}
