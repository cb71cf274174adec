package io.tidemark.node;

import io.tidemark.gossip.Gossip;
import io.tidemark.host.Timing;
import io.tidemark.ingest.Ingest;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.read.QueryTransport;
import io.tidemark.route.FeedRouting;
import io.tidemark.time.Loop;

/**
 * A planned stop. The node passes on its work while it can still do it, so that no other node has
 * to wait for a timeout. Safety needs none of this: a node may crash at any point, here too.
 *
 * <ol>
 *   <li>It refuses new events, tells its followers to open other streams, and tells all by gossip
 *       that it is as good as away.
 *   <li>It waits for the receipts that it owes.
 *   <li>It hands over the lanes that it leads.
 *   <li>It goes on voting, feeding its streams and answering queries for a moment, while stand-ins
 *       take its place in its lanes, as a relay and as an owner.
 *   <li>It sends its readers away. Had it done so before a stand-in had caught up, they would have
 *       had to ask an owner in another region.
 * </ol>
 */
public final class GracefulShutdown {
  private static final long RECEIPTS_LIMIT_MICROS = 2 * Timing.RETRY_MICROS;
  private static final long HAND_OVER_LIMIT_MICROS = Timing.FAILOVER_MICROS;

  /** Long enough for its lanes to take on other holders, and for stand-in relays to be feeding. */
  private static final long LINGER_MICROS = Timing.FAILOVER_MICROS;

  /** The end of that time is left for the answers that send readers away to get out. */
  private static final long LAST_ANSWERS_MICROS = LINGER_MICROS / 20;

  /** For at least this long after it was told to stop, a node answers queries. */
  public static final long ANSWERING_MICROS = LINGER_MICROS - LAST_ANSWERS_MICROS;

  /** A node whose loop runs has finished by then, whatever its peers do. */
  public static final long LIMIT_MICROS =
      RECEIPTS_LIMIT_MICROS + HAND_OVER_LIMIT_MICROS + LINGER_MICROS;

  private final Loop loop;
  private final Ingest ingest;
  private final FencedLanes lanes;
  private final QueryTransport queries;
  private final Runnable done;
  private boolean lingering;

  GracefulShutdown(
      Loop loop, Ingest ingest, FencedLanes lanes, QueryTransport queries, Runnable done) {

    this.loop = loop;
    this.ingest = ingest;
    this.lanes = lanes;
    this.queries = queries;
    this.done = done;
  }

  void begin(Gossip gossip, FeedRouting routing) {
    gossip.announceShutdown();

    ingest.shutDown();
    routing.streams().announceShutdown();
    awaitReceipts(loop.nowMicros() + RECEIPTS_LIMIT_MICROS);
  }

  private void awaitReceipts(long deadlineMicros) {
    if (ingest.owesReceipts() && loop.nowMicros() < deadlineMicros) {
      loop.schedule(Timing.BATCH_MICROS / 10, () -> awaitReceipts(deadlineMicros));
    } else {
      loop.schedule(HAND_OVER_LIMIT_MICROS, this::linger);
      lanes.handOver(this::linger);
    }
  }

  private void linger() {
    if (!lingering) {
      lingering = true;
      loop.schedule(ANSWERING_MICROS, queries::shutDown);
      loop.schedule(LINGER_MICROS, done);
    }
  }
}
