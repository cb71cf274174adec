package io.tidemark.route.stream;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.lane.Sections;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps one source's events coming, from whichever of its servers is on time. When one is late it
 * asks the next as well, and lets go only once a better one has proved itself: events that come
 * twice do no harm, so there is no hand-over to get wrong, and a wrong suspicion costs only bytes.
 */
public final class Follower {
  /**
   * Senders speak every 100 ms or so. This much later than usual, a stream counts as late. If it
   * has been punctual until then, the next server is asked sooner: see {@link Inlet#overdueAt}.
   */
  public static final long PATIENCE = 350 * Micros.MILLI;

  /** A relay that has lost one of its lanes gets time to find it again. */
  private static final long RELAY_PATIENCE = 1_500 * Micros.MILLI;

  private static final long SILENT_AFTER = 800 * Micros.MILLI;

  /** In real time, whatever the pace: a stand-in costs a connection and a copy of every event. */
  private static final long PROBATION = 1_500 * Micros.MILLI;

  /** A stream whose frontier is this close to the best one's is as good. */
  private static final long NEAR = 250 * Micros.MILLI;

  /** How often the order of the servers is looked at while a stream does well. */
  private static final long RANK_PERIOD = Micros.SECOND;

  /** What uses the events. */
  public interface Listener {
    /** What to ask a server for, as of now. */
    Follow request();

    /** Looks at a stream's first mark, and says whether the stream joins on without a gap. */
    boolean starts(Mark first);

    /** Whether another server may have more to give. This one is then asked again later. */
    default boolean declines(Mark first) {
      return false;
    }

    void take(Mark mark, Sections events);

    boolean hasRoom();

    Credit credit(long bytes);

    /** A frontier that a sound stream should have passed by now, from what others say. */
    long expectedFrontier();
  }

  private final Host host;
  private final Streams streams;
  private final Listener listener;
  private final Follow.Source kind;
  private final Supplier<int[]> preferred;
  private final long windowBytes;
  private final Alarm overdue;
  private int[] servers = {};
  private Inlet[] inlets = {};
  private boolean[] retried = {};
  private long rankedAt;
  private Inlet favourite;
  private long favouriteSince;
  private boolean closed;

  /** {@code preferred} gives the servers as of now, in order of preference. */
  Follower(
      Host host, Streams streams, Listener listener, Supplier<int[]> preferred, long windowBytes) {
    this.host = host;
    this.streams = streams;
    this.listener = listener;
    this.kind = listener.request().kind();
    this.preferred = preferred;
    this.windowBytes = windowBytes;
    overdue = new Alarm(host.loop(), () -> review(host.loop().now()));
    rankServers(host.loop().now());
  }

  /**
   * Takes the present order of preference. A server that is no longer in it keeps its stream, at
   * the end of the order, until a better one has proved itself.
   */
  private void rankServers(long now) {
    rankedAt = now;
    int[] wanted = preferred.get();
    if (Arrays.equals(wanted, servers)) {
      return;
    }
    IntStream inUse =
        IntStream.range(0, servers.length)
            .filter(
                rank ->
                    inlets[rank] != null
                        && inlets[rank].isHeard()
                        && inlets[rank].silence(now) <= SILENT_AFTER)
            .map(rank -> servers[rank]);
    IntList ranked = IntArrayList.toList(IntStream.concat(IntStream.of(wanted), inUse).distinct());
    Inlet[] kept = new Inlet[ranked.size()];
    boolean[] keptRetried = new boolean[ranked.size()];
    for (int rank = 0; rank < servers.length; rank++) {
      int newRank = ranked.indexOf(servers[rank]);
      if (newRank < 0) {
        close(rank);
      } else {
        kept[newRank] = inlets[rank];
        keptRetried[newRank] = retried[rank];
      }
    }
    servers = ranked.toIntArray();
    inlets = kept;
    retried = keptRetried;
    if (servers.length > 0 && inlets[0] == null) {
      open(0);
    }
  }

  /** The newest mark of the stream that is furthest on, or null if all are silent. */
  public Mark best() {
    long now = host.loop().now();
    Mark best = null;
    for (Inlet inlet : inlets) {
      if (inlet != null
          && inlet.isHeard()
          && inlet.silence(now) <= SILENT_AFTER
          && (best == null || inlet.mark().frontier() > best.frontier())) {
        best = inlet.mark();
      }
    }
    return best;
  }

  /** Whether some server has been heard from, on time and in good health. */
  public boolean isFed() {
    long now = host.loop().now();
    for (Inlet inlet : inlets) {
      if (inlet != null && inlet.isHeard() && !inlet.mark().stale() && !isLate(inlet, now)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The servers are changing, and the one in use may be about to hear nothing more. Waiting to see
   * would hold finals up, so the others are asked at once.
   */
  public void serversChanged() {
    if (!closed) {
      rankServers(host.loop().now());
      favourite = null;
      widen();
    }
  }

  /** The server that would be asked first if the present ones were late. */
  OptionalInt nextStandIn() {
    return IntStream.range(0, servers.length)
        .filter(rank -> inlets[rank] == null)
        .map(rank -> servers[rank])
        .findFirst();
  }

  public void grant() {
    for (Inlet inlet : inlets) {
      if (inlet != null) {
        inlet.grant();
      }
    }
  }

  public void close() {
    closed = true;
    closeFrom(0);
    streams.forget(this);
  }

  void review(long now) {
    if (closed) {
      return;
    }
    if (favourite == null || now - rankedAt > RANK_PERIOD && !isCatchingUp()) {
      rankServers(now);
    }
    long overdueAt = Micros.BEGINNING;
    for (int rank = 0; rank < inlets.length; rank++) {
      Inlet inlet = inlets[rank];
      if (inlet != null && !isLate(inlet, now) && (inlet.isHeard() || !retried[rank])) {
        overdueAt = Math.max(overdueAt, inlet.overdueAt(now));
      }
      if (inlet != null && inlet.silence(now) > SILENT_AFTER) {
        reviewSilent(rank);
      }
    }
    if (now < overdueAt) {
      settle(now);
      if (overdueAt - now < Streams.REVIEW_PERIOD) {
        overdue.ringBy(overdueAt);
      }
    } else {
      favourite = null;
      widen();
    }
  }

  /** Silence alone is no reason to ask again: a new stream would queue behind the old one. */
  private void reviewSilent(int rank) {
    if (rank > 0 && !inlets[rank].isHeard() && !streams.mayAsk(servers[rank])) {
      // It was asked before this node saw that it is itself cut off.
      close(rank);
    } else if (inlets[rank].isGone()) {
      reopen(inlets[rank]);
    }
  }

  /** A relay that has what this node missed is kept until then. Another would read it again. */
  private boolean isCatchingUp() {
    return kind == Follow.Source.ROW && !favourite.mark().current();
  }

  /** A lane's other holders are asked all at once, as any of them may take over. */
  private void widen() {
    for (int rank = 1; rank < inlets.length; rank++) {
      if (inlets[rank] == null && streams.mayAsk(servers[rank])) {
        open(rank);
        host.counters().add(Counter.FEED_DETOURS, 1);
        if (kind == Follow.Source.ROW) {
          return;
        }
      }
    }
  }

  /**
   * Lets the stand-ins go that rank below a stream which has done well for a while. One that is
   * sending a backlog does not wait that long: each stand-in would send all of it too, and the
   * queues that this builds make more streams late.
   */
  private void settle(long now) {
    Mark best = best();
    for (int rank = 0; best != null && rank < inlets.length; rank++) {
      Inlet inlet = inlets[rank];
      if (inlet != null
          && inlet.isHeard()
          && !isLate(inlet, now)
          && inlet.mark().frontier() >= best.frontier() - host.layout().settings().paced(NEAR)) {
        if (inlet != favourite) {
          favourite = inlet;
          favouriteSince = now;
        } else if (inlet.isSendingBacklog(now)
            || now - favouriteSince > PROBATION / host.layout().settings().pace()) {
          closeFrom(rank + 1);
        }
        return;
      }
    }
    favourite = null;
  }

  private boolean isLate(Inlet inlet, long now) {
    return inlet.isLate(now, kind == Follow.Source.ROW ? RELAY_PATIENCE : PATIENCE)
        || inlet.mark().current() && inlet.mark().frontier() < listener.expectedFrontier();
  }

  void reopen(Inlet broken) {
    int rank = Arrays.asList(inlets).indexOf(broken);
    close(rank);
    open(rank);
    // A server that failed once no longer gets the benefit of the doubt while it is being asked.
    retried[rank] = !broken.isHeard() || broken.silence(host.loop().now()) > PATIENCE;
  }

  private void open(int rank) {
    retried[rank] = false;
    inlets[rank] = new Inlet(host, this, listener, servers[rank], windowBytes);
    streams.add(inlets[rank]);
  }

  private void closeFrom(int first) {
    for (int rank = first; rank < inlets.length; rank++) {
      close(rank);
    }
  }

  private void close(int rank) {
    if (inlets[rank] != null) {
      streams.remove(inlets[rank]);
      inlets[rank].close();
      inlets[rank] = null;
    }
  }
}
