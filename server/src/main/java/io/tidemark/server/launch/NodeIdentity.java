package io.tidemark.server.launch;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.membership.SavedChanges;
import io.tidemark.recovery.folder.BadSectors;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.recovery.loss.LossStore;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.RetriableSetupException;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.Tls;
import io.tidemark.server.transport.LayoutRequest;
import io.tidemark.server.transport.LayoutRequest.Shown;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who a starting node is, and the layout that it starts from. A founder finds itself in the cluster
 * file. A node that joined later finds itself in the layout on its disk or, if that is empty, in
 * one that it gets from a peer.
 *
 * <p>The file also tells a node that its disk is behind: it lists added or removed nodes that the
 * disk does not know. A node whose disk is empty then waits for a peer, since the cluster is not
 * new. If no peer has a disk either, it takes the layout from the cold store, so that it can be
 * restored.
 *
 * @param cluster the identity of the cluster whose layout that is, or {@link SavedIdentity#NONE}
 * @param descent with the present identity of that cluster, if it is known
 * @param losses how many accepted losses that layout has come through
 * @param isFrozen whether it stopped while a loss was being recorded. A peer may then have a change
 *     that the record calls lost
 */
record NodeIdentity(
    Layout layout,
    int cluster,
    Descent descent,
    int losses,
    boolean isFrozen,
    int self,
    NodeEntry entry) {
  private static final Logger LOG = LoggerFactory.getLogger("Node");
  private static final int ASKED_AT_ONCE = 8;
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(200);

  private static final int ROUNDS_BEFORE_STORE = 25;

  /** A name that neither the file nor the cluster knows after this long is taken as a mistake. */
  private static final Duration UNLISTED_TIMEOUT = Duration.ofSeconds(20);

  private record SavedLosses(int count, boolean isFrozen) {}

  /** Blocks until the node is known to be a member. Fails by {@link SetupException}. */
  static NodeIdentity find(ProcessContext shared, String name) {
    ClusterFile file = shared.file();
    if (file.removed().contains(name)) {
      throw new SetupException(
          "The cluster file says that this node has been removed. To use the machine again, add it under a new name.");
    }
    boolean listed = file.entry(name).isPresent();
    Optional<Layout> saved = saved(file, shared.founding(), name);
    Layout layout = saved.orElse(shared.founding());
    SavedLosses losses = saved.isPresent() ? savedLosses(file, name) : new SavedLosses(0, false);
    Descent own = saved.isPresent() ? savedDescent(file, name) : Descent.UNKNOWN;
    var known = new Shown(layout, savedIdentity(file, name), own, losses.count());
    if (layout.cluster().numberOf(name) < 0) {
      LOG.info("{}: Asking its peers for its place in the cluster.", name);
      known = awaitMembership(shared, name, known, listed);
    } else if (saved.isEmpty() && !unknownTo(layout, file).isEmpty()) {
      String listing = "the added nodes " + unknownTo(layout, file);
      int founders = layout.cluster().size();
      known =
          awaitChangedLayout(
              shared, name, known, listing, newer -> newer.cluster().size() > founders);
    } else if (saved.isEmpty() && !file.removed().isEmpty()) {
      String listing = "the removed nodes " + file.removed();
      known = awaitChangedLayout(shared, name, known, listing, Layout::isRearranged);
    } else if (layout.cluster().size() < file.nodes().size()) {
      // The peers that this layout names may all have left, so those in the file are asked too.
      known =
          askPeers(shared, name, known)
              .filter(newer -> own.admits(newer.descent()))
              .filter(newer -> !losses.isFrozen() || newer.losses() > losses.count())
              .orElse(known);
    }
    layout = known.layout();
    int self = layout.cluster().numberOf(name);

    return new NodeIdentity(
        layout,
        known.identity(),
        known.descent(),
        known.losses(),
        losses.isFrozen(),
        self,
        listed ? file.entry(name).orElseThrow() : unlistedEntry(file, name, layout.details(self)));
  }

  boolean isRemoved() {
    return !layout.isMember(self);
  }

  /** Empty if the folder holds nothing of this cluster. */
  static Optional<Layout> saved(ClusterFile file, Layout founding, String name) {
    Path folder = file.dataFolderFor(name);
    try {
      Disk disk = FolderDisk.forReading(folder);
      // Another cluster's changes must not reach our peers. The engine refuses such a folder.
      boolean ours =
          Files.isDirectory(folder)
              && SavedCluster.readBeforeStart(disk)
                  .filter(saved -> saved.clusterId().equals(file.id()))
                  .isPresent();
      if (!ours) {
        return Optional.empty();
      }
      return SavedChanges.read(disk)
          .filter(saved -> saved.layout().founding().members().equals(file.cluster().members()))
          .map(saved -> founding.upTo(saved.layout().history()))
          .or(() -> Optional.of(founding));
    } catch (DiskUnavailableException e) {
      mendForNextStart(folder, file.cluster());
      throw failedStart(folder, e);
    } catch (IOException | UnusableFolderException | MalformedException e) {
      throw failedStart(folder, e);
    }
  }

  /** None for a folder with another {@code id}, so that its node goes on to be refused. */
  private static int savedIdentity(ClusterFile file, String name) {
    Path folder = file.dataFolderFor(name);
    try {
      Disk disk = FolderDisk.forReading(folder);
      return Files.isDirectory(folder)
              && SavedCluster.read(disk)
                  .map(saved -> saved.clusterId().equals(file.id()))
                  .orElse(true)
          ? SavedIdentity.read(disk).number()
          : SavedIdentity.NONE;
    } catch (IOException | DiskUnavailableException e) {
      throw failedStart(folder, e);
    }
  }

  /** Until the engine has read the records, it invites no current folder to join. */
  private static Descent savedDescent(ClusterFile file, String name) {
    Path folder = file.dataFolderFor(name);
    try {
      return new Descent(
          SavedIdentity.readPresent(FolderDisk.forReading(folder)), Micros.BEGINNING, false);
    } catch (IOException | DiskUnavailableException e) {
      throw failedStart(folder, e);
    }
  }

  private static SavedLosses savedLosses(ClusterFile file, String name) {
    Path folder = file.dataFolderFor(name);
    try {
      Disk disk = FolderDisk.forReading(folder);
      Settings settings = file.cluster().settings();
      return new SavedLosses(
          LossRecords.savedOn(disk, settings).agreed().size(),
          LossStore.awaitsRecord(disk, settings));
    } catch (DiskUnavailableException e) {
      mendForNextStart(folder, file.cluster());
      throw failedStart(folder, e);
    } catch (IOException | UnusableFolderException e) {
      throw failedStart(folder, e);
    }
  }

  /** The engine would do this, but a start that fails here never opens it. */
  private static void mendForNextStart(Path folder, Cluster cluster) {
    FolderDisk disk = new FolderDisk(folder);
    try {
      SavedCluster.requireFormatByNames(disk);
      try (Closeable lock = disk.lock()) {
        if (lock != null) {
          BadSectors.mendIfLastStartFailed(disk, cluster);
          BadSectors.noteFailedStart(disk);
        }
      }
    } catch (IOException | DiskUnavailableException | UnusableFolderException e) {
      LOG.info("Can't look for bad sectors in {}: {}", folder, e.toString());
    }
  }

  /** What a folder holds stays as it is, but a call to the disk may succeed the next time. */
  static SetupException failedStart(Path folder, Exception cause) {
    String reason = cause instanceof IOException ? cause.toString() : cause.getMessage();
    return cause instanceof IOException || cause instanceof DiskUnavailableException
        ? new RetriableSetupException("Can't start from " + folder + " just now. " + reason, cause)
        : new SetupException("Refusing to start from " + folder + ". " + reason, cause);
  }

  /** The names of the nodes that the file says were added, and that the layout has never had. */
  private static List<String> unknownTo(Layout layout, ClusterFile file) {
    return file.joined().stream()
        .map(ClusterFile.Joined::name)
        .filter(joined -> layout.cluster().numberOf(joined) < 0)
        .toList();
  }

  /** Without this wait, founders with empty disks could be founded again, beside added nodes. */
  private static Shown awaitChangedLayout(
      ProcessContext shared,
      String name,
      Shown known,
      String listing,
      Predicate<Layout> showsChange) {
    LOG.warn(
        "{}: Its disk is empty, and the cluster file lists {}. It waits for a peer that knows of that. If it never happened, take them out of the file and restart it.",
        name,
        listing);
    for (int round = 1; ; round++) {
      Shown answer = askPeersOrStore(shared, name, known, round).orElse(known);
      if (showsChange.test(answer.layout())) {
        return answer;
      }
      LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
    }
  }

  private static Shown awaitMembership(
      ProcessContext shared, String name, Shown known, boolean listed) {
    SecurityConfig security = shared.file().security();
    if (!listed && security != null && Files.notExists(security.certificate(name))) {
      throw new SetupException(
          "There is no node named '%s' in the cluster file, and no certificate for one. Correct --name, which the service takes from TIDEMARK_NAME or else the host's name."
              .formatted(name));
    }
    long deadline = System.nanoTime() + UNLISTED_TIMEOUT.toNanos();
    for (int round = 1; ; round++) {
      Optional<Shown> answer = askPeersOrStore(shared, name, known, round);
      if (answer.isPresent() && answer.get().layout().cluster().numberOf(name) >= 0) {
        return answer.get();
      } else if (!listed && (answer.isEmpty() || System.nanoTime() > deadline)) {
        String message =
            "There is no node named '%s' in the cluster file, and %s. A new node is first added with `tidemark members add`."
                .formatted(name, answer.isEmpty() ? "no peer answers" : "the cluster has none");
        throw answer.isEmpty() ? new RetriableSetupException(message) : new SetupException(message);
      }
      LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
    }
  }

  private static Optional<Shown> askPeersOrStore(
      ProcessContext shared, String name, Shown known, int round) {
    Optional<Shown> answer = askPeers(shared, name, known);
    if (round % ROUNDS_BEFORE_STORE != 0 || answer.orElse(known).identity() != SavedIdentity.NONE) {
      return answer;
    }
    return shared
        .coldStore()
        .flatMap(objects -> storedLayout(objects, shared.file(), name))
        .map(
            stored ->
                new Shown(
                    known.layout().upTo(stored.history()), SavedIdentity.NONE, Descent.UNKNOWN, 0))
        .or(() -> answer);
  }

  /**
   * The store may have several identities with this file's id and founders, and only the restore
   * will say which goes on. So this has the changes that all share which fit the file's members.
   */
  private static Optional<Layout> storedLayout(ObjectStore objects, ClusterFile file, String name) {
    try {
      List<Layout> layouts =
          ColdStore.identitiesIn(objects).stream()
              .flatMap(identity -> ClusterDescription.in(objects, identity).stream())
              .filter(
                  one ->
                      one.clusterId().equals(file.id())
                          && one.objectionTo(file.cluster()).isEmpty())
              .map(ClusterDescription::layout)
              .toList();
      List<Layout> fitting = layouts.stream().filter(one -> hasChangesOf(file, one)).toList();
      return (fitting.isEmpty() ? layouts : fitting).stream().reduce(NodeIdentity::sharedPart);
    } catch (ColdStoreException | MalformedException e) {
      LOG.info("{}: Nor can the cold store say who the members are. {}", name, e.getMessage());
      return Optional.empty();
    }
  }

  private static boolean hasChangesOf(ClusterFile file, Layout layout) {
    return unknownTo(layout, file).isEmpty()
        && file.removed().stream()
            .map(layout.cluster()::numberOf)
            .noneMatch(node -> node >= 0 && layout.isMember(node));
  }

  private static Layout sharedPart(Layout one, Layout other) {
    int shared = Math.min(one.history().size(), other.history().size());
    while (!one.history().subList(0, shared).equals(other.history().subList(0, shared))) {
      shared--;
    }
    return new Layout(one.founding()).upTo(one.history().subList(0, shared));
  }

  /** The newest layout among the first few peers that answer; empty if none in the file does. */
  private static Optional<Shown> askPeers(ProcessContext shared, String name, Shown known) {
    ClusterFile file = shared.file();
    Tls tls = Tls.of(file.security(), name);
    List<Integer> peers = new ArrayList<>(file.present());
    peers.remove(Integer.valueOf(file.listed().numberOf(name)));
    Collections.shuffle(peers);
    for (int first = 0; first < peers.size(); first += ASKED_AT_ONCE) {
      List<CompletableFuture<Shown>> answers =
          peers.stream()
              .skip(first)
              .limit(ASKED_AT_ONCE)
              .map(
                  peer ->
                      LayoutRequest.ask(
                          file, tls, name, known.identity(), peer, shared.threads().nextHttpLoop()))
              .toList();
      List<Shown> shown = answers.stream().flatMap(NodeIdentity::await).toList();
      if (!shown.isEmpty()) {
        return Optional.of(newest(known, shown));
      }
    }
    return Optional.empty();
  }

  /**
   * Peers may have folders of different clusters. Only one that most of them share is believed, and
   * no folder from before an accepted loss.
   */
  private static Shown newest(Shown known, List<Shown> shown) {
    List<Integer> identities =
        shown.stream().map(Shown::identity).filter(one -> one != SavedIdentity.NONE).toList();
    List<Shown> ours =
        shown.stream()
            .filter(
                one -> 2 * Collections.frequency(identities, one.identity()) > identities.size())
            .toList();
    int losses = ours.stream().mapToInt(Shown::losses).reduce(known.losses(), Math::max);
    return ours.stream()
        .filter(one -> one.losses() == losses)
        .filter(one -> one.layout().version() > known.layout().version())
        .max(Comparator.comparingInt(one -> one.layout().version()))
        .map(
            one ->
                new Shown(
                    known.layout().upTo(one.layout().history()),
                    one.identity(),
                    one.descent(),
                    losses))
        .orElse(known);
  }

  private static Stream<Shown> await(CompletableFuture<Shown> answer) {
    try {
      return Stream.of(answer.join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof SetupException refusal) {
        throw refusal;
      }
      return Stream.empty();
    }
  }

  private static NodeEntry unlistedEntry(
      ClusterFile file, String name, Map<String, String> details) {
    NodeAddresses addresses = NodeAddresses.of(details);
    return new NodeEntry(
        addresses.peer(),
        addresses.client(),
        null,
        file.dataFolderFor(name),
        file.simulated() ? ClockSpec.EXACT : null);
  }
}
