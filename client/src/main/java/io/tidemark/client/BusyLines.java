package io.tidemark.client;

import io.tidemark.cluster.KeyHash;
import io.tidemark.event.BusyKeys;
import io.tidemark.event.Receipt;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys and partitions that nodes have lately refused as busy. Each has a line of its own, so
 * that other keys' events don't wait behind theirs, and together they get only part of the client's
 * room. It belongs to the loop, but any thread may wait for room and look keys up.
 */
final class BusyLines {
  /** A line takes new events for this long after its last refusal. */
  private static final long KEPT_MICROS = 5 * Micros.SECOND;

  private final Loop loop;
  private final IntSupplier partitions;
  private final long mostBytes;
  private final List<Line> lines = new CopyOnWriteArrayList<>();
  private long heldBytes;
  private volatile int opened;

  BusyLines(Loop loop, IntSupplier partitions, long mostBytes) {
    this.loop = loop;
    this.partitions = partitions;
    this.mostBytes = mostBytes;
  }

  /** Takes a refusal that names busy keys, and returns their line. */
  Line learn(Receipt.Refused refusal, BusyKeys busy) {
    Line line = lines.stream().filter(one -> one.busy.equals(busy)).findFirst().orElse(null);
    if (line == null) {
      line = new Line(busy, refusal);
      // A key's own line comes before its partition's.
      lines.add(busy.key() == null ? lines.size() : 0, line);
      opened = opened() + 1;
    }
    line.refusedAtMicros = loop.nowMicros();
    return line;
  }

  /** Forgets the lines whose keys are no longer refused, and says whether any is left. */
  boolean any() {
    if (!lines.isEmpty()) {
      long now = loop.nowMicros();
      lines.removeIf(line -> now - line.refusedAtMicros > KEPT_MICROS);
    }
    return !lines.isEmpty();
  }

  /** How many lines there have ever been. */
  int opened() {
    return opened;
  }

  /** The line for a key with this hash, or null if it is not busy. */
  @Nullable Line lineOf(long hash) {
    Finder finder = finder();
    return finder.lineAt(finder.placeOf(hash));
  }

  /** Lines that have lapsed count until {@link #any} is asked. */
  boolean isEmpty() {
    return lines.isEmpty();
  }

  Finder finder() {
    return new Finder(lines.toArray(new Line[0]), partitions.getAsInt());
  }

  /** The lines of one moment. Each has a place, and the last place is for all other keys. */
  static final class Finder {
    private final Line[] lines;
    private final int partitions;

    private Finder(Line[] lines, int partitions) {
      this.lines = lines;
      this.partitions = partitions;
    }

    int places() {
      return lines.length + 1;
    }

    int placeOf(long hash) {
      int partition = KeyHash.partition(hash, partitions);
      int place = 0;
      while (place < lines.length && !lines[place].takes(hash, partition)) {
        place++;
      }
      return place;
    }

    @Nullable Line lineAt(int place) {
      return place < lines.length ? lines[place] : null;
    }
  }

  synchronized boolean isFull() {
    return heldBytes >= mostBytes;
  }

  /** Waits while a key is busy and the lines are full. Every deadline makes room. */
  void awaitRoom(String key) {
    if (isEmpty() || lineOf(KeyHash.hash(key)) == null) {
      return;
    }
    boolean interrupted = false;
    synchronized (this) {
      while (isFull()) {
        try {
          wait();
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void hold(long moreBytes) {
    heldBytes += moreBytes;
    if (moreBytes < 0 && !isFull()) {
      notifyAll();
    }
  }

  /** Where the events of one busy key, or of one busy partition, wait. */
  final class Line {
    private final BusyKeys busy;
    private final long keyHash;
    private final Receipt.Refused refusal;
    private final Map<Integer, InFlightLimiter> limiters = new HashMap<>();
    private long refusedAtMicros;

    private Line(BusyKeys busy, Receipt.Refused refusal) {
      this.busy = busy;
      this.refusal = refusal;
      keyHash = busy.key() == null ? 0 : KeyHash.hash(busy.key());
    }

    private boolean takes(long hash, int partition) {
      return busy.key() == null ? busy.partition() == partition : keyHash == hash;
    }

    /** All nodes refuse these events alike, so each waits for the one that it was sent to. */
    InFlightLimiter limiterAt(int node) {
      return limiters.computeIfAbsent(node, only -> InFlightLimiter.ofOneNode(only, loop));
    }

    Receipt.Refused refusal() {
      return refusal;
    }

    /** So many bytes have joined it or, if this is negative, have left. */
    void hold(long moreBytes) {
      BusyLines.this.hold(moreBytes);
    }
  }
}
