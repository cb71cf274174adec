package io.tidemark.server.transport;

import io.tidemark.server.runtime.Address;
import io.tidemark.server.runtime.AtomicFile;
import io.tidemark.server.runtime.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where each node is: as the cluster file says, unless it has moved since. A move is remembered in
 * the data folder until the cluster file's entry for that node changes. Any thread may call it.
 */
public final class AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);
  private static final String HEADER = "tidemark addresses 1";

  private record Place(Address peer, Address client) {}

  private final ClusterFile file;
  private final int self;
  private final Path path;
  private final Executor blocking;
  private final Map<Integer, Place> moved = new ConcurrentHashMap<>();

  public AddressBook(ClusterFile file, int self, Executor blocking) {
    this.file = file;
    this.self = self;
    this.blocking = blocking;
    path = file.node(self).data().resolve("addresses");
    try {
      List<String> lines = Files.exists(path) ? Files.readAllLines(path) : List.of(HEADER);
      if (lines.indexOf(HEADER) == 0) {
        lines.stream().skip(1).forEach(this::recall);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Ignoring {}, which is damaged: {}", path, e.toString());
    }
  }

  public Address peer(int node) {
    return place(node).peer;
  }

  public Address client(int node) {
    return place(node).client;
  }

  /** Returns whether this is news. A node's own address is always the cluster file's. */
  public boolean move(int node, Address peer, Address client) {
    var place = new Place(peer, client);
    if (node == self || place.equals(place(node))) {
      return false;
    }
    LOG.info(
        "{}: {} has moved from {} to {}.",
        file.cluster().name(self),
        file.cluster().name(node),
        peer(node),
        peer);
    moved.put(node, place);
    blocking.execute(this::save);
    return true;
  }

  private Place place(int node) {
    Place place = moved.get(node);
    return place != null ? place : new Place(file.node(node).peer(), file.node(node).client());
  }

  private void recall(String line) {
    String[] words = line.split(" ");
    int node = words.length == 4 ? file.cluster().numberOf(words[0]) : -1;
    if (node >= 0 && node != self && file.node(node).peer().equals(Address.parse(words[1]))) {
      moved.put(node, new Place(Address.parse(words[2]), Address.parse(words[3])));
    }
  }

  private synchronized void save() {
    var text = new StringBuilder(HEADER + "\n");
    moved.forEach(
        (node, place) ->
            text.append(
                "%s %s %s %s\n"
                    .formatted(
                        file.cluster().name(node),
                        file.node(node).peer(),
                        place.peer,
                        place.client)));
    try {
      AtomicFile.write(path, text.toString());
    } catch (IOException e) {
      LOG.warn(
          "Can't save {}, so update the cluster file before a restart: {}", path, e.toString());
    }
  }
}
