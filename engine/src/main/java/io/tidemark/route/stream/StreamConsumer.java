package io.tidemark.route.stream;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.PartitionSections;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps one source's events coming, from whichever of its servers is on time. When one is late it
 * asks the next as well, and lets go only once a better one has proved itself: events that come
 * twice do no harm, so there is no hand-over to get wrong, and a wrong suspicion costs only bytes.
 */
public final class StreamConsumer {
  /**
   * Senders speak every 100 ms or so. This much later than usual, a stream counts as late. If it
   * has been punctual until then, the next server is asked sooner: see {@link
   * StreamReceiver#overdueAt}.
   */
  public static final long TIMEOUT_MICROS = Timing.ROUND_TRIP_MICROS + Timing.TICK_MICROS;

  private static final long SILENT_AFTER_MICROS = Timing.RETRY_MICROS + Timing.ROUND_TRIP_MICROS;

  /** In real time, whatever the pace: a stand-in costs a connection and a copy of every event. */
  private static final long PROBATION_MICROS = Timing.SILENCE_MICROS;

  /** A stream whose frontier is this close to the best one's is as good. */
  private static final long NEAR_MICROS = Timing.ROUND_TRIP_MICROS - Timing.TICK_MICROS;

  /** While two servers answer and both are late, a stand-in is tried for at least this long. */
  private static final long MIN_TRIAL_MICROS = 2 * Timing.SILENCE_MICROS;

  private static final int MAX_DOUBLINGS = 5;

  /**
   * A server that still sends is left once it has fallen this far behind, and so many times as far
   * as others are. Leaving sooner made overloads worse: see journal/a-late-relay.md.
   */
  private static final long FALLEN_BEHIND_MICROS = Timing.REFRESH_MICROS;

  private static final int TIMES_OTHERS_WAIT = 3;

  /** How stand-ins are asked when every stream is late. */
  public enum Hedging {
    /** For a lane's live events, once they cease to come: any holder may have taken over. */
    ALL_AT_ONCE,

    /** For streams that may read a backlog, or make their server follow further streams. */
    IN_TURN
  }

  /** The best-ranked stream that does well, and since when it has been that. */
  private record Primary(StreamReceiver receiver, long sinceMicros) {}

  /** The stand-in that was asked last, and how many in a row have answered to no avail. */
  private record Trial(int rank, long sinceMicros, int failures) {
    static final Trial NONE = new Trial(0, Micros.BEGINNING, 0);
  }

  /** What uses the events of one source. */
  public interface Listener {
    /** The nodes that can serve the source as of now, in order of preference. */
    int[] servers();

    /** What to ask a server for, as of now. */
    StreamRequest request();

    /** Looks at a stream's first mark, and says whether the stream joins on without a gap. */
    default boolean starts(StreamMark first) {
      return true;
    }

    /** Whether a mark rules out what was taken before. The server is then asked anew. */
    default boolean contradicts(StreamMark mark) {
      return false;
    }

    /** Whether another server may have more to give. This one is then asked again later. */
    default boolean declines(StreamMark first) {
      return false;
    }

    void take(StreamMark mark, PartitionSections events);

    /** The time that a sound stream's frontier should have reached, from what others say. */
    default long expectedMicros() {
      return Micros.BEGINNING;
    }
  }

  /** What decides how much the streams may bring. It is shared by all that fill the same memory. */
  public interface FlowControl {
    /**
     * The most that a stream may now have on the way, given what it has. With 0 it gets no more.
     */
    long windowBytes(long onTheWayBytes);

    /** Credit was given or, if this is negative, used up or given up. */
    default void promised(long moreBytes) {}

    StreamCredit credit(long bytes);

    Hedging hedging();
  }

  final Host host;
  final StreamMultiplexer streams;
  final Listener listener;
  final FlowControl flow;
  final StreamRequest.Source kind;

  private final Alarm overdue;

  /** In order of preference. A server's place in this list is its rank. */
  private IntList servers = IntList.of();

  /** The open streams, at most one from each server, by rank. Some close during a pass over all. */
  private final List<StreamReceiver> receivers = new CopyOnWriteArrayList<>();

  private long rankedAtMicros;
  private Optional<Primary> primary = Optional.empty();
  private Trial trial = Trial.NONE;
  private boolean closed;

  StreamConsumer(Host host, StreamMultiplexer streams, Listener listener, FlowControl flow) {
    this.host = host;
    this.streams = streams;
    this.listener = listener;
    this.flow = flow;
    this.kind = listener.request().kind();
    overdue = new Alarm(host.loop(), () -> review(host.loop().nowMicros()));
    rankServers(host.loop().nowMicros());
  }

  /**
   * Takes the present order of preference. A server that is no longer in it keeps its stream, at
   * the end of the order, until a better one has proved itself.
   */
  private void rankServers(long nowMicros) {
    rankedAtMicros = nowMicros;
    IntList wanted = IntList.of(listener.servers());
    if (wanted.equals(servers)) {
      return;
    }
    IntStream inUse = answering(nowMicros).mapToInt(StreamReceiver::server);
    servers = IntArrayList.toList(IntStream.concat(wanted.intStream(), inUse).distinct());
    closeIf(receiver -> !servers.contains(receiver.server()));
    receivers.sort(Comparator.comparingInt(this::rank));
    if (!servers.isEmpty() && !isOpen(servers.getInt(0))) {
      open(servers.getInt(0), false);
    }
  }

  private int rank(StreamReceiver receiver) {
    return servers.indexOf(receiver.server());
  }

  private boolean isOpen(int server) {
    return receivers.stream().anyMatch(receiver -> receiver.server() == server);
  }

  /** The newest mark of the stream that is furthest on. Empty if all are silent. */
  public Optional<StreamMark> best() {
    return furthest(host.loop().nowMicros()).map(StreamReceiver::mark);
  }

  private Optional<StreamReceiver> furthest(long nowMicros) {
    StreamReceiver furthest = null;
    for (StreamReceiver receiver : receivers) {
      if (answers(receiver, nowMicros)
          && (furthest == null || receiver.mark().frontier().isAfter(furthest.mark().frontier()))) {
        furthest = receiver;
      }
    }
    return Optional.ofNullable(furthest);
  }

  /** How much later than usual the source's events come, all the way from their lanes' homes. */
  public long waitMicros() {
    long now = host.loop().nowMicros();
    StreamReceiver furthest = receivers.size() == 1 ? receivers.get(0) : furthest(now).orElse(null);
    return furthest == null ? 0 : furthest.waitMicros(now, true);
  }

  boolean isFurthest(StreamReceiver receiver, long nowMicros) {
    return receivers.size() == 1 || furthest(nowMicros).orElse(null) == receiver;
  }

  private Stream<StreamReceiver> answering(long nowMicros) {
    return receivers.stream().filter(receiver -> answers(receiver, nowMicros));
  }

  private static boolean answers(StreamReceiver receiver, long nowMicros) {
    return receiver.isHeard() && receiver.silenceMicros(nowMicros) <= SILENT_AFTER_MICROS;
  }

  /** Whether some server has been heard from, on time and in good health. */
  public boolean isFed() {
    long now = host.loop().nowMicros();
    for (StreamReceiver receiver : receivers) {
      if (receiver.isHeard() && !receiver.mark().stale() && !isLate(receiver, now)) {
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
    serversChanged(Integer.MAX_VALUE);
  }

  /** The same, where the first so many servers are sure to include one that goes on. */
  public void serversChanged(int worthAsking) {
    if (!closed) {
      rankServers(host.loop().nowMicros());
      primary = Optional.empty();
      servers.intStream().limit(worthAsking).skip(1).forEach(this::ask);
    }
  }

  /** The server that would be asked first if the present ones were late. */
  OptionalInt nextStandIn() {
    return servers.intStream().filter(server -> !isOpen(server)).findFirst();
  }

  public void grant() {
    receivers.forEach(StreamReceiver::grant);
  }

  public void close() {
    closed = true;
    closeIf(receiver -> true);
    streams.forget(this);
  }

  void review(long nowMicros) {
    if (closed) {
      return;
    }
    if (primary.isEmpty()
        || (nowMicros - rankedAtMicros > Timing.REFRESH_MICROS
            && !isCatchingUp(primary.get().receiver()))) {
      rankServers(nowMicros);
    }
    long overdueAt = Micros.BEGINNING;
    for (StreamReceiver receiver : receivers) {
      judgePace(receiver, nowMicros);
      if (sharesAnOverload(receiver, nowMicros)) {
        overdueAt = Math.max(overdueAt, nowMicros + TIMEOUT_MICROS);
      } else if (!isServerLate(receiver, nowMicros)
          && (receiver.isHeard() || !receiver.isRetry())) {
        overdueAt = Math.max(overdueAt, receiver.overdueAt(nowMicros) + streams.ownDelayMicros());
      }
      if (receiver.silenceMicros(nowMicros) > SILENT_AFTER_MICROS) {
        reviewSilent(receiver);
      }
    }
    if (nowMicros < overdueAt) {
      settle(nowMicros);
      if (overdueAt - nowMicros < Timing.TICK_MICROS) {
        overdue.ringBy(overdueAt);
      }
    } else {
      primary = Optional.empty();
      // Every stand-in would add a copy of all events to the queues that make a slow stream late.
      if (flow.hedging() == Hedging.IN_TURN
          || receivers.stream().anyMatch(receiver -> receiver.isMerelySlow(nowMicros))) {
        askInTurn(nowMicros);
      } else {
        askAll();
      }
    }
  }

  /** Silence alone is no reason to ask again: a new stream would queue behind the old one. */
  private void reviewSilent(StreamReceiver receiver) {
    if (rank(receiver) > 0 && !receiver.isHeard() && !streams.regions().mayAsk(receiver.server())) {
      // It was asked before this node saw that it is itself cut off.
      close(receiver);
    } else if (receiver.isGone()) {
      reopen(receiver);
    }
  }

  /** A relay that has what this node missed is kept until then. Another would read it again. */
  private boolean isCatchingUp(StreamReceiver receiver) {
    return kind == StreamRequest.Source.ROW && !receiver.mark().current();
  }

  private void askAll() {
    servers.intStream().skip(1).forEach(this::ask);
  }

  /**
   * Asks the next stand-in: at once while fewer than two servers answer, and otherwise when the
   * last one's trial is over. Streams that answer and are late usually share the cause, such as a
   * stalled lane or a full network, which more streams would only make worse. So of the stand-ins
   * that answer, only the furthest and the one on trial are kept.
   */
  private void askInTurn(long nowMicros) {
    Optional<StreamReceiver> furthest = furthest(nowMicros);
    boolean twoAnswer = answering(nowMicros).count() >= 2;
    if (!twoAnswer
        || trial.sinceMicros() < nowMicros - trialMicros(furthest.orElseThrow().mark())) {
      for (int step = 1; step <= servers.size(); step++) {
        int rank = (trial.rank() + step) % servers.size();
        if (ask(servers.getInt(rank))) {
          trial = new Trial(rank, nowMicros, trial.failures() + (twoAnswer ? 1 : 0));
          break;
        }
      }
    }
    closeIf(
        receiver ->
            rank(receiver) > 0
                && rank(receiver) != trial.rank()
                && answers(receiver, nowMicros)
                && receiver != furthest.orElseThrow());
  }

  /**
   * Each new relay sends all that lies beyond a stalled frontier once more. So trials grow longer
   * while a row stands still, unless other nodes say that they have got further.
   */
  private long trialMicros(StreamMark best) {
    boolean mayBeStalled =
        kind == StreamRequest.Source.ROW && best.frontier().hasReached(listener.expectedMicros());
    return MIN_TRIAL_MICROS << (mayBeStalled ? Math.min(trial.failures(), MAX_DOUBLINGS) : 0);
  }

  private boolean ask(int server) {
    boolean asks = !isOpen(server) && streams.regions().mayAsk(server);
    if (asks) {
      open(server, false);
      host.counters().add(Counter.FEED_FAILOVERS, 1);
    }
    return asks;
  }

  /**
   * Lets the stand-ins go that rank below a stream which has done well for a while. One that is
   * sending a backlog does not wait that long: each stand-in would send all of it too, and the
   * queues that this builds make more streams late.
   */
  private void settle(long nowMicros) {
    Optional<StreamMark> best = best();
    // Behind this node's own queue, each stream in turn waits for its credit and falls behind.
    long nearMicros = host.layout().settings().paced(NEAR_MICROS) + streams.ownDelayMicros();
    for (StreamReceiver receiver : receivers) {
      if (best.isPresent()
          && receiver.isHeard()
          && !isServerLate(receiver, nowMicros)
          && receiver
              .mark()
              .frontier()
              .hasReached(
                  best.get().frontier().micros() - nearMicros - receiver.mark().restMicros())) {
        if (primary.isEmpty() || primary.get().receiver() != receiver) {
          primary = Optional.of(new Primary(receiver, nowMicros));
        } else if (receiver.isSendingBacklog(nowMicros)
            || nowMicros - primary.get().sinceMicros()
                > PROBATION_MICROS / host.layout().settings().pace()) {
          closeIf(other -> rank(other) > rank(receiver));
          trial = Trial.NONE;
        }
        return;
      }
    }
    primary = Optional.empty();
  }

  /**
   * Leaves out the time that messages queue at this node's own end. A stand-in's messages would
   * wait there just as long, and make the queue longer.
   */
  private boolean isServerLate(StreamReceiver receiver, long nowMicros) {
    return receiver.hasFallenBehind()
        || (!sharesAnOverload(receiver, nowMicros)
            && isLate(receiver, nowMicros - streams.ownDelayMicros()));
  }

  /**
   * A busy stream is not late while most owners lag: a stand-in would send all its events once
   * more, through a network that is full.
   */
  private boolean sharesAnOverload(StreamReceiver receiver, long nowMicros) {
    return streams.isOverloaded() && receiver.isBusy(nowMicros) && !receiver.hasFallenBehind();
  }

  /**
   * Gives up on a server that is too slow for its events while others are not, until it has made up
   * for that. Its messages may be punctual all the same, since it then has a backlog. Until
   * steering has failed, other hubs give the finals, and stand-ins would take capacity from them.
   */
  private void judgePace(StreamReceiver receiver, long nowMicros) {
    long lostMicros = receiver.lostMicros();
    if (lostMicros <= host.layout().settings().paced(FALLEN_BEHIND_MICROS)) {
      receiver.setFallenBehind(false);
    } else if (!receiver.hasFallenBehind()
        && receiver.isBusy(nowMicros)
        && streams.hasSteeringFailed()) {
      long usualMicros = streams.usualUpstreamMicros(kind, receiver.server(), nowMicros);
      receiver.setFallenBehind(lostMicros / TIMES_OTHERS_WAIT > usualMicros);
    }
  }

  private boolean isLate(StreamReceiver receiver, long nowMicros) {
    // Just after a cut, this node's own relays are stale only until they have found their lanes.
    boolean reconnecting =
        kind == StreamRequest.Source.ROW
            && receiver.server() == host.self()
            && streams.regions().isCutOff();
    return (receiver.isLate(nowMicros) && !reconnecting)
        || (receiver.mark().current()
            && !receiver.mark().frontier().hasReached(listener.expectedMicros()));
  }

  StreamReceiver reopen(StreamReceiver broken) {
    close(broken);
    // A server that failed once no longer gets the benefit of the doubt while it is being asked.
    return open(
        broken.server(),
        !broken.isHeard() || broken.silenceMicros(host.loop().nowMicros()) > TIMEOUT_MICROS);
  }

  private StreamReceiver open(int server, boolean isRetry) {
    StreamReceiver receiver = new StreamReceiver(this, server, isRetry);
    receivers.add(receiver);
    receivers.sort(Comparator.comparingInt(this::rank));
    streams.add(receiver);
    return receiver;
  }

  private void closeIf(Predicate<StreamReceiver> unwanted) {
    for (StreamReceiver receiver : receivers) {
      if (unwanted.test(receiver)) {
        close(receiver);
      }
    }
  }

  private void close(StreamReceiver receiver) {
    receivers.remove(receiver);
    streams.remove(receiver);
    receiver.close();
  }
}
