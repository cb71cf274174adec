package io.tidemark.lane.fenced;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.history.Ranges;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes hold a lane. While they change it is a joint configuration, and a quorum is a
 * majority of the old holders together with a majority of the next. A node keeps the newest that it
 * has heard of, by generation, then term, then version.
 *
 * @param generation how many accepted losses have ended the lane, and given it new holders
 * @param term of the last leader that adopted or made this configuration
 * @param holders in order of preference for leading
 * @param next the holders after the change that is under way, or none
 * @param sinceMicros as {@link LaneEnding#sinceMicros}, or {@code BEGINNING} in the first
 *     generation
 */
public record LaneConfiguration(
    int generation,
    long term,
    long version,
    List<Integer> holders,
    List<Integer> next,
    long sinceMicros,
    LaneDoubt doubt) {

  /** What a node knows of a lane that it has never heard of. */
  public static final LaneConfiguration NONE =
      new LaneConfiguration(0, 0, 0, List.of(), List.of(), Micros.BEGINNING, LaneDoubt.NONE);

  private static final int FIRST_GENERATION = 0;
  private static final int LATER_GENERATION_OF_FORMAT_8 = 1;
  private static final int LATER_GENERATION = 2;

  private static final Comparator<LaneConfiguration> AGE =
      Comparator.comparingInt(LaneConfiguration::generation)
          .thenComparingLong(LaneConfiguration::term)
          .thenComparingLong(LaneConfiguration::version);

  static LaneConfiguration founding(List<Integer> holders) {
    return new LaneConfiguration(0, 0, 1, holders, List.of(), Micros.BEGINNING, LaneDoubt.NONE);
  }

  /** It outranks the foundings under earlier layouts, but none that has had a leader. */
  static LaneConfiguration foundingAgain(List<Integer> holders, long layoutVersion) {
    return new LaneConfiguration(
        0, 0, 1 + layoutVersion, holders, List.of(), Micros.BEGINNING, LaneDoubt.NONE);
  }

  static LaneConfiguration read(WireReader in) {
    int generation = in.natural();
    LaneConfiguration read =
        new LaneConfiguration(
            generation,
            Terms.read(in),
            LogPosition.natural(in),
            in.list(WireReader::natural),
            in.list(WireReader::natural),
            readSince(in),
            LaneDoubt.read(in));
    if (read.holders.isEmpty() && !read.equals(NONE)) {
      throw new MalformedException("A lane's configuration has no holders.");
    }
    return read;
  }

  private static long readSince(WireReader in) {
    int form = in.below(LATER_GENERATION + 1);
    if (form != LATER_GENERATION_OF_FORMAT_8) {
      return form == FIRST_GENERATION ? Micros.BEGINNING : Micros.read(in);
    }
    // Around the time stand two counts, three sets of windows and a command's number.
    in.varint();
    in.varint();
    long sinceMicros = Micros.read(in);
    for (int set = 0; set < 3; set++) {
      Ranges.read(in);
    }
    in.int64();
    return sinceMicros;
  }

  void writeTo(WireWriter out) {
    Terms.write(out.varint(generation), term).varint(version);
    out.list(holders, (to, node) -> to.varint(node))
        .list(next, (to, node) -> to.varint(node))
        .int8(generation == 0 ? FIRST_GENERATION : LATER_GENERATION);
    if (generation > 0) {
      out.int64(sinceMicros);
    }
    doubt.writeTo(out);
  }

  boolean isNewerThan(LaneConfiguration other) {
    return AGE.compare(this, other) > 0;
  }

  public boolean exists() {
    return !holders.isEmpty();
  }

  /** If no node has heard of the lane, it was with its usual holders, or will be. */
  public LaneConfiguration orFounding(int[] usualHolders) {
    return exists() ? this : founding(listOf(usualHolders));
  }

  /** Whether it shows that the lane has had a leader. */
  public boolean hasRun() {
    return term > 0 || generation > 0;
  }

  /**
   * Whether too few of its voters stay in the cluster to be a quorum. A joining node's lane then
   * counts for no other node's health, or their removal and its reseating would wait for each
   * other.
   */
  public boolean isDeserted(Layout layout) {
    return exists() && !isQuorum(node -> layout.state(node).compareTo(MemberState.LEAVING) < 0);
  }

  boolean isJoint() {
    return !next.isEmpty();
  }

  /** A new leader's stamp, which outranks whatever earlier leaders began and did not finish. */
  LaneConfiguration adoptedIn(long newTerm, LaneDoubt newDoubt) {
    return new LaneConfiguration(
        generation, newTerm, version, holders, next, sinceMicros, newDoubt);
  }

  LaneConfiguration withoutDoubt() {
    return new LaneConfiguration(
        generation, term, version + 1, holders, next, sinceMicros, LaneDoubt.NONE);
  }

  /** With fewer than three voters, one lost disk could split the lane. */
  LaneConfiguration changingTo(List<Integer> nextHolders) {
    if (isJoint() || nextHolders.size() < Math.min(3, holders.size())) {
      throw new IllegalStateException(this + " can't change to " + nextHolders);
    }
    return new LaneConfiguration(
        generation, term, version + 1, holders, nextHolders, sinceMicros, doubt);
  }

  /**
   * For {@link LaneReseating}. Both of a pair of holders are in every quorum, so the first leader
   * has all that either has. It then finishes the change as any other.
   */
  LaneConfiguration reseated(long newTerm, List<Integer> pair, List<Integer> nextHolders) {
    return new LaneConfiguration(generation, newTerm, 1, pair, nextHolders, sinceMicros, doubt);
  }

  LaneConfiguration changed() {
    return new LaneConfiguration(
        generation, term, version + 1, next, List.of(), sinceMicros, doubt);
  }

  /** All whose votes count: the holders, and the next ones. */
  public List<Integer> voters() {
    return isJoint() ? Stream.concat(holders.stream(), next.stream()).distinct().toList() : holders;
  }

  public boolean hasVoter(int node) {
    return holders.contains(node) || next.contains(node);
  }

  public boolean isQuorum(IntPredicate test) {
    return isMajority(holders, test) && (!isJoint() || isMajority(next, test));
  }

  /**
   * Whether, of the holders and of the next ones, all are accounted for or enough are witnesses.
   * Enough are so many that every majority has one of them even if one more disk is old: four of
   * five, or all of three.
   */
  boolean hasWitnesses(IntPredicate accountedFor, IntPredicate isWitness) {
    return Stream.of(holders, next)
        .allMatch(
            nodes ->
                count(nodes, accountedFor) == nodes.size()
                    || count(nodes, isWitness) >= nodes.size() / 2 + 2);
  }

  /**
   * Whether an entry could have been committed with its only copies on those nodes. The next
   * holders are a quorum by themselves only once the change is finished, and the leader that
   * stamped this configuration would know of that, unless its own disk is among the lost.
   */
  public boolean mayHaveLostEntries(IntPredicate lost, int lane) {
    return isMajority(holders, lost)
        || (isMajority(next, lost)
            && (!hasVoter(Terms.ownerOf(term, lane)) || lost.test(Terms.ownerOf(term, lane))));
  }

  /** The highest value that a quorum has reached. */
  long reachedByQuorum(IntToLongFunction value) {
    long reached = reachedByMajority(holders, value);
    return isJoint() ? Math.min(reached, reachedByMajority(next, value)) : reached;
  }

  static boolean isMajority(List<Integer> nodes, IntPredicate test) {
    return 2 * count(nodes, test) > nodes.size();
  }

  private static int count(List<Integer> nodes, IntPredicate test) {
    int count = 0;
    for (int node : nodes) {
      count += test.test(node) ? 1 : 0;
    }
    return count;
  }

  static List<Integer> listOf(int[] nodes) {
    return IntStream.of(nodes).boxed().toList();
  }

  private static long reachedByMajority(List<Integer> nodes, IntToLongFunction value) {
    long[] values = new long[nodes.size()];
    Arrays.setAll(values, i -> value.applyAsLong(nodes.get(i)));
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
