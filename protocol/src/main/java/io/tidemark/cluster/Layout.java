package io.tidemark.cluster;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Who holds which lane and who owns which keys. It is a pure function of the cluster as it was
 * founded and of the changes accepted since, so nobody has to decide it. It is immutable, and the
 * arrays that it returns are shared and must not be changed.
 *
 * <p>Events travel over a grid. A row is some lanes of one region. A column is a range of
 * partitions, and each row has one relay for it. An event goes from a holder of its lane to its
 * row's relay, then to the column's owners. The partitions and columns never change; rows grow as
 * nodes join.
 */
public final class Layout {
  /**
   * A new lane is counted this long after its activation, so that feeds have time to take it in
   * without holding up a window.
   */
  public static final long ACTIVATION_DELAY_MICROS = 3 * Micros.SECOND;

  private final Cluster founding;
  private final List<Proposal> history;
  private final LayoutTables tables;
  private final Cluster cluster;
  private final int[][] nodesByRegion;
  private final StandIns standIns;
  private final long[] fedAfterMicros;
  private final int[][] rowsOfNode;
  private final int[][] lanesHeld;
  private final int[][] partitionsOwned;
  private final RelayPlacement relayPlacement;

  /** The layout of a new cluster. */
  public Layout(Cluster founding) {
    this(founding, List.of(), LayoutTables.found(founding));
  }

  private Layout(Cluster founding, List<Proposal> history, LayoutTables tables) {
    this.founding = founding;
    this.history = history;
    this.tables = tables;
    cluster = tables.cluster();
    nodesByRegion = LayoutTables.activeByRegion(cluster, tables.members());
    standIns = new StandIns(cluster, nodesByRegion);
    fedAfterMicros = new FeedPaths(cluster, nodesByRegion).fedAfterMicros(tables.holders());
    rowsOfNode = invert(tables.rows());
    lanesHeld = invert(tables.holders());
    partitionsOwned = invert(tables.owners());
    relayPlacement = new RelayPlacement(this, tables.rows());
  }

  /** Why this layout would reject the change, in words for an operator. */
  public Optional<String> objection(MemberChange change) {
    return ChangeRules.objection(this, change);
  }

  /**
   * The layout with one more change.
   *
   * @throws IllegalArgumentException if there is an {@link #objection}
   */
  public Layout after(Proposal proposal) {
    Optional<String> objection = objection(proposal.change());
    if (objection.isPresent()) {
      throw new IllegalArgumentException(objection.get());
    }
    List<Proposal> longer = new ArrayList<>(history);
    longer.add(proposal);
    return new Layout(founding, List.copyOf(longer), Rebalancer.apply(tables, proposal));
  }

  /** Whether another node's {@link #history} is the start of this one, or goes on from it. */
  public boolean fits(List<Proposal> other) {
    int shared = Math.min(other.size(), history.size());
    return other.subList(0, shared).equals(history.subList(0, shared));
  }

  /**
   * This layout, brought up to another node's {@link #history} if that is longer.
   *
   * @throws MalformedException if the two are not histories of one cluster
   */
  public Layout upTo(List<Proposal> other) {
    int shared = Math.min(other.size(), history.size());
    if (!fits(other)) {
      throw new MalformedException("The changes to the members differ from those known here.");
    }
    Layout layout = this;
    try {
      for (Proposal proposal : other.subList(shared, other.size())) {
        layout = layout.after(proposal);
      }
    } catch (IllegalArgumentException e) {
      throw new MalformedException("A change to the members is impossible: " + e.getMessage());
    }
    return layout;
  }

  public WireWriter writeTo(WireWriter out) {
    return ClusterCodec.write(out, founding, founding.settings().toMap())
        .list(history, (to, proposal) -> proposal.writeTo(to));
  }

  public static Layout read(WireReader in) {
    return read(in, true);
  }

  /** Files of format 8 have no zones. */
  public static Layout read(WireReader in, boolean hasZones) {
    return new Layout(ClusterCodec.read(in, hasZones)).upTo(in.list(Proposal::read));
  }

  /** The cluster as it was founded. */
  public Cluster founding() {
    return founding;
  }

  /** The accepted changes, in order. */
  public List<Proposal> history() {
    return history;
  }

  /** How many changes have been accepted. Layouts of one cluster and version are the same. */
  public int version() {
    return history.size();
  }

  /** Every node that ever was a member, removed ones too, so that numbers never change. */
  public Cluster cluster() {
    return cluster;
  }

  public Settings settings() {
    return cluster.settings();
  }

  public Placement placement() {
    return tables.placement();
  }

  /** How many nodes hold each lane. For partitions, see {@link Cluster#replicas}. */
  public int holdersPerLane() {
    return LayoutTables.holdersPerLane(cluster, placement());
  }

  /** The names of the regions that compute keys when all are well. */
  public List<String> ownerRegions() {
    return Arrays.stream(tables.owners())
        .flatMapToInt(IntStream::of)
        .map(cluster::region)
        .distinct()
        .sorted()
        .mapToObj(cluster.regions().names()::get)
        .toList();
  }

  public MemberState state(int node) {
    return tables.members().get(node).state();
  }

  /** Whether there is such a node, and it has not been removed. */
  public boolean isMember(int node) {
    return node >= 0 && node < cluster.size() && state(node) != MemberState.REMOVED;
  }

  /** The nodes that have not been removed. */
  public int[] members() {
    return IntStream.range(0, cluster.size()).filter(this::isMember).toArray();
  }

  public int[] nodes(MemberState state) {
    return IntStream.range(0, cluster.size()).filter(node -> state(node) == state).toArray();
  }

  /** A region's active nodes. */
  public int[] nodesIn(int region) {
    return nodesByRegion[region];
  }

  /** What a node's {@link MemberChange.Joiner} said of it. Empty for a founder. */
  public Map<String, String> details(int node) {
    return history.stream()
        .flatMap(
            one -> (one.change() instanceof MemberChange.Join j ? j.nodes() : noJoiners()).stream())
        .filter(joiner -> joiner.name().equals(cluster.name(node)))
        .map(MemberChange.Joiner::details)
        .findFirst()
        .orElse(Map.of());
  }

  private static List<MemberChange.Joiner> noJoiners() {
    return List.of();
  }

  /**
   * The lane saves nothing before this time, and from it on finals wait for the lane. It is {@code
   * BEGINNING} for a founder's, and {@code NEVER} until a node is activated.
   */
  public long countedFrom(int lane) {
    return tables.members().get(lane).countedFromMicros();
  }

  /**
   * A lane has its home node's number. Its holders when all are well: the home, unless that has
   * left, and then the others, with the one that feeds the relays first. None if the node was
   * removed while it was joining.
   */
  public int[] holders(int lane) {
    return tables.holders()[lane];
  }

  /** The same, with a stand-in for each that is not available, as far as there are nodes left. */
  public int[] holders(int lane, Availability available) {
    return standIns.replace(holders(lane), available, absent -> lane);
  }

  /** A lane's usual holders, in the order in which they are asked for its entries. */
  public int[] feeders(int lane) {
    return orderFeeders(holders(lane));
  }

  /**
   * Of up to three holders, the first follower is asked first. It knows that an entry is saved
   * after half a round trip, and the leader only after a whole one.
   */
  public static int[] orderFeeders(int[] holders) {
    int[] order = holders.clone();
    if (holders.length / 2 == 1) {
      order[0] = holders[1];
      order[1] = holders[0];
    }
    return order;
  }

  /**
   * Which of a lane's holders should lead it: the home, or while that is none of them, the one from
   * which the first {@linkplain #orderFeeders feeder} learns soonest that an entry is saved. Of
   * three holders, that feeder needs a round trip as the leader, but only half of one as a
   * follower.
   */
  public int preferredLeader(int lane, List<Integer> holders) {
    if (holders.contains(lane) || holders.size() != 3) {
      return lane;
    }
    int feeder = cluster.region(holders.get(1));
    long first = cluster.regions().roundTripMicros(feeder, cluster.region(holders.get(0)));
    long last = cluster.regions().roundTripMicros(feeder, cluster.region(holders.get(2)));
    return holders.get(first <= last ? 0 : 2);
  }

  /** Which of a lane's present holders its relays read from, as far as those have settled. */
  public int feeder(int lane, List<Integer> holders) {
    return IntStream.of(RelayPlacement.followersFirst(holders(lane)))
        .boxed()
        .flatMap(
            usual -> holders.stream().filter(node -> cluster.region(node) == cluster.region(usual)))
        .findFirst()
        .orElse(holders.get(0));
  }

  /** No event of the lane is later than this. It is {@code NEVER} until its node is removed. */
  public long reachMicros(int lane) {
    return tables.members().get(lane).reachMicros();
  }

  /** The lanes that a node holds when all are well. */
  public int[] lanesHeldBy(int node) {
    return lanesHeld[node];
  }

  public int partitions() {
    return tables.owners().length;
  }

  public int partitionOf(String key) {
    return KeyHash.partition(KeyHash.hash(key), partitions());
  }

  /** The nodes that compute a partition when all are well. */
  public int[] owners(int partition) {
    return tables.owners()[partition];
  }

  /** The same, with a stand-in for each that is not available, as far as there are nodes left. */
  public int[] owners(int partition, Availability available) {
    return standIns.replace(owners(partition), available, absent -> absent);
  }

  /** How long after a window's end a node hears from the farthest lane, by distance alone. */
  public long fedAfterMicros(int node) {
    return fedAfterMicros[cluster.region(node)];
  }

  /** The partitions that a node computes when all are well, in order. There may be none. */
  public int[] partitionsOf(int node) {
    return partitionsOwned[node];
  }

  public int rows() {
    return tables.rows().length;
  }

  /** A row's lanes, without those of removed nodes. There may be none. */
  public int[] row(int row) {
    return IntStream.of(tables.rows()[row]).filter(this::isMember).toArray();
  }

  /** Those of a row's lanes that may hold something at or after a time. */
  public int[] row(int row, long fromMicros) {
    return IntStream.of(tables.rows()[row])
        .filter(lane -> tables.members().get(lane).reachMicros() >= fromMicros)
        .toArray();
  }

  /** The row of a node's lane, or -1 while that is not counted. */
  public int rowOf(int node) {
    return rowsOfNode[node].length == 0 ? -1 : rowsOfNode[node][0];
  }

  public int columns() {
    return tables.columnStarts().length - 1;
  }

  public PartitionRange column(int column) {
    return new PartitionRange(tables.columnStarts()[column], tables.columnStarts()[column + 1]);
  }

  public int columnOfPartition(int partition) {
    return tables.columnOfPartition(partition);
  }

  /** The column of a node's first partition, or any column if it owns none. */
  public int columnOf(int node) {
    int[] owned = partitionsOf(node);
    return owned.length == 0 ? node % columns() : columnOfPartition(owned[0]);
  }

  /** The relay and then its stand-ins, when all are well. */
  public int[] relays(int row, int column) {
    return relays(row, column, node -> true);
  }

  /** The node that should be the relay, and then those to turn to: see {@link RelayPlacement}. */
  public int[] relays(int row, int column, Availability available) {
    return relayPlacement.relays(row, column, available);
  }

  /** For each node, the numbers of the sets that have it. */
  private int[][] invert(int[][] sets) {
    IntStream.Builder[] found = new IntStream.Builder[cluster.size()];
    Arrays.setAll(found, node -> IntStream.builder());
    for (int set = 0; set < sets.length; set++) {
      for (int node : sets[set]) {
        found[node].add(set);
      }
    }
    return Arrays.stream(found).map(numbers -> numbers.build().toArray()).toArray(int[][]::new);
  }
}
