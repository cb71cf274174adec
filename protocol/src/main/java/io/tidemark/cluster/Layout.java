package io.tidemark.cluster;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who holds which lane and who owns which keys. It is a pure function of the cluster as it was
 * founded and of the changes accepted since, so nobody has to decide it. It is immutable, and the
 * arrays that it returns are shared and must not be changed.
 *
 * <p>Events travel over a grid. A row is some lanes of one region. A column is a range of
 * partitions, and each row has one relay for it, or one in each hub. An event goes from a holder of
 * its lane to its row's relay, then to the column's owners. Rows grow as nodes join, and the
 * columns follow the number of members. The partitions never change.
 */
public final class Layout {
  /**
   * A new lane is counted this long after its activation, so that feeds have time to take it in
   * without holding up a window.
   */
  public static final long ACTIVATION_DELAY_MICROS = 3 * Micros.SECOND;

  /** The {@link #objection} to a {@link MemberChange.Configure} that would change nothing. */
  public static final String CONFIGURED_ALREADY = "The cluster has these values already.";

  private final Cluster founding;
  private final ChangeHistory history;
  private final LayoutTables tables;
  private final Schema schema;
  private final @Nullable Layout movingFrom;
  private final Cluster cluster;
  private final int[][] nodesByRegion;
  private final int[] members;
  private final int activeCount;
  private final StandIns standIns;
  private final long[] fedAfterMicros;
  private final int[][] rowsOfNode;
  private final int[][] lanesHeld;
  private final int[][] partitionsOwned;
  private final FeedPaths paths;
  private final int[][] feeders;
  private final Columns columns;
  private final Relays relays;

  /** The layout of a new cluster. */
  public Layout(Cluster founding) {
    this(founding, ChangeHistory.EMPTY, LayoutTables.found(founding), Schema.EMPTY, null);
  }

  private Layout(
      Cluster founding,
      ChangeHistory history,
      LayoutTables tables,
      Schema schema,
      @Nullable Layout movingFrom) {
    this.founding = founding;
    this.history = history;
    this.tables = tables;
    this.schema = schema;
    this.movingFrom = movingFrom;
    cluster = tables.cluster();
    nodesByRegion = LayoutTables.activeByRegion(cluster, tables.members());
    members = IntStream.range(0, cluster.size()).filter(this::isMember).toArray();
    activeCount = Placement.count(nodesByRegion);
    standIns = new StandIns(cluster, nodesByRegion);
    paths = new FeedPaths(cluster, nodesByRegion);
    feeders = Arrays.stream(tables.holders()).map(paths::withBestFeederFirst).toArray(int[][]::new);
    fedAfterMicros = paths.fedAfterMicros(placement(), tables.holders());
    columns = Columns.of(tables, nodesByRegion);
    rowsOfNode = invert(tables.rows());
    lanesHeld = invert(tables.holders());
    partitionsOwned = invert(tables.owners());
    relays = placement().hasHubs() ? new HubRelays(this) : new FeederRelays(this, tables.rows());
  }

  /** Statements move nothing, so even thousands of them are quickly gone through at a start. */
  private Layout(Layout before, ChangeHistory history, Schema schema) {
    this.history = history;
    this.schema = schema;
    founding = before.founding;
    tables = before.tables;
    movingFrom = before.movingFrom;
    cluster = before.cluster;
    members = before.members;
    nodesByRegion = before.nodesByRegion;
    activeCount = before.activeCount;
    standIns = before.standIns;
    paths = before.paths;
    feeders = before.feeders;
    fedAfterMicros = before.fedAfterMicros;
    columns = before.columns;
    rowsOfNode = before.rowsOfNode;
    lanesHeld = before.lanesHeld;
    partitionsOwned = before.partitionsOwned;
    relays = before.relays;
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
    return with(proposal);
  }

  /** The same, for a rule that judges a change by what it leads to. */
  Layout with(Proposal proposal) {
    ChangeHistory longer = history.followedBy(List.of(proposal.asAccepted()));
    if (proposal.change() instanceof MemberChange.Settle) {
      return new Layout(founding, longer, tables, schema, null);
    } else if (proposal.change() instanceof MemberChange.Define define) {
      return new Layout(this, longer, schema.after(define, proposal.timeMicros(), settings()));
    }
    LayoutTables next = Rebalancer.apply(tables, proposal);
    boolean beginsMove =
        proposal.change() instanceof MemberChange.Configure && !next.hasSameCopiesAs(tables);
    return new Layout(founding, longer, next, schema, beginsMove ? this : movingFrom);
  }

  /** Whether another node's {@link #history} is the start of this one, or goes on from it. */
  public boolean fits(List<Proposal> other) {
    return ChangeHistory.sharedSize(history, other) == Math.min(other.size(), history.size());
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
    return writeTo(out, new ChangeLists());
  }

  public WireWriter writeTo(WireWriter out, ChangeLists lists) {
    return lists.write(ClusterCodec.write(out, founding, founding.settings().toMap()), history);
  }

  public static Layout read(WireReader in) {
    return read(in, new ChangeLists());
  }

  public static Layout read(WireReader in, ChangeLists lists) {
    return new Layout(ClusterCodec.read(in)).upTo(lists.read(in));
  }

  /** The cluster as it was founded. */
  public Cluster founding() {
    return founding;
  }

  /**
   * The same, with the nodes that have joined up to that one, as they joined. No later change
   * alters it, so the regions that were added for them have only their names.
   */
  public Cluster foundingUpTo(int node) {
    List<Member> members =
        Stream.concat(founding.members().stream(), joiners().map(MemberChange.Joiner::member))
            .limit(Math.max(founding.size(), node + 1))
            .toList();
    int regions = 1 + members.stream().mapToInt(Member::region).max().orElseThrow();
    return new Cluster(
        members,
        founding.regions().withNames(cluster.regions().names().subList(0, regions), 0),
        founding.settings());
  }

  /** The accepted changes, in order. */
  public ChangeHistory history() {
    return history;
  }

  /** How many changes have been accepted. Layouts of one cluster and version are the same. */
  public int version() {
    return history.size();
  }

  /**
   * The layout before the latest {@link MemberChange.Configure}, until the nodes have said that all
   * lanes and partitions have moved. That one may have been moving too.
   */
  public Optional<Layout> movingFrom() {
    return Optional.ofNullable(movingFrom);
  }

  LayoutTables tables() {
    return tables;
  }

  /** Every node that ever was a member, removed ones too, so that numbers never change. */
  public Cluster cluster() {
    return cluster;
  }

  public Settings settings() {
    return cluster.settings();
  }

  /** Whether a change has set {@code keep}, so that the cluster files' value no longer counts. */
  public boolean isKeepConfigured() {
    return history.stream()
        .anyMatch(
            one ->
                one.change() instanceof MemberChange.Configure configure
                    && configure.values().containsKey(Reconfiguration.KEEP));
  }

  /** The added fields and the views. */
  public Schema schema() {
    return schema;
  }

  /** Whether any change but statements has been accepted. */
  public boolean isRearranged() {
    return version() > schema.version();
  }

  public Placement placement() {
    return tables.placement();
  }

  /** The level that {@code survive=auto} would now choose, if growth has made that a higher one. */
  public Optional<Survive> couldSurvive() {
    Survive fitting = Placement.fitting(cluster, nodesByRegion);
    return activeCount > founding().size() && fitting.compareTo(placement().survive()) > 0
        ? Optional.of(fitting)
        : Optional.empty();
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

  /** A client may still hold the number of a node whose joining a restore has taken back. */
  public MemberState state(int node) {
    return node < cluster.size() ? tables.members().get(node).state() : MemberState.REMOVED;
  }

  /** Whether there is such a node, and it has not been removed. */
  public boolean isMember(int node) {
    return node >= 0 && state(node) != MemberState.REMOVED;
  }

  /** The nodes that have not been removed. */
  public int[] members() {
    return members.clone();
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
    return joiners()
        .filter(joiner -> joiner.name().equals(cluster.name(node)))
        .map(MemberChange.Joiner::details)
        .findFirst()
        .orElse(Map.of());
  }

  private Stream<MemberChange.Joiner> joiners() {
    return history.stream()
        .flatMap(
            one ->
                one.change() instanceof MemberChange.Join j ? j.nodes().stream() : Stream.empty());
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
   * left, and then the others. None if the node was removed while it was joining.
   */
  public int[] holders(int lane) {
    return tables.holders()[lane];
  }

  /** The same, with a stand-in for each that is not available, as far as there are nodes left. */
  public int[] holders(int lane, Availability available) {
    return standIns.replace(
        holders(lane),
        available,
        absent -> lane,
        absent -> placement().hasHubs() ? 1 + Arrays.binarySearch(lanesHeld[absent], lane) : 0);
  }

  /** A lane's usual holders. Without hubs, its relays are beside the first. */
  public int[] feeders(int lane) {
    return feeders[lane];
  }

  /** A lane's present holders, in the order in which a relay on that node asks them for entries. */
  public int[] feedersOf(int relay, int lane, int[] holders) {
    int region = cluster.region(relay);
    return placement().hasHubs()
        ? paths.soonestFirst(region, lane, holders)
        : paths.nearestFirst(region, holders);
  }

  /**
   * Whether relays read from that one of a lane's present holders, as far as those have settled.
   */
  public boolean feeds(int lane, List<Integer> holders, int node) {
    if (placement().hasHubs()) {
      // Three holders don't reach every hub, so any of them may be the best for one.
      return holders.size() <= 3 || placement().hubOf(cluster.region(node)) >= 0;
    }
    for (int usual : FeederRelays.followersFirst(this, lane, holders(lane))) {
      if (holders.stream().anyMatch(holder -> cluster.region(holder) == cluster.region(usual))) {
        return cluster.region(node) == cluster.region(usual);
      }
    }
    return holders.get(0) == node;
  }

  /**
   * Which of a lane's holders should lead it: the home, or while that is none of them, the one from
   * which finals come soonest. The home also stands for "any".
   */
  public int preferredLeader(int lane, List<Integer> holders) {
    return holders.contains(lane) ? lane : paths.bestLeader(placement(), holders).orElse(lane);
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
    return standIns.replace(owners(partition), available, absent -> absent, absent -> 0);
  }

  /** The other members that may still compute a partition, since it is moving away from them. */
  public IntStream formerOwners(int partition) {
    return movingFrom == null
        ? IntStream.empty()
        : IntStream.concat(
                IntStream.of(movingFrom.owners(partition)), movingFrom.formerOwners(partition))
            .filter(node -> isMember(node) && !Nodes.contains(owners(partition), node))
            .distinct();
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
    return columns.count();
  }

  public PartitionRange column(int column) {
    return columns.get(column);
  }

  public int columnOfPartition(int partition) {
    return columns.columnOf(partition);
  }

  /** The column of a node's first partition, or any column if it owns none. */
  public int columnOf(int node) {
    int[] owned = partitionsOf(node);
    return owned.length == 0 ? node % columns() : columnOfPartition(owned[0]);
  }

  /** About how many nodes each one has feeds with, from lanes and from relays together. */
  public int gridSpan() {
    return rows() + (placement().hasHubs() ? activeCount / rows() : columns());
  }

  /** The relay and then its stand-ins, when all are well. */
  public int[] relays(int reader, int row, PartitionSet wanted) {
    return relays(reader, row, wanted, node -> true);
  }

  /**
   * The node that a reader should ask for a row's events in some partitions, and then those to turn
   * to. A reader that only follows the frontier wants none.
   */
  public int[] relays(int reader, int row, PartitionSet wanted, Availability available) {
    return relays.of(reader, row, columnFor(reader, wanted), wanted.size() > 0, available);
  }

  /**
   * The partitions that a relay on that node merges for a reader. They include the wanted ones, and
   * are the same for as many readers as can be, since those then share one relay.
   */
  public PartitionSet relayed(int relay, int reader, PartitionSet wanted) {
    int first = columnFor(reader, wanted);
    PartitionSet usual = relays.partitions(relay, first);
    if (wanted.stream().allMatch(usual::contains)) {
      return usual;
    }
    // The reader stands in for another region's owner, or has had its feeds since wider columns.
    return PartitionSet.of(
        new PartitionRange(
            column(first).first(), column(columnOfPartition(wanted.end() - 1)).end()));
  }

  private int columnFor(int reader, PartitionSet wanted) {
    // A relay may not yet have heard that the reader has joined.
    return wanted.size() > 0
        ? columnOfPartition(wanted.first())
        : relays.columnOfBystander(Math.min(reader, cluster.size() - 1));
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
