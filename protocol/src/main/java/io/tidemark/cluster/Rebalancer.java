package io.tidemark.cluster;

import static io.tidemark.cluster.Nodes.contains;
import static io.tidemark.cluster.Nodes.replaced;
import static io.tidemark.cluster.Nodes.with;

import io.tidemark.cluster.LayoutTables.MemberRecord;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the tables after one change, and moves as few copies as it can. Every node runs it on
 * the same changes, so what it decides is part of the disk and wire formats.
 */
final class Rebalancer {

  /** What moving one copy of a partition to a node of some region would do for that partition. */
  private enum Effect {
    GAINS_A_REGION,
    HARMLESS,
    HARMFUL
  }

  private final LayoutTables before;
  private final List<MemberRecord> members;
  private final List<int[]> holders;
  private final List<int[]> rows;
  private final int[][] owners;
  private Cluster cluster;
  private Placement placement;
  private int[][] nodesByRegion;
  private int[] active;
  private int[] activeRegions;
  private FeedPaths paths;
  private int[] lanesHeld;
  private int[] partitionsOwned;

  /** By node and column, how many of the column's partitions the node owns. */
  private int[][] ownedInColumn;

  private final int[] columns;

  /** By partition, then by region and place. Each move looks at every copy, so these are kept. */
  private @Nullable Effect[][] effects;

  private Rebalancer(LayoutTables before) {
    this.before = before;
    cluster = before.cluster();
    placement = before.placement();
    members = new ArrayList<>(before.members());
    holders = new ArrayList<>(Arrays.asList(before.holders()));
    rows = new ArrayList<>(Arrays.asList(before.rows()));
    owners = before.owners().clone();
    columns = IntStream.range(0, owners.length).map(before.foundingColumns()::columnOf).toArray();
    count();
  }

  /** The change must be one that {@link ChangeRules} has no objection to. */
  static LayoutTables apply(LayoutTables before, Proposal proposal) {
    Rebalancer next = new Rebalancer(before);
    MemberChange change = proposal.change();
    if (change instanceof MemberChange.Join join) {
      next.join(join);
    } else if (change instanceof MemberChange.Activate activate) {
      next.activate(activate.nodes(), proposal.timeMicros() + Layout.ACTIVATION_DELAY_MICROS);
    } else if (change instanceof MemberChange.Leave leave) {
      next.leave(leave.nodes());
    } else if (change instanceof MemberChange.Configure configure) {
      next.configure(Reconfiguration.of(before, configure.values()));
    } else {
      ((MemberChange.Retire) change).lanes().forEach(next::retire);
    }
    return next.tables();
  }

  /** For a new cluster. {@link OwnerGroups} gives each node one group, whatever that survives. */
  static LayoutTables withOwnersApart(LayoutTables founded) {
    Rebalancer next = new Rebalancer(founded);
    next.separateRegions();
    return next.tables();
  }

  private LayoutTables tables() {
    return new LayoutTables(
        cluster,
        placement,
        List.copyOf(members),
        holders.toArray(int[][]::new),
        owners,
        rows.toArray(int[][]::new),
        before.foundingColumns());
  }

  private void join(MemberChange.Join join) {
    List<Member> all = new ArrayList<>(cluster.members());
    for (MemberChange.Joiner joiner : join.nodes()) {
      all.add(joiner.member());
      members.add(new MemberRecord(MemberState.JOINING, Micros.NEVER, Micros.NEVER));
    }
    cluster = new Cluster(List.copyOf(all), cluster.regions(), cluster.settings());
    count();
    int[] present = IntStream.of(active).filter(node -> !join.away().contains(node)).toArray();
    int[] candidates = present.length + 1 >= holdersPerLane() ? present : active;
    int first = holders.size();
    for (int lane = first; lane < cluster.size(); lane++) {
      holders.add(new int[] {lane});
      lanesHeld[lane]++;
      if (holdsInNearestRegions()) {
        fillHolders(lane, candidates);
      }
    }
    if (!holdsInNearestRegions()) {
      planHolders(first, true, LayoutTables.byRegion(cluster, IntStream.of(candidates)));
    }
  }

  private void activate(List<Integer> nodes, long countedFromMicros) {
    nodes.forEach(
        n -> members.set(n, new MemberRecord(MemberState.ACTIVE, countedFromMicros, Micros.NEVER)));
    count();
    nodes.forEach(this::addToRow);
    place(placement.after(cluster, nodesByRegion), nodes);
  }

  private void configure(Reconfiguration asked) {
    cluster = asked.cluster();
    if (asked.movesNothingIn(before)) {
      return;
    }
    count();
    boolean leavesHubs = placement.hasHubs() && !asked.placement().hasHubs();
    place(asked.placement(), leavesHubs ? IntStream.of(active).boxed().toList() : List.of());
    if (!placement.hasHubs()) {
      separateZones();
    }
  }

  /** Gives up each owner that shares a zone with another, if its region has a better place. */
  private void separateZones() {
    for (int partition = 0; partition < owners.length; partition++) {
      for (int place = 0; place < owners[partition].length; place++) {
        int node = owners[partition][place];
        int[] others = replaced(owners[partition], place, -1);
        Optional<Integer> better =
            IntStream.of(nodesByRegion[cluster.region(node)])
                .filter(other -> !contains(others, other))
                .filter(other -> cluster.inZoneOf(other, others) < cluster.inZoneOf(node, others))
                .boxed()
                .min(Comparator.comparingInt(other -> partitionsOwned[other]));
        if (better.isPresent()) {
          setOwners(partition, replaced(others, place, better.get()));
        }
      }
    }
  }

  /**
   * Brings all copies into line with a placement.
   *
   * @param newcomers the nodes that should take over a share of the others' work
   */
  private void place(Placement next, List<Integer> newcomers) {
    placement = next;
    if (holdsInNearestRegions()) {
      repairHolders();
      newcomers.forEach(this::takeLanes);
    } else {
      planHolders(0, true, nodesByRegion);
      planHolders(0, false, nodesByRegion);
    }
    if (placement.hasHubs()) {
      int[][] planned = HubOwners.plan(cluster, placement, nodesByRegion, owners);
      Arrays.setAll(owners, partition -> planned[partition]);
      return;
    }
    repairOwners();
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int node : newcomers) {
        moved |= takePartition(node);
      }
    }
    separateRegions();
  }

  /** Gives each partition an owner in one more region than may fail, as far as there are any. */
  private void separateRegions() {
    if (placement.hasHubs() || LayoutTables.keepsEarlierRules(cluster)) {
      return;
    }
    int needed = Math.min(activeRegions.length, placement.survive().regions() + 1);
    for (int partition = 0; partition < owners.length; partition++) {
      for (int place = owners[partition].length - 1; place >= 0; place--) {
        int[] old = owners[partition];
        if (regionsOf(old) < needed && sharingRegion(old, old[place]) > 1) {
          int best =
              IntStream.of(active)
                  .filter(node -> sharingRegion(old, node) == 0)
                  .boxed()
                  .min(Comparator.comparingInt(node -> partitionsOwned[node]))
                  .orElseThrow();
          setOwners(partition, replaced(old, place, best));
        }
      }
    }
  }

  /** Plans all open lanes, or all closed ones, and takes the result for those from a number on. */
  private void planHolders(int first, boolean open, int[][] candidates) {
    int[] lanes =
        IntStream.range(0, holders.size())
            .filter(lane -> holders.get(lane).length > 0 && isOpen(lane) == open)
            .toArray();
    int[][] planned =
        HolderPlanner.plan(cluster, placement, candidates, lanes, open, before.holders());
    IntStream.of(lanes)
        .filter(lane -> lane >= first)
        .forEach(lane -> holders.set(lane, planned[lane]));
  }

  private boolean holdsInNearestRegions() {
    return LayoutTables.holdsInNearestRegions(cluster, placement);
  }

  private int holdersPerLane() {
    return LayoutTables.holdersPerLane(cluster, placement);
  }

  private boolean isOpen(int lane) {
    return isActive(lane) || members.get(lane).state() == MemberState.JOINING;
  }

  private void leave(List<Integer> nodes) {
    for (int node : nodes) {
      MemberRecord tenure = members.get(node);
      if (tenure.state() == MemberState.JOINING) {
        members.set(node, new MemberRecord(MemberState.REMOVED, Micros.NEVER, Micros.BEGINNING));
        holders.set(node, new int[0]);
      } else {
        members.set(
            node, new MemberRecord(MemberState.LEAVING, tenure.countedFromMicros(), Micros.NEVER));
      }
    }
    count();
    place(placement.after(cluster, nodesByRegion), List.of());
  }

  private void retire(MemberChange.ClosedLane closed) {
    long countedFrom = members.get(closed.lane()).countedFromMicros();
    members.set(
        closed.lane(), new MemberRecord(MemberState.REMOVED, countedFrom, closed.reachMicros()));
  }

  private void count() {
    active = IntStream.range(0, cluster.size()).filter(this::isActive).toArray();
    activeRegions = IntStream.of(active).map(cluster::region).distinct().toArray();
    nodesByRegion = LayoutTables.activeByRegion(cluster, members);
    paths = new FeedPaths(cluster, nodesByRegion);
    lanesHeld = new int[cluster.size()];
    holders.forEach(nodes -> IntStream.of(nodes).forEach(node -> lanesHeld[node]++));
    partitionsOwned = new int[cluster.size()];
    ownedInColumn = new int[cluster.size()][before.foundingColumns().count()];
    effects = new Effect[owners.length][cluster.regions().names().size() * cluster.replicas()];
    for (int partition = 0; partition < owners.length; partition++) {
      countOwners(partition, 1);
    }
  }

  private void countOwners(int partition, int sign) {
    for (int node : owners[partition]) {
      partitionsOwned[node] += sign;
      ownedInColumn[node][columns[partition]] += sign;
    }
  }

  private void setOwners(int partition, int[] nodes) {
    countOwners(partition, -1);
    owners[partition] = nodes;
    countOwners(partition, 1);
    Arrays.fill(effects[partition], null);
  }

  /** Into the shortest row of its region, or a new one if that is long already. */
  private void addToRow(int lane) {
    Optional<Integer> shortest =
        IntStream.range(0, rows.size())
            .boxed()
            .filter(row -> cluster.region(rows.get(row)[0]) == cluster.region(lane))
            .min(Comparator.comparingLong(this::openLanesIn))
            .filter(row -> openLanesIn(row) < 2 * Math.sqrt(active.length));
    if (shortest.isPresent()) {
      rows.set(shortest.get(), with(rows.get(shortest.get()), lane));
    } else {
      rows.add(new int[] {lane});
    }
  }

  private long openLanesIn(int row) {
    return IntStream.of(rows.get(row)).filter(this::isActive).count();
  }

  /**
   * Gives each lane its number of holders in the nearest regions, and keeps those that already fit.
   */
  private void repairHolders() {
    for (int lane = 0; lane < holders.size(); lane++) {
      int[] old = holders.get(lane);
      boolean homeStays = isOpen(lane);
      if (old.length > 0) {
        IntStream.of(old).forEach(node -> lanesHeld[node]--);
        holders.set(lane, homeStays ? new int[] {lane} : new int[0]);
        lanesHeld[lane] += homeStays ? 1 : 0;
        fillHolders(lane, active);
      }
    }
  }

  private void fillHolders(int lane, int[] candidates) {
    int[] old = lane < before.holders().length ? before.holders()[lane] : new int[0];
    int home = cluster.region(lane);
    while (holders.get(lane).length < holdersPerLane()) {
      int[] chosen = holders.get(lane);
      int best = bestHolder(home, chosen, old, candidates);
      holders.set(lane, with(chosen, best));
      lanesHeld[best]++;
    }
    if (holders.get(lane)[0] == lane) {
      holders.set(lane, paths.withFeederSecond(holders.get(lane)));
    }
  }

  /**
   * The candidate in the region with the fewest of the chosen, then the nearest, then one that held
   * the lane before, then the one with the fewest lanes. Every node runs this on its loop for every
   * lane and candidate, so regions are ranked only once.
   */
  private int bestHolder(int home, int[] chosen, int[] old, int[] candidates) {
    int[] regionRanks = rankRegions(home, chosen);
    int best = -1;
    long bestCost = Long.MAX_VALUE;
    for (int node : candidates) {
      long rank = 2L * regionRanks[cluster.region(node)] + (contains(old, node) ? 0 : 1);
      long cost = rank << Integer.SIZE | lanesHeld[node];
      if (cost < bestCost && !contains(chosen, node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }

  /** For each region, how many are a better place for one more holder. */
  private int[] rankRegions(int home, int[] chosen) {
    int[] sharing = new int[cluster.regions().names().size()];
    for (int node : chosen) {
      sharing[cluster.region(node)]++;
    }
    int[] ranks = new int[sharing.length];
    for (int region = 0; region < ranks.length; region++) {
      for (int other = 0; other < ranks.length; other++) {
        boolean nearer = distanceMicros(home, other) < distanceMicros(home, region);
        if (sharing[other] < sharing[region] || (sharing[other] == sharing[region] && nearer)) {
          ranks[region]++;
        }
      }
    }
    return ranks;
  }

  /** A new node relieves the busiest holders of its region, of the lanes with least history. */
  private void takeLanes(int node) {
    for (int lane = holders.size() - 1; lane >= 0; lane--) {
      int[] nodes = holders.get(lane);
      for (int place = 0; place < nodes.length && !contains(holders.get(lane), node); place++) {
        int donor = nodes[place];
        if (donor != lane
            && cluster.region(donor) == cluster.region(node)
            && lanesHeld[donor] > lanesHeld[node] + 1) {
          holders.set(lane, replaced(nodes, place, node));
          lanesHeld[donor]--;
          lanesHeld[node]++;
        }
      }
    }
  }

  /** Gives each partition its number of owners, and keeps those that are still active. */
  private void repairOwners() {
    for (int partition = 0; partition < owners.length; partition++) {
      setOwners(partition, IntStream.of(owners[partition]).filter(this::isActive).toArray());
      while (owners[partition].length < cluster.replicas()) {
        int[] chosen = owners[partition];
        int column = columns[partition];
        int best =
            IntStream.of(active)
                .boxed()
                .filter(node -> !contains(chosen, node))
                .min(
                    Comparator.<Integer>comparingLong(node -> sharingRegion(chosen, node))
                        .thenComparingInt(node -> cluster.inZoneOf(node, chosen))
                        .thenComparingInt(node -> partitionsOwned[node])
                        .thenComparingLong(node -> farthestReader(with(chosen, node)))
                        .thenComparing(node -> !isFedBy(node, column)))
                .orElseThrow();
        setOwners(partition, with(chosen, best));
      }
    }
  }

  /**
   * Moves one copy to a new node from an owner with more, if one can be spared: the first from the
   * busiest owner, then from the node's own region, then in a column that already feeds the node.
   */
  private boolean takePartition(int node) {
    int region = cluster.region(node);
    int bestPartition = -1;
    int bestPlace = -1;
    int bestMerit = -1;
    for (int partition = 0; partition < owners.length; partition++) {
      for (int place = 0; place < owners[partition].length; place++) {
        int donor = owners[partition][place];
        int merit =
            4 * partitionsOwned[donor]
                + (cluster.region(donor) == region ? 2 : 0)
                + (isFedBy(node, columns[partition]) ? 1 : 0);
        if (merit > bestMerit && isWorthMoving(partition, place, node)) {
          bestPartition = partition;
          bestPlace = place;
          bestMerit = merit;
        }
      }
    }
    if (bestPartition >= 0) {
      setOwners(bestPartition, replaced(owners[bestPartition], bestPlace, node));
    }
    return bestPartition >= 0;
  }

  /**
   * A move must bring a partition into one more region, or else even out the load without costing
   * it a region or leaving a reader much further from it.
   */
  private boolean isWorthMoving(int partition, int place, int node) {
    int[] old = owners[partition];
    int[] others = cluster.members().get(node).hasZone() ? replaced(old, place, -1) : new int[0];
    if (contains(old, node)
        || cluster.inZoneOf(node, others) > cluster.inZoneOf(old[place], others)) {
      return false;
    }
    int at = cluster.region(node) * cluster.replicas() + place;
    if (effects[partition][at] == null) {
      effects[partition][at] = effect(old, replaced(old, place, node));
    }
    return effects[partition][at] == Effect.GAINS_A_REGION
        || (effects[partition][at] == Effect.HARMLESS
            && partitionsOwned[old[place]] > partitionsOwned[node] + 1);
  }

  private Effect effect(int[] old, int[] next) {
    long gained = regionsOf(next) - regionsOf(old);
    if (gained > 0) {
      return Effect.GAINS_A_REGION;
    }
    return gained == 0 && farthestReader(next) <= farthestReader(old) * 5 / 4
        ? Effect.HARMLESS
        : Effect.HARMFUL;
  }

  /** Whether the node already has the feeds of a column, so that one more partition adds none. */
  private boolean isFedBy(int node, int column) {
    return ownedInColumn[node][column] > 0;
  }

  /** The longest round trip from any active node to the nearest of these. */
  private long farthestReader(int[] nodes) {
    return IntStream.of(activeRegions)
        .mapToLong(
            reader ->
                IntStream.of(nodes)
                    .mapToLong(node -> distanceMicros(reader, cluster.region(node)))
                    .min()
                    .orElseThrow())
        .max()
        .orElseThrow();
  }

  private long distanceMicros(int region, int other) {
    return region == other ? 0 : cluster.regions().roundTripMicros(region, other);
  }

  private long sharingRegion(int[] nodes, int node) {
    return IntStream.of(nodes).filter(n -> cluster.region(n) == cluster.region(node)).count();
  }

  private long regionsOf(int[] nodes) {
    BitSet regions = new BitSet();
    for (int node : nodes) {
      regions.set(cluster.region(node));
    }
    return regions.cardinality();
  }

  private boolean isActive(int node) {
    return members.get(node).state() == MemberState.ACTIVE;
  }
}
