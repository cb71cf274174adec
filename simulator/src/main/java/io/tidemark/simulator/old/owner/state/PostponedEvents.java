package io.tidemark.simulator.old.owner.state;

import io.tidemark.event.EventWriter;
import io.tidemark.host.Timing;
import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.DecodedBatch;
import io.tidemark.simulator.old.owner.archive.ScratchFile;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies that wait as bytes, mostly on the disk, because a shard has too many open windows. To the
 * partition state they are copies that have not come yet, so its frontier stays before them.
 *
 * <p>Copies that the first unfinished window may need never wait, if their windows fit. If not,
 * they are taken in the order of time, as fast as the windows before them are parked. Later ones go
 * to buckets of time, which are the longer the further ahead they lie, so there are few. The
 * earliest bucket is opened when it is needed or there is room. Its first copies are then taken,
 * and the others go to shorter buckets. Copies may come in any order, so neither step sorts them.
 */
public final class PostponedEvents {
  /** What may wait on the heap, for each window that may be open. */
  private static final long BUFFER_BYTES_BY_WINDOW = 160;

  private static final long MAX_BUFFER_BYTES = 1 << 20;

  private static final int LINK_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** A piece holds the link to the one before it, and then a run of events. */
  private record Link(ScratchFile.Piece piece, int checksum) {}

  private record Read(byte[] events, List<ScratchFile.Piece> pieces, @Nullable Link rest) {}

  private static final class Bucket {
    EventWriter filling = new EventWriter(0);

    /** Runs that are being written, or that the disk would not take. */
    WireWriter unwritten = new WireWriter();

    @Nullable Link last;

    /** No copy in it is earlier. */
    long fromMicros = Micros.NEVER;
  }

  private final PartitionState state;
  private final ShardJobs jobs;
  private final Loop loop;
  private final ScratchFile file;
  private final Runnable onProgress;
  private final long mostWindows;
  private final long bufferBytes;

  /** The length of the shortest buckets. */
  private final long stepMicros;

  /** By their starts. */
  private final TreeMap<Long, Bucket> buckets = new TreeMap<>();

  /** Earlier copies never wait. It only rises. */
  private long neededBeforeMicros = Micros.BEGINNING;

  /** While a bucket's copies are handed over, those before this are taken too. */
  private long openedBeforeMicros = Micros.BEGINNING;

  private long heldBytes;
  private boolean hasJob;
  private boolean wroteLast;
  private long retryAtMicros = Long.MIN_VALUE;

  /** {@code onProgress} is called when {@link #advance} may have more to do. */
  public PostponedEvents(
      PartitionState state, ShardJobs jobs, Loop loop, ScratchFile file, Runnable onProgress) {
    this.state = state;
    this.jobs = jobs;
    this.loop = loop;
    this.file = file;
    this.onProgress = onProgress;
    this.mostWindows = state.mostWindows();
    this.bufferBytes = Math.min(MAX_BUFFER_BYTES, mostWindows * BUFFER_BYTES_BY_WINDOW);
    this.stepMicros = Math.max(1, mostWindows / 8) * state.settings.windowMicros();
    followFinals();
  }

  private void followFinals() {
    long windowMicros = state.settings.windowMicros();
    long endMicros = state.firstUnstoredMicros() + windowMicros;
    // That window's last authorization, and the signals that may pair with it.
    long reachMicros = state.settings.maxUncertaintyMicros() / 2 + state.settings.withinMicros();
    long roomMicros = mostWindows / 2 * windowMicros;
    needBefore(endMicros + Math.min(reachMicros, roomMicros) + stepMicros);
    if (reachMicros > roomMicros && state.windowsToPark().isEmpty()) {
      needBefore(Math.min(endMicros + reachMicros, state.marks.settledBeforeMicros()) + stepMicros);
    }
  }

  private void needBefore(long timeMicros) {
    neededBeforeMicros =
        Math.max(neededBeforeMicros, (Math.floorDiv(timeMicros, stepMicros) + 1) * stepMicros);
  }

  /**
   * Has the copies of a range taken, once the finals have come near its start. They will, if the
   * shard has been given a frontier there. It may have to be called until they are.
   */
  public void want(long fromMicros, long untilMicros) {
    if (fromMicros < neededBeforeMicros) {
      needBefore(untilMicros);
    }
  }

  /** Keeps a stretch for later, or returns false if it is to be taken now. */
  boolean keeps(DecodedBatch batch, int from, int to) {
    if (state.heldWindows() < mostWindows && state.marks.postponedFromMicros() == Micros.NEVER) {
      return false;
    }
    long earliest = batch.events.earliest[from];
    long takenBefore = Math.max(neededBeforeMicros, openedBeforeMicros);
    if (earliest < takenBefore) {
      return false;
    }
    // A bucket is at most a quarter of its distance long, so it never starts before takenBefore.
    long length =
        stepMicros * Math.max(1, Long.highestOneBit((earliest - takenBefore) / stepMicros) / 4);
    Bucket bucket =
        buckets.computeIfAbsent(Math.floorDiv(earliest, length) * length, start -> new Bucket());
    heldBytes -= bucket.filling.size();
    batch.copyTo(bucket.filling, from, to);
    heldBytes += bucket.filling.size();
    bucket.fromMicros = Math.min(bucket.fromMicros, earliest);
    state.marks.postponeFrom(Math.min(state.marks.postponedFromMicros(), earliest));
    return true;
  }

  /** Whether the shard must take no more events until the disk has caught up. */
  public boolean isFull() {
    return heldBytes > 2 * bufferBytes;
  }

  /**
   * Hands over the copies whose turn has come, as long as {@code hasRoom}, and writes out what is
   * held. {@code taker} must offer each stretch to {@link #keeps}.
   */
  public void advance(BooleanSupplier hasRoom, Consumer<byte[]> taker) {
    followFinals();
    while (!hasJob && !buckets.isEmpty() && !jobs.isClosed()) {
      Map.Entry<Long, Bucket> first = buckets.firstEntry();
      boolean isDue = first.getKey() < neededBeforeMicros || state.heldWindows() < mostWindows;
      boolean mayWrite = heldBytes > bufferBytes && loop.nowMicros() >= retryAtMicros;
      // Reads and writes take turns, so that new events can't keep the needed ones waiting.
      if (isDue && (wroteLast || !(mayWrite || isFull())) && hasRoom.getAsBoolean()) {
        wroteLast = false;
        open(first.getKey(), first.getValue(), taker);
      } else if (mayWrite) {
        write();
      } else {
        return;
      }
    }
  }

  private void open(long startMicros, Bucket bucket, Consumer<byte[]> taker) {
    byte[] held = seal(bucket);
    if (held.length > 0) {
      bucket.unwritten = new WireWriter();
      heldBytes -= held.length;
      handOver(startMicros, held, taker);
    } else if (bucket.last != null) {
      read(startMicros, bucket, bucket.last, taker);
    }
    dropIfEmpty(startMicros, bucket);
  }

  /** Returns all that the bucket has on the heap. */
  private static byte[] seal(Bucket bucket) {
    bucket.unwritten.raw(bucket.filling.array(), 0, bucket.filling.size());
    bucket.filling = new EventWriter(0);
    return bucket.unwritten.toBytes();
  }

  /** What is not taken goes to later buckets, so none returns to its own. */
  private void handOver(long startMicros, byte[] events, Consumer<byte[]> taker) {
    openedBeforeMicros = startMicros + stepMicros;
    taker.accept(events);
    openedBeforeMicros = Micros.BEGINNING;
  }

  private void dropIfEmpty(long startMicros, Bucket bucket) {
    if (bucket.last == null && bucket.filling.size() + bucket.unwritten.size() == 0) {
      buckets.remove(startMicros);
      state.marks.postponeFrom(
          buckets.values().stream().mapToLong(one -> one.fromMicros).min().orElse(Micros.NEVER));
    }
  }

  private void read(long startMicros, Bucket bucket, Link last, Consumer<byte[]> taker) {
    hasJob = true;
    jobs.read(
        ShardJobs.Line.WRITE,
        archive -> readSome(last, bufferBytes),
        read -> {
          hasJob = false;
          // Two jobs, since only the second may be repeated.
          jobs.write(() -> read.pieces().forEach(file::free));
          jobs.write(file::deleteIfEmpty);
          bucket.last = read.rest();
          handOver(startMicros, read.events(), taker);
          dropIfEmpty(startMicros, bucket);
          onProgress.run();
        });
  }

  /** Runs in a job. */
  private static Read readSome(Link last, long enoughBytes) throws DamagedException {
    WireWriter events = new WireWriter();
    List<ScratchFile.Piece> pieces = new ArrayList<>();
    Link link = last;
    while (link != null && events.size() < enoughBytes) {
      ScratchFile.Piece piece = link.piece();
      byte[] bytes = new byte[piece.lengthBytes()];
      piece.read(0, bytes, bytes.length, link.checksum());
      pieces.add(piece);
      WireReader in = new WireReader(bytes);
      long offset = in.int64();
      int length = in.int32();
      int checksum = in.int32();
      events.raw(bytes, LINK_BYTES, bytes.length - LINK_BYTES);
      link =
          length == 0
              ? null
              : new Link(
                  new ScratchFile.Piece(piece.file(), piece.path(), offset, length), checksum);
    }
    return new Read(events.toBytes(), pieces, link);
  }

  private void write() {
    List<Bucket> held = new ArrayList<>();
    List<byte[]> pieces = new ArrayList<>();
    for (Bucket bucket : buckets.values()) {
      byte[] events = seal(bucket);
      if (events.length > 0) {
        Link last = bucket.last;
        held.add(bucket);
        pieces.add(
            new WireWriter()
                .int64(last == null ? 0 : last.piece().offset())
                .int32(last == null ? 0 : last.piece().lengthBytes())
                .int32(last == null ? 0 : last.checksum())
                .raw(events, 0, events.length)
                .toBytes());
      }
    }
    hasJob = true;
    jobs.run(
        ShardJobs.Line.WRITE,
        () -> writeAll(pieces),
        links -> {
          hasJob = false;
          for (int i = 0; i < links.size(); i++) {
            Bucket bucket = held.get(i);
            bucket.last = links.get(i);
            heldBytes -= bucket.unwritten.size();
            bucket.unwritten = new WireWriter();
          }
          wroteLast = links.size() == held.size();
          if (!wroteLast) {
            retryAtMicros = loop.nowMicros() + Timing.REFRESH_MICROS;
            loop.schedule(Timing.REFRESH_MICROS, onProgress);
          }
          onProgress.run();
        });
  }

  /** Runs in a job. It stops at the first piece that the disk will not take. */
  private List<Link> writeAll(List<byte[]> pieces) {
    List<Link> links = new ArrayList<>();
    for (byte[] bytes : pieces) {
      ScratchFile.Piece piece = file.write(bytes, bytes.length);
      if (piece == null) {
        break;
      }
      links.add(new Link(piece, Checksums.of(bytes, 0, bytes.length)));
    }
    return links;
  }
}
