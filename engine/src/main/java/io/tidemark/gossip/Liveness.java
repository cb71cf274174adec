package io.tidemark.gossip;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector. Each gossip message says how long ago every node was last known to be
 * working, and the receiver keeps the most recent news. Its verdicts decide only where work is
 * done: a wrong one wastes some work, and never changes an answer. Use it on the node's loop.
 */
public final class Liveness {
  private static final Logger LOG = LoggerFactory.getLogger(Liveness.class);

  /** An age is sent as one byte, in these units. The highest value means "longer, or never". */
  private static final long AGE_UNIT_MICROS = 50 * Micros.MILLI;

  private static final int NO_NEWS = 255;

  /** A node that has had no answer for this long may be deaf, and stops vouching for itself. */
  private static final long ANSWERED_WITHIN_MICROS = 1_500 * Micros.MILLI;

  /** The wait before a node that returns is used again doubles up to this many times. */
  private static final int MOST_DOUBLINGS = 5;

  /** Each stretch of this length without an absence undoes one doubling. */
  private static final long FORGIVE_AFTER_MICROS = 120 * Micros.SECOND;

  private static final class Peer {
    final long knownSince;
    long workingAt = Micros.BEGINNING;
    long stoppingAt = Micros.BEGINNING;
    boolean away;
    int absences;

    /** While it is away, since when it has been heard steadily; else when it was last forgiven. */
    long steadySince;

    Peer(long knownSince) {
      this.knownSince = knownSince;
    }

    /** Whether the latest news of it is that it is shutting down. */
    boolean isStopping() {
      return stoppingAt > workingAt;
    }
  }

  private final Host host;
  private final List<Peer> peers = new ArrayList<>();
  private long answeredAt = Micros.BEGINNING;
  private long inTouchSince = Micros.NEVER;
  private final long startedAt;
  private long reviewedAt;
  private boolean settled;
  private int version;
  private boolean stopping;
  private BooleanSupplier unfit = () -> false;
  private Set<Integer> gone = Set.of();

  public Liveness(Host host) {
    this.host = host;
    startedAt = host.loop().now();
    reviewedAt = startedAt;
    peer(host.layout().cluster().size() - 1);
  }

  /**
   * Whether others should do a node's work: it has been silent for the {@code away_after} setting,
   * has said that it is shutting down, or has come back only lately. This node is never away in its
   * own eyes.
   */
  public boolean isAway(int node) {
    return node < peers.size() && peers.get(node).away;
  }

  /** The opposite of {@link #isAway}, for the methods of {@link Layout} that place stand-ins. */
  public boolean isAvailable(int node) {
    return !isAway(node);
  }

  /** How long ago a node was last known to be working, or at most since this process started. */
  public long silenceMicros(int node) {
    Peer peer = peer(node);
    return node == host.self() ? 0 : host.loop().now() - Math.max(peer.workingAt, peer.knownSince);
  }

  /**
   * For how long this node has had news of most of the cluster without a break; 0 if it has not.
   */
  public long inTouchMicros() {
    return Math.max(0, host.loop().now() - inTouchSince);
  }

  /**
   * Whether this node may take on the work of others. While it starts or stops it may not: nodes
   * are often restarted together, and each would take itself for the only one left of its region.
   */
  public boolean mayStandIn() {
    return settled;
  }

  /** Grows whenever a verdict changes, so that a caller can tell when to work out places anew. */
  public int version() {
    return version;
  }

  /** While this holds, the node does not vouch for itself, so others take it for away. */
  public void countAsAwayWhile(BooleanSupplier cannotWork) {
    unfit = cannotWork;
  }

  /**
   * From now on this node tells its peers that it is away, so that they need not wait to find out.
   */
  void announceShutdown() {
    stopping = true;
    settled = false;
  }

  /** The nodes that an operator has declared gone, and that have not been heard of since. */
  public List<Integer> gone() {
    return List.copyOf(gone);
  }

  public boolean isGone(int node) {
    return gone.contains(node);
  }

  /** These nodes are not counted when this node asks whether it hears most of the cluster. */
  void leaveOut(Set<Integer> declaredGone) {
    gone = declaredGone;
  }

  /** Whether there is news that another node was working after that monotonic time. */
  boolean hasWorkedSince(int node, long micros) {
    return peer(node).workingAt > micros;
  }

  /** Notes that a peer has answered this node, which shows that it can both send and receive. */
  void answered(int peer) {
    if (peer != host.self()) {
      answeredAt = host.loop().now();
    }
  }

  void writeTo(Writer out) {
    long now = host.loop().now();
    if (stopping) {
      peer(host.self()).stoppingAt = now;
    } else if (!unfit.getAsBoolean()
        && now - answeredAt < host.layout().settings().paced(ANSWERED_WITHIN_MICROS)) {
      peer(host.self()).workingAt = now;
    }
    out.varint(peers.size());
    for (Peer peer : peers) {
      out.int8(age(now, peer.workingAt));
    }
    out.list(
        IntStream.range(0, peers.size())
            .filter(node -> peer(node).isStopping() && age(now, peer(node).stoppingAt) < NO_NEWS)
            .boxed()
            .toList(),
        (to, node) -> to.varint(node).int8(age(now, peer(node).stoppingAt)));
  }

  /** Rounded up, or news that goes round and round would never grow old. */
  private static int age(long now, long time) {
    return (int) Math.min(NO_NEWS, (now - time) / AGE_UNIT_MICROS + 1);
  }

  void merge(int from, Reader in) {
    int known = host.layout().cluster().size();
    long sentAt = host.loop().now() - host.layout().cluster().roundTrip(host.self(), from) / 2;
    for (int node = 0, count = in.count(); node < count; node++) {
      int age = in.int8();
      if (age != NO_NEWS && node < known && node != host.self()) {
        peer(node).workingAt = Math.max(peer(node).workingAt, sentAt - age * AGE_UNIT_MICROS);
      }
    }
    for (int left = in.count(); left > 0; left--) {
      int node = in.natural();
      long stoppingAt = sentAt - in.int8() * AGE_UNIT_MICROS;
      if (node < known && node != host.self()) {
        peer(node).stoppingAt = Math.max(peer(node).stoppingAt, stoppingAt);
      }
    }
  }

  /** Brings the verdicts up to date. Call it several times a second. */
  void review() {
    Settings settings = host.layout().settings();
    long awayAfter = settings.paced(settings.awayAfter());
    long now = host.loop().now();
    boolean wasPaused = now - reviewedAt > awayAfter / 2;
    reviewedAt = now;
    if (!settled && !stopping && now - startedAt > 2 * awayAfter) {
      settled = true;
      version++;
    }
    inTouchSince =
        wasPaused || !hearsMost(awayAfter * 3 / 4) ? Micros.NEVER : Math.min(inTouchSince, now);
    // A node that was itself cut off or paused must not blame everybody else.
    boolean mayJudge = now - inTouchSince > awayAfter / 2;
    for (int node : host.layout().members()) {
      Peer peer = peer(node);
      long silence = silenceMicros(node);
      boolean stops = node != host.self() && peer.isStopping();
      if (!peer.away && (stops || mayJudge && silence > awayAfter)) {
        peer.absences = Math.min(peer.absences + 1, MOST_DOUBLINGS + 1);
        setAway(node, true);
      } else if (peer.away && (stops || silence > awayAfter * 3 / 4)) {
        peer.steadySince = now;
      } else if (peer.away && now - peer.steadySince > awayAfter / 4 << peer.absences - 1) {
        setAway(node, false);
      } else if (!peer.away && peer.absences > 0 && now - peer.steadySince > FORGIVE_AFTER_MICROS) {
        peer.absences--;
        peer.steadySince = now;
      }
    }
  }

  private void setAway(int node, boolean away) {
    peer(node).away = away;
    peer(node).steadySince = host.loop().now();
    version++;
    LOG.info(
        away
            ? "{} is away. Other nodes take over its work."
            : "{} is back, and gets its work back.",
        host.layout().cluster().name(node));
  }

  /** Whether it has news from most regions, or with fewer than three regions, of most nodes. */
  private boolean hearsMost(long withinMicros) {
    Layout layout = host.layout();
    int[] members = IntStream.of(layout.members()).filter(node -> !gone.contains(node)).toArray();
    boolean byRegion = IntStream.of(members).map(layout.cluster()::region).distinct().count() >= 3;
    BitSet all = new BitSet();
    BitSet heard = new BitSet();
    for (int node : members) {
      int seat = byRegion ? layout.cluster().region(node) : node;
      all.set(seat);
      if (node == host.self() || host.loop().now() - peer(node).workingAt < withinMicros) {
        heard.set(seat);
      }
    }
    return 2 * heard.cardinality() > all.cardinality();
  }

  private Peer peer(int node) {
    while (peers.size() <= node) {
      peers.add(new Peer(host.loop().now()));
    }
    return peers.get(node);
  }
}
