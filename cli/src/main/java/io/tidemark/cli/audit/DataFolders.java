package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Proposal;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.history.Catalog;
import io.tidemark.history.Catalogs;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Counters;
import io.tidemark.host.Disk;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.SeenEntries;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.QuarantinedSegments;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.membership.SavedChanges;
import io.tidemark.node.RemovedBefore;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One cluster's data folders. Each says whose it is, so copies need no cluster file. */
public final class DataFolders extends AuditSource {
  private static final int SEARCH_DEPTH = 3;

  /** The usual lag of finals, less the 10 s by which a node's saved progress may be behind. */
  private static final long SAVED_LAG_MICROS = MissingFinals.USUAL_LAG_MICROS - 10 * Micros.SECOND;

  private static final String NO_CLUSTER_FILE = "lanes/cluster is missing or damaged";

  private static final String MENDING =
      " The node replaces it once it has read it, as it does after each start.";

  private final List<Path> roots;
  private final Function<Path, Disk> disks;
  private final Map<Integer, Path> byNode = new TreeMap<>();
  private final Map<Path, String> unreadable = new TreeMap<>();
  private final Set<Path> behindALoss = new TreeSet<>();
  private final Map<Integer, Set<Integer>> nodesByPartition = new HashMap<>();
  private final Map<Integer, Set<Integer>> nodesByChunks = new HashMap<>();
  private final Map<Integer, Long> keepMicros = new HashMap<>();
  private final Map<Integer, Optional<ColdUrl>> coldUrls = new HashMap<>();
  private Map<Map.Entry<ColdUrl, Integer>, ColdStore> coldStores = new ConcurrentHashMap<>();
  private @Nullable Map<Integer, List<Integer>> nodesByLane;
  private final Map<Integer, List<QuarantinedSegments.CommittedEntry>> setAside = new TreeMap<>();
  private final Map<Integer, List<QuarantinedSegments.SyncedEntry>> setAsideEnds = new TreeMap<>();
  private LossRecords losses = LossRecords.NONE;
  private @Nullable Map<Integer, SeenEntries> seenEntries;
  private @Nullable Layout layout;
  private String clusterId = "";
  private boolean readsSetAside;

  private DataFolders(List<Path> roots, Function<Path, Disk> disks) {
    this.disks = disks;
    this.roots = List.copyOf(roots);
  }

  /**
   * Finds the data folders at or a little below these paths.
   *
   * @throws SetupException if there are none, or they are not of one cluster
   */
  public static DataFolders find(List<Path> roots) throws IOException {
    return find(roots, FolderDisk::forReading);
  }

  static DataFolders find(List<Path> roots, Function<Path, Disk> disks) throws IOException {
    DataFolders folders = new DataFolders(roots, disks);
    List<Path> found = new ArrayList<>();
    for (Path root : roots) {
      if (!Files.isDirectory(root)) {
        throw new SetupException(
            root + " is not a folder. Name a cluster's folder, or a node's data folder.");
      }
      found.addAll(search(root, SEARCH_DEPTH));
    }
    for (Path folder : found) {
      Optional<SavedCluster> saved = folders.clusterOf(folder);
      if (saved.isPresent()) {
        folders.losses = folders.losses.merge(folders.lossesOf(folder, saved.get()));
      }
    }
    for (Path folder : found) {
      folders.add(folder);
    }
    if (folders.layout == null) {
      throw new SetupException(
          "Found no readable data folder in "
              + roots
              + ". A node's data folder has a file lanes/cluster.");
    }
    folders.readChanges();
    return folders;
  }

  /**
   * The folders as they are now, under this layout. Since these were found, nodes may have been
   * added, have taken on other work, or have been removed and their folders deleted.
   */
  @Override
  DataFolders again() throws IOException {
    DataFolders now = new DataFolders(roots, disks);
    now.layout = layout;
    now.clusterId = clusterId;
    now.coldStores = coldStores;
    now.losses = losses;
    now.readsSetAside = readsSetAside;
    for (Path folder : byNode.values()) {
      now.add(folder);
    }
    for (Path root : roots) {
      for (Path folder : search(root, SEARCH_DEPTH)) {
        if (!byNode.containsValue(folder)) {
          now.addIfItFits(folder);
        }
      }
    }
    return now;
  }

  /** Has each series begin with the files that nodes have set aside, as older than a removal. */
  DataFolders withSetAsideHistory() {
    readsSetAside = true;
    return this;
  }

  /** What has turned up beside the folders may as well be a backup, or half of one. */
  private void addIfItFits(Path folder) throws IOException {
    try {
      add(folder);
      unreadable.remove(folder);
    } catch (SetupException foreign) {
      // It was not among those that the audit was asked to check.
    }
  }

  @Override
  public Layout layout() {
    return requireNonNull(layout);
  }

  @Override
  String clusterId() {
    return clusterId;
  }

  /** The folders that were found, by node number. */
  public Map<Integer, Path> byNode() {
    return new TreeMap<>(byNode);
  }

  /**
   * The folders that have missed an accepted loss. They have other entries under the same numbers,
   * and so are no part of the history.
   */
  Set<Path> behindALoss() {
    return behindALoss;
  }

  /** Whether a process has claimed one of the folders, as a node does while it runs. */
  boolean isAnyInUse() {
    return byNode.values().stream().anyMatch(folder -> isLocked(folder.resolve("lock")));
  }

  /** One at a time, or a thread would find another's lock. A starting node waits for it. */
  private static synchronized boolean isLocked(Path file) {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
    } catch (OverlappingFileLockException byThisProcess) {
      return true;
    } catch (IOException unknown) {
      return false;
    }
  }

  /** Empty if that node's folder is absent, as after a lost disk. */
  Optional<Disk> disk(int node) {
    return Optional.ofNullable(byNode.get(node)).map(disks);
  }

  /**
   * The nodes of {@code now} that hold the lane or once did. Only the first call for any lane reads
   * the journals. It also reports damaged ones, since one may be too damaged to show any lane.
   */
  synchronized Set<Integer> nodesWithLane(int lane, DataFolders now, AuditFindings findings)
      throws IOException {
    now.reportUnreadable(findings);
    if (nodesByLane == null) {
      nodesByLane = new HashMap<>();
      for (int node : now.byNode.keySet()) {
        Disk disk = now.disk(node).orElseThrow();
        Optional<JournalReader> journal = now.journal(node, findings);
        journal
            .flatMap(JournalReader::damage)
            .ifPresent(what -> findings.damageInFolder(name(node), what));
        if (QuarantinedSegments.exists(disk)) {
          setAside.put(node, QuarantinedSegments.lastCommittedEntries(disk));
          setAsideEnds.put(node, QuarantinedSegments.lastSyncedEntries(disk));
        }
        for (int held : journal.isPresent() ? journal.get().lanes() : new int[0]) {
          nodesByLane.computeIfAbsent(held, unused -> new ArrayList<>()).add(node);
        }
      }
    }
    Set<Integer> nodes = new TreeSet<>(nodesByLane.getOrDefault(lane, List.of()));
    nodes.retainAll(now.byNode.keySet());
    nodes.addAll(now.nodesByChunks.getOrDefault(lane, Set.of()));
    return nodes;
  }

  /** The committed entries that each node knew of at the first call. */
  synchronized Map<Integer, SeenEntries> seenEntries() throws IOException {
    if (seenEntries == null) {
      seenEntries = new TreeMap<>();
      for (int node : byNode.keySet()) {
        seenEntries.put(node, ClusterProgress.seenOn(disk(node).orElseThrow()));
      }
    }
    return seenEntries;
  }

  /** Empty if the folder no longer says whose it is. */
  Optional<JournalReader> journal(int node, AuditFindings findings) throws IOException {
    try {
      return Optional.of(JournalReader.open(disk(node).orElseThrow()));
    } catch (UnusableFolderException e) {
      findings.damageInFolder(name(node), NO_CLUSTER_FILE);
      return Optional.empty();
    }
  }

  /**
   * A folder that is gone by the end of the audit is no more of a fault than one that was absent.
   * One that still has logs or history is not gone.
   */
  private void excuseDeleted(AuditFindings findings) throws IOException {
    for (var folder : byNode.entrySet()) {
      Disk disk = disks.apply(folder.getValue());
      if (disk.list("lanes").isEmpty() && Catalog.list(disk).isEmpty()) {
        findings.forgetDamageInFolder(name(folder.getKey()));
        findings.forgetDamageInFolder(folder.getValue().toString());
        findings.note(
            "The data folder of %s was deleted while the audit was reading."
                .formatted(name(folder.getKey())));
      }
    }
  }

  /**
   * The nodes that have set logs aside, with what can still be read of those. Call it after {@link
   * #nodesWithLane}.
   */
  synchronized Map<Integer, List<QuarantinedSegments.CommittedEntry>> setAside() {
    return setAside;
  }

  /** As {@link #setAside}, with where those logs ended. */
  synchronized Map<Integer, List<QuarantinedSegments.SyncedEntry>> setAsideEnds() {
    return setAsideEnds;
  }

  private RemovalLimit removalLimit(int node) {
    return new RemovalLimit(
        RemovedBefore.savedOn(disk(node).orElseThrow()),
        layout().isKeepConfigured()
            ? layout().settings().keepMicros()
            : requireNonNull(keepMicros.get(node)));
  }

  @Override
  void readChanges() throws IOException {
    for (Path folder : byNode.values()) {
      SavedChanges.read(disks.apply(folder))
          .map(SavedChanges::layout)
          .filter(saved -> saved.version() > layout().version())
          .ifPresent(newer -> layout = newer);
      losses = losses.merge(LossRecords.savedOn(disks.apply(folder), layout().settings()));
    }
  }

  @Override
  LossRecords losses() {
    return losses;
  }

  /**
   * The partition's owners, and nodes that once computed it, as far as they have stored any of it.
   */
  Set<Integer> nodesWithFinalsOf(int partition) {
    return nodesByPartition.getOrDefault(partition, Set.of());
  }

  /**
   * Call it last, since a node that has just started on an empty disk stores its first in seconds.
   */
  private void reportNodesWithoutFinals(AuditFindings findings) throws IOException {
    for (int node : byNode.keySet()) {
      if (layout().isMember(node)
          && layout().partitionsOf(node).length > 0
          && archivedPartitions(disk(node).orElseThrow()).isEmpty()
          && !isNewOwner(node, findings)) {
        findings.damageInFolder(
            name(node), "it has logs, but no stored finals at all. Let it run until it is whole");
      }
    }
  }

  /**
   * Whether it stopped too soon after it became an owner to have stored anything. Its own log alone
   * does not show that, since a hold keeps the time of a change back, and all finals with it.
   */
  private boolean isNewOwner(int node, AuditFindings findings) throws IOException {
    long ownerSinceMicros = Micros.BEGINNING;
    Layout then = new Layout(layout().founding());
    for (Proposal change : layout().history()) {
      if (!then.isMember(node) || then.partitionsOf(node).length == 0) {
        ownerSinceMicros = change.timeMicros();
      }
      then = then.after(change);
    }
    long dueMicros = ownerSinceMicros + layout().settings().paced(MissingFinals.USUAL_LAG_MICROS);
    Optional<JournalReader> journal = journal(node, findings);
    long storedMicros = ClusterProgress.storedBeforeMicrosOn(disk(node).orElseThrow());
    return ownerSinceMicros != Micros.BEGINNING
        && journal.isPresent()
        && (journal.get().lane(node).lastFrontier() < dueMicros
            || storedMicros < ownerSinceMicros + layout().settings().paced(SAVED_LAG_MICROS));
  }

  private static List<Integer> archivedPartitions(Disk disk) throws IOException {
    return Catalog.list(disk).stream()
        .filter(id -> id.kind() == SeriesKind.ARCHIVE)
        .map(SeriesId::number)
        .toList();
  }

  @Override
  long lagMicros() {
    return 0;
  }

  @Override
  String lacks() {
    return "no data folder has";
  }

  @Override
  String remedy() {
    return "Name more folders, or let its owners catch up";
  }

  @Override
  void requireStillReachable() throws IOException {
    for (int node : byNode.keySet()) {
      Disk disk = disk(node).orElseThrow();
      Optional<ColdUrl> url = requireNonNull(coldUrls.get(node));
      if (url.isPresent()
          && hasLeftSomeToTheStore(disk)
          && !hasAnyOf(SavedIdentity.readPresent(disk), url.get())) {
        throw new SetupException(
            "%s has left history to the cold store %s, which has nothing of this cluster here. Is it mounted?"
                .formatted(name(node), url.get()));
      }
    }
  }

  private boolean hasAnyOf(int identity, ColdUrl url) {
    return ColdStore.identitiesIn(ObjectStores.at(url)).stream()
        .anyMatch(stored -> stored == identity || losses.descendsFrom(stored));
  }

  private static boolean hasLeftSomeToTheStore(Disk disk) throws IOException {
    for (SeriesId id : Catalog.list(disk)) {
      if (!Catalog.open(disk, id).coverage().cold().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  @Override
  void finish(AuditFindings findings, boolean hasComparedFinals) throws IOException {
    if (hasComparedFinals) {
      reportNodesWithoutFinals(findings);
    }
    excuseDeleted(findings);
  }

  /** One for each folder that had any of the partition when it was found. */
  @Override
  List<StoredFinals> openFinals(int partition, AuditFindings findings) throws IOException {
    List<StoredFinals> all = new ArrayList<>();
    for (int node : nodesWithFinalsOf(partition)) {
      ArchiveReader archive = new ArchiveReader(catalogs(node), layout().settings(), partition);
      all.add(new StoredFinals(name(node), removalLimit(node), archive, MENDING, findings));
    }
    return all;
  }

  @Override
  LaneEntries openLane(int lane, AuditFindings findings) throws IOException {
    return new CommittedLane(this, lane, findings);
  }

  /** A node's history. The cold store is reached only if the node has left some of it there. */
  Catalogs catalogs(int node) throws IOException {
    Catalogs all = catalogsAsSaved(node);
    return new Catalogs.OfFolder(
        disk(node).orElseThrow(),
        id ->
            readsSetAside
                ? all.open(id).withOlderHistory()
                : all.open(id).withoutOlderHistory(lostOf(id)));
  }

  private Ranges lostOf(SeriesId id) {
    return id.kind() == SeriesKind.LANE
        ? MissingEntries.ranges(lostEntries(id.number()))
        : Ranges.NONE;
  }

  private Catalogs catalogsAsSaved(int node) throws IOException {
    Disk disk = disk(node).orElseThrow();
    Optional<ColdUrl> url = requireNonNull(coldUrls.get(node));
    if (url.isEmpty()) {
      return Catalogs.on(disk);
    }
    int identity = losses.identity(SavedIdentity.readPresent(disk));
    ColdStore store =
        coldStores.computeIfAbsent(
            Map.entry(url.get(), identity),
            key ->
                new ColdStore(ObjectStores.at(url.get()), new Counters(), ColdHistory.CACHE_BYTES)
                    .enter(identity));
    return Catalogs.on(disk, store, new ClusterDescription(clusterId, layout(), losses));
  }

  private void reportUnreadable(AuditFindings findings) {
    unreadable.forEach((folder, why) -> findings.damageInFolder(folder.toString(), why));
  }

  @Override
  void reportTo(AuditFindings findings) {
    reportUnreadable(findings);
    for (Path folder : behindALoss) {
      findings.note(
          "%s was not compared: it has not installed the last accepted loss. --given-up exports what only it has."
              .formatted(folder));
    }
    for (int node : byNode.keySet()) {
      if (node >= layout().cluster().size()) {
        findings.damage(name(node), "it was added, but no folder's members/layout says so");
      }
    }
    for (int node : layout().members()) {
      if (!byNode.containsKey(node)) {
        findings.note("There is no data folder of " + name(node) + ".");
      }
    }
  }

  static boolean areIn(Path folder) throws IOException {
    return !search(folder, SEARCH_DEPTH).isEmpty();
  }

  private static List<Path> search(Path folder, int depth) throws IOException {
    List<Path> found = new ArrayList<>();
    try {
      if (Files.isDirectory(folder.resolve("lanes"))) {
        found.add(folder.toRealPath());
      } else if (depth > 0) {
        try (Stream<Path> children = Files.list(folder)) {
          for (Path child :
              children.filter(Files::isDirectory).filter(Files::isReadable).sorted().toList()) {
            found.addAll(search(child, depth - 1));
          }
        }
      }
    } catch (NoSuchFileException deleted) {
      // It has gone since it was named.
    }
    return found;
  }

  private static boolean startAlike(List<Member> one, List<Member> other) {
    int common = Math.min(one.size(), other.size());
    return one.subList(0, common).equals(other.subList(0, common));
  }

  private Optional<SavedCluster> clusterOf(Path folder) throws IOException {
    try {
      return SavedCluster.read(disks.apply(folder));
    } catch (UnusableFolderException otherFormat) {
      throw new SetupException(
          "Can't audit " + folder + ". " + otherFormat.getMessage(), otherFormat);
    }
  }

  private LossRecords lossesOf(Path folder, SavedCluster saved) throws IOException {
    return LossRecords.savedOn(disks.apply(folder), saved.cluster().settings());
  }

  private void add(Path folder) throws IOException {
    Disk disk = disks.apply(folder);
    // A node that is just starting on an empty disk writes lanes/cluster before any log.
    boolean hasLogs =
        disk.list("lanes").stream().anyMatch(name -> !name.matches("format-.*|cluster.*"));
    Optional<SavedCluster> saved = clusterOf(folder);
    if (saved.isEmpty()) {
      if (hasLogs) {
        unreadable.put(folder, NO_CLUSTER_FILE);
      }
      return;
    }
    Cluster cluster = saved.get().cluster();
    if (layout == null) {
      layout = new Layout(cluster);
      clusterId = saved.get().clusterId();
    } else if (!saved.get().clusterId().equals(clusterId)
        || !startAlike(cluster.members(), layout.founding().members())
        || !cluster.settings().binding().equals(layout.founding().settings().binding())) {
      throw new SetupException(
          "%s and %s are of different clusters. Audit one at a time."
              .formatted(
                  folder,
                  byNode.isEmpty()
                      ? "the folders found before"
                      : byNode.values().iterator().next()));
    }
    // The folder of a node that was added lists more nodes than the founders.
    if (cluster.size() < layout.founding().size()) {
      layout = new Layout(cluster);
    }
    if (lossesOf(folder, saved.get()).agreed().size() < losses.agreed().size()) {
      behindALoss.add(folder);
      return;
    }
    Path other = byNode.putIfAbsent(saved.get().node(), folder);
    if (other != null && !other.equals(folder)) {
      throw new SetupException(
          "%s and %s are both of node %s. Name the folders to audit with --data."
              .formatted(other, folder, name(saved.get().node())));
    }
    for (SeriesId id : Catalog.list(disk)) {
      (id.kind() == SeriesKind.ARCHIVE ? nodesByPartition : nodesByChunks)
          .computeIfAbsent(id.number(), unused -> new TreeSet<>())
          .add(saved.get().node());
    }
    coldUrls.put(saved.get().node(), cluster.settings().cold().url());
    keepMicros.put(saved.get().node(), saved.get().lastKeepMicros(disk));
  }
}
