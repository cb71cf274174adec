package io.tidemark.owner.state;

import io.tidemark.batch.BlockReader;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.event.Event;
import io.tidemark.host.ForkJoin;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the batches that a shard is given, and passes them to its {@link Intake} a round at a
 * time. On one thread a round is a few hundred events, which stay in the cache. On several it is
 * some thousands for each, since every round wakes them twice.
 */
public final class DeliveryReader {
  /** With fewer, the steps cost more than their loops. */
  static final int USUAL_EVENTS = 256;

  /** For each thread: about three milliseconds of work. */
  private static final int ROUND_EVENTS = 16 << 10;

  /**
   * The most that an event takes beyond its part of a block: its rows, its key twice, and three
   * prefixes.
   */
  private static final int MOST_DECODED_BYTES =
      44 + Arrivals.ROW_BYTES + 2 * Event.MAX_KEY_BYTES + 96;

  private final PartitionState state;
  private final Intake intake;
  private final List<Part> parts = new ArrayList<>();

  /** The blocks that are left of a batch that has been taken in part. */
  private @Nullable WireReader begun;

  /** The first batch that has not been taken in full. */
  private int next;

  /** What one thread decodes and screens at a time. */
  private final class Part {
    final BlockReader reader = new BlockReader();
    final Arrivals arrivals = new Arrivals(state, new EventColumns());
    final List<SavedBatch> blocks = new ArrayList<>();

    void decodeAndScreen(long fromMicros) {
      arrivals.clear();
      for (SavedBatch block : blocks) {
        reader.read(block.blocks(), arrivals.events, arrivals.keys);
      }
      blocks.clear();
      arrivals.screen(fromMicros);
    }
  }

  public DeliveryReader(PartitionState state, Intake intake) {
    this.state = state;
    this.intake = intake;
  }

  /**
   * Takes one round on the caller's thread, and returns the first batch that is not taken in full.
   * The next call must begin with that one. A snapshot's chunk is one batch, and may be far too
   * large for a round.
   *
   * @param fromMicros earlier copies have been here, or bear on nothing
   */
  public int takeRound(List<SavedBatch> batches, int first, long fromMicros) {
    next = first;
    Part part = part(0);
    EventColumns events = part.arrivals.events;
    part.arrivals.clear();
    while (events.count() < USUAL_EVENTS
        && events.roughSizeBytes() < EventPage.FULL_BYTES
        && hasBlock(batches)) {
      part.reader.read(blocks(batches), events, part.arrivals.keys);
    }
    hasBlock(batches);
    part.arrivals.screen(fromMicros);
    intake.take(List.of(part.arrivals), ForkJoin.NONE);
    return next;
  }

  /**
   * The same on several threads.
   *
   * @param partBytes how much of the blocks a thread takes at a time, at least
   * @param mostBytes what the round may take once it is decoded, beside one part
   */
  public int takeRound(
      List<SavedBatch> batches,
      int first,
      long fromMicros,
      ForkJoin forkJoin,
      int partBytes,
      long mostBytes) {
    next = first;
    List<Arrivals> round = new ArrayList<>();
    long events = 0;
    long bytes = 0;
    while (hasBlock(batches)
        && events < (long) ROUND_EVENTS * forkJoin.threads()
        && bytes + events * MOST_DECODED_BYTES <= mostBytes) {
      Part part = part(round.size());
      round.add(part.arrivals);
      for (long end = bytes + partBytes; bytes < end && hasBlock(batches); ) {
        WireReader in = blocks(batches);
        int start = in.position();
        events += part.reader.skip(in, part.arrivals.events);
        bytes += in.position() - start;
        part.blocks.add(new SavedBatch(in.array(), start, in.position() - start));
      }
    }
    ForkJoin used = round.size() > 1 ? forkJoin : ForkJoin.NONE;
    used.run(round.size(), number -> parts.get(number).decodeAndScreen(fromMicros));
    intake.take(round, used);
    return next;
  }

  /** Any partition may have one large batch, and then none for ever. */
  public void keepBuffersWithin(long mostBytes) {
    long bytes = intake.buffersBytes();
    for (int number = 0; number < parts.size(); number++) {
      bytes += parts.get(number).arrivals.memoryBytes() + parts.get(number).reader.memoryBytes();
      if (bytes > mostBytes) {
        parts.subList(number, parts.size()).clear();
      }
    }
    if (parts.isEmpty()) {
      intake.dropBuffers();
    }
  }

  private Part part(int number) {
    if (number == parts.size()) {
      parts.add(new Part());
    }
    return parts.get(number);
  }

  /** Steps over the batches that have been read to their ends. */
  private boolean hasBlock(List<SavedBatch> batches) {
    while (next < batches.size() && blocks(batches).remaining() == 0) {
      begun = null;
      next++;
    }
    return next < batches.size();
  }

  private WireReader blocks(List<SavedBatch> batches) {
    if (begun == null) {
      begun = batches.get(next).blocks();
    }
    return begun;
  }
}
