package io.tidemark.route;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedBudgetTest {
  private static final int STREAMS = 4;
  private static final long TRICKLE_BYTES = 32 << 10;

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final Host host;
  private final FeedBudget budget;

  FeedBudgetTest() {
    world.machine(0).setMemory(200 << 20, Long.MAX_VALUE);
    world.boot(booted -> (from, message) -> {});
    host = world.machine(0).host();
    budget = new FeedBudget(host);
  }

  @Test
  void sinksThatTakeNothingFillNoMoreThanTheBudgetAndStopNoOther() {
    List<Sink> stuck = Stream.generate(() -> new Sink(Micros.NEVER)).limit(20).toList();
    Sink working = new Sink(Micros.NEVER);
    for (int round = 0; round < 200; round++) {
      stuck.forEach(Sink::roundTrip);
      assertThat(working.roundTrip()).isPositive();
      working.queuedBytes = 0;
    }
    assertThat(stuck).allMatch(sink -> sink.roundTrip() == 0);
    long queuedBytes = stuck.stream().mapToLong(sink -> sink.queuedBytes).sum();
    long ceilingBytes = host.memory().ceilingBytes(Use.FEEDS);
    assertThat(queuedBytes).isBetween(ceilingBytes / 2, ceilingBytes * 11 / 10);

    stuck.forEach(sink -> sink.share.close());
    assertThat(working.roundTrip()).isGreaterThan(ceilingBytes / 4);
    working.share.close();
    assertThat(host.memory().heldBytes()).isZero();
  }

  @Test
  void oneSinkAtATimeReadsThePastAndNoneHoldsUpThePresent() {
    Sink far = new Sink(0);
    Sink near = new Sink(10 * SECOND);
    Sink live = new Sink(Micros.NEVER);
    assertThat(near.drainedRoundTrip()).isGreaterThan(STREAMS * TRICKLE_BYTES);
    assertThat(far.drainedRoundTrip()).isBetween(1L, STREAMS * TRICKLE_BYTES);
    assertThat(live.drainedRoundTrip()).isGreaterThan(STREAMS * TRICKLE_BYTES);

    // The one whose turn it is gets no more events, say because a lane is stuck.
    world.runFor(2 * SECOND);
    assertThat(far.drainedRoundTrip()).isGreaterThan(STREAMS * TRICKLE_BYTES);
  }

  @Test
  void aSinkWithoutPartitionsStaysWithinTheReserve() {
    int rows = 400;
    FeedBudget.Share share = budget.open(() -> 0);
    share.describe(rows, false, Micros.NEVER);

    assertThat(rows * share.windowBytes(0)).isBetween(1L, host.memory().reserveBytes(Use.FEEDS));
  }

  private final class Sink {
    long queuedBytes;
    final FeedBudget.Share share = budget.open(() -> queuedBytes);

    Sink(long catchingUpAtMicros) {
      share.describe(STREAMS, true, catchingUpAtMicros);
    }

    /** Each stream is given its window, and brings all of it. */
    long roundTrip() {
      long bytes = 0;
      for (int stream = 0; stream < STREAMS; stream++) {
        long windowBytes = share.windowBytes(0);
        share.promised(windowBytes);
        bytes += windowBytes;
      }
      queuedBytes += bytes;
      share.fed(bytes);
      share.promised(-bytes);
      return bytes;
    }

    long drainedRoundTrip() {
      long bytes = roundTrip();
      queuedBytes = 0;
      share.windowBytes(0);
      return bytes;
    }
  }
}
