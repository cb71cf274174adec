package io.tidemark.lane.store;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ClusterCodec;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Whose folder this is. The logs mean nothing in another cluster, under other settings or with
 * another list of nodes.
 *
 * @param cluster the founders and, for a node that was added, all who came before it and itself.
 *     Later changes leave it as it is
 */
public record SavedCluster(String clusterId, Cluster cluster, int node) {
  public static final String PATH = JournalSegment.FOLDER + "/cluster";

  private static final StateFile<SavedCluster> FILE =
      new StateFile<>(PATH, Format.FOLDER, SavedCluster::decode, SavedCluster::encode);

  /** What a start had no room to write. A running node must not replace {@link #FILE}. */
  private static final StateFile<SavedCluster> PENDING =
      new StateFile<>(PATH + "-pending", Format.FOLDER, SavedCluster::decode, SavedCluster::encode);

  static SavedCluster of(Host host) {
    return new SavedCluster(host.clusterId(), host.layout().foundingUpTo(host.self()), host.self());
  }

  /**
   * Empty if the file is missing or damaged. Whoever opens a data folder calls this first.
   *
   * @throws UnusableFolderException if the folder has another format
   */
  public static Optional<SavedCluster> read(Disk disk) throws IOException {
    FolderFormat.require(disk, FILE.formatVersion(disk));
    return FILE.read(disk);
  }

  /** Whether the last release that started on the folder wrote that format. */
  public static boolean hasFormat(Disk disk, int version) throws IOException {
    return FILE.formatVersion(disk).equals(Optional.of(version));
  }

  /**
   * As {@link #read}, for a node that means to write to the folder.
   *
   * @throws UnusableFolderException also if neither this file nor any of the logs can be read
   */
  public static Optional<SavedCluster> readBeforeStart(Disk disk) throws IOException {
    Optional<SavedCluster> saved = read(disk);
    if (saved.isEmpty()) {
      FolderFormat.requireReadableLogs(disk);
    }
    return saved;
  }

  /**
   * For one who means to write to a folder in which this file may be unreadable. It reads no file.
   *
   * @throws UnusableFolderException unless the names in the folder show that it has this format
   */
  public static void requireFormatByNames(Disk disk) throws IOException {
    FolderFormat.require(disk, Optional.empty());
  }

  /** The setting {@code keep} with which the node last started, given what {@link #read} found. */
  public long lastKeepMicros(Disk disk) throws IOException {
    return PENDING.read(disk).orElse(this).cluster().settings().keepMicros();
  }

  /** Makes the folder this node's, unless it is another's. */
  void claim(Host host) throws IOException {
    Disk disk = host.disk();
    Optional<SavedCluster> saved = readBeforeStart(disk);
    saved.ifPresent(this::requireSameAs);
    boolean hasThisFormat = hasFormat(disk, Format.FOLDER.version());
    try {
      FolderFormat.mark(disk);
      if (!hasThisFormat || !saved.equals(Optional.of(this))) {
        FILE.write(disk, this);
      }
      if (disk.exists(PENDING.path())) {
        disk.delete(PENDING.path());
      }
    } catch (DiskUnavailableException e) {
      // An older release must be shut out before this one writes anything.
      if (saved.isEmpty() || !hasThisFormat) {
        throw e;
      }
      // Only settings that may change have changed, such as keep, which a full disk is waiting for.
      host.loop().execute(() -> new StateSaver<>(host, PENDING).save(this));
    }
  }

  private void requireSameAs(SavedCluster saved) {
    Map<String, String> theirs = saved.facts();
    facts()
        .forEach(
            (name, value) -> {
              if (!value.equals(theirs.get(name))) {
                throw new UnusableFolderException(
                    "%s is %s, but the data folder was written with %s. Change it back, or use an empty folder.%s"
                        .formatted(name, value, theirs.get(name), Settings.adviceOn(name)));
              }
            });
  }

  private Map<String, String> facts() {
    Map<String, String> facts = new LinkedHashMap<>();
    facts.put("The cluster's id", clusterId);
    facts.put("The node's name", cluster.name(node));
    facts.putAll(factsOf(cluster));
    return facts;
  }

  /** All of a cluster that its history depends on, by names for an operator. */
  public static Map<String, String> factsOf(Cluster cluster) {
    Map<String, String> facts = new LinkedHashMap<>();
    cluster.settings().binding().forEach((name, value) -> facts.put("The setting " + name, value));
    facts.put("The number of nodes", String.valueOf(cluster.size()));
    for (int i = 0; i < cluster.size(); i++) {
      Member member = cluster.members().get(i);
      String region = cluster.regions().names().get(member.region());
      String zone = member.hasZone() ? ", zone " + member.zone() : "";
      facts.put("Member " + (i + 1), member.name() + " in " + region + zone);
    }
    facts.put("The list of regions", cluster.regions().names().toString());
    facts.put("round_trip_ms", cluster.regions().roundTripMs().toString());
    return facts;
  }

  private void encode(WireWriter out) {
    out.string(clusterId);
    Map<String, String> settings = cluster.settings().toMap();
    out.varint(settings.size());
    settings.forEach((name, value) -> out.string(name).string(value));
    out.varint(cluster.regions().names().size());
    cluster.regions().names().forEach(out::string);
    cluster.regions().roundTripMs().forEach(row -> row.forEach(out::int32));
    out.varint(cluster.size());
    cluster.members().forEach(member -> ClusterCodec.writeMember(out, member));
    out.varint(node);
  }

  private static SavedCluster decode(WireReader in, int version) {
    String clusterId = in.string();
    Map<String, String> settings = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      settings.put(in.string(), in.string());
    }
    List<String> regions = several(in.count(), in::string);
    List<List<Integer>> roundTrips =
        several(regions.size(), () -> several(regions.size(), in::int32));
    List<Member> members = several(in.count(), () -> ClusterCodec.readMember(in, version > 8));
    return new SavedCluster(
        clusterId,
        new Cluster(members, new Regions(regions, roundTrips), Settings.of(settings)),
        in.below(members.size()));
  }

  private static <T> List<T> several(int count, Supplier<T> next) {
    List<T> items = new ArrayList<>();
    while (items.size() < count) {
      items.add(next.get());
    }
    return items;
  }
}
