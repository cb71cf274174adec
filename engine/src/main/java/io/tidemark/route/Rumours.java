package io.tidemark.route;

import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Lanes;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Spreads each lane's frontier by random peers only: the rival to frontiers that ride on feeds.
 * Events still come along the grid, whose marks now serve only to say which events have arrived.
 */
public final class Rumours implements Feeds.Opener {
  private static final long ROUND = 50 * Micros.MILLI;
  private static final int FAN_OUT = 3;
  private static final int KNOWN_PEERS = 12;

  private final Host host;
  private final Lanes lanes;
  private final Feeds.Opener grid;
  private final long[] frontiers;
  private final int[] peers;
  private final List<Gate> gates = new ArrayList<>();
  private long lowest = Micros.BEGINNING;

  public Rumours(Host host, Lanes lanes, Feeds.Opener grid) {
    this.host = host;
    this.lanes = lanes;
    this.grid = grid;
    int size = host.layout().cluster().size();
    frontiers = new long[size];
    Arrays.fill(frontiers, Micros.BEGINNING);
    // The next node is always among them, so that everyone is known to someone.
    peers =
        IntStream.concat(IntStream.of((host.self() + 1) % size), host.random().ints(0, size))
            .distinct()
            .filter(node -> node != host.self())
            .limit(Math.min(KNOWN_PEERS, size - 1))
            .toArray();
    host.loop()
        .schedule(host.random().nextLong(ROUND), () -> host.loop().every(ROUND, this::round));
  }

  @Override
  public Feeds open(long from, FeedSink sink) {
    Gate gate = new Gate(sink);
    gate.feeds = grid.open(from, gate);
    gates.add(gate);
    return gate;
  }

  public void receive(Reader in) {
    long frontier = 0;
    for (int lane = 0; lane < frontiers.length; lane++) {
      frontier += in.zigzag();
      frontiers[lane] = Math.max(frontiers[lane], frontier);
    }
    review();
  }

  private void round() {
    for (Lane lane : lanes.all()) {
      if (lane.committed() > 0) {
        lane.read(
            lane.committed() - 1,
            1,
            entries ->
                entries.forEach(
                    entry ->
                        frontiers[lane.id()] = Math.max(frontiers[lane.id()], entry.frontier())));
      }
    }
    review();
    Writer out = Topic.RUMOUR.message(4 * frontiers.length);
    for (int lane = 0; lane < frontiers.length; lane++) {
      out.zigzag(frontiers[lane] - (lane == 0 ? 0 : frontiers[lane - 1]));
    }
    byte[] message = out.toBytes();
    for (int i = 0; i < Math.min(FAN_OUT, peers.length); i++) {
      int drawn = host.random().nextInt(i, peers.length);
      int peer = peers[drawn];
      peers[drawn] = peers[i];
      peers[i] = peer;
      host.network().send(peer, message, 0);
    }
  }

  private void review() {
    long before = lowest;
    lowest = Arrays.stream(frontiers).min().orElseThrow();
    if (lowest > before) {
      List.copyOf(gates).forEach(gate -> gate.sink.frontier(gate.frontier()));
    }
  }

  /** Lets a rumoured frontier through only as far as its events have arrived. */
  private final class Gate implements Feeds, FeedSink {
    private final FeedSink sink;
    private Feeds feeds;
    private long arrivedBefore = Micros.BEGINNING;

    Gate(FeedSink sink) {
      this.sink = sink;
    }

    @Override
    public long frontier() {
      return Math.min(lowest, arrivedBefore);
    }

    @Override
    public void frontier(long covered) {
      arrivedBefore = covered;
      sink.frontier(frontier());
    }

    @Override
    public long newest() {
      return feeds.newest();
    }

    @Override
    public boolean caughtUp() {
      return feeds.caughtUp();
    }

    @Override
    public int[] heldBackBy() {
      return feeds.heldBackBy();
    }

    @Override
    public void close() {
      gates.remove(this);
      feeds.close();
    }

    @Override
    public void events(int partition, byte[] bytes, int offset, int length) {
      sink.events(partition, bytes, offset, length);
    }

    @Override
    public void removedBefore(long time) {
      sink.removedBefore(time);
    }

    @Override
    public long backlogBytes() {
      return sink.backlogBytes();
    }

    @Override
    public long lead() {
      return sink.lead();
    }

    @Override
    public long storedBefore() {
      return sink.storedBefore();
    }
  }
}
