package io.tidemark.testkit.world;

import io.tidemark.cluster.KeyHash;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.Slices;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file as the process sees it, as the durable copy has it, and the changes that lie between. */
final class SimulatedFile implements Disk.File {
  /** A real hole is free, but one here takes heap. */
  private static final int LARGEST_HOLE = 2 << 20;

  private static final int SECTOR = 512;
  private static final int BLOCK = 4096;

  /** A write, or with no bytes a truncation. */
  private record Change(int position, byte @Nullable [] bytes) {}

  /** A read of any of these fails. */
  private record BadBytes(long from, long until) {}

  private final SimulatedDisk disk;
  private final FileImage durable;
  private final List<Change> unsynced = new ArrayList<>();
  private final List<BadBytes> bad = new ArrayList<>();
  private final BitSet sharedBlocks = new BitSet(0);
  private FileImage cache;
  private Disk.FileTimes times;

  SimulatedFile(SimulatedDisk disk, FileImage durable, Disk.FileTimes times) {
    this.times = times;
    this.disk = disk;
    this.durable = durable;
    cache = durable.copy();
  }

  @Override
  public long sizeBytes() {
    return cache.size();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) throws EOFException {
    disk.beforeRead();
    if (position + length > sizeBytes()) {
      throw new EOFException(length + " bytes at " + position + " of " + sizeBytes());
    }
    if (!bad.isEmpty()
        && bad.stream().anyMatch(one -> position < one.until && one.from < position + length)) {
      throw new DiskUnavailableException(new SimulatedDisk.Failure("Input/output error"));
    }
    cache.read((int) position, into, offset, length);
    disk.bill(MachineUsage.DISK_BYTES_READ, into, offset, length);
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) throws IOException {
    if (position - sizeBytes() > LARGEST_HOLE) {
      throw new IOException("A write at " + position + " lies far beyond the file's end.");
    }
    disk.beforeWrite(position + length - sizeBytes(), KeyHash.hash(from, offset, length));
    if (!sharedBlocks.isEmpty()) {
      unshare((int) (position / BLOCK), blocksOf(position + length));
    }
    disk.bill(MachineUsage.DISK_BYTES_WRITTEN, from, offset, length);
    times = disk.timesOfWrite();
    cache.write(Math.toIntExact(position), from, offset, length);
    unsynced.add(new Change((int) position, Arrays.copyOfRange(from, offset, offset + length)));
  }

  private void unshare(int fromBlock, int untilBlock) {
    if ((long) sharedBlocks.get(fromBlock, untilBlock).cardinality() * BLOCK > disk.freeBytes()) {
      throw new DiskUnavailableException(new SimulatedDisk.NoSpace());
    }
    sharedBlocks.clear(fromBlock, untilBlock);
  }

  void shareBlocks() {
    sharedBlocks.set(0, blocksOf(sizeBytes()));
  }

  private static int blocksOf(long bytes) {
    return (int) ((bytes + BLOCK - 1) / BLOCK);
  }

  /** As on a real disk, zeros take the place of whatever else is in the last block. */
  @Override
  public void appendToLog(long position, Slices bytes) throws IOException {
    int end = Math.toIntExact(position + bytes.sizeBytes());
    byte[] rest = new byte[Math.max(0, Math.min(-end & BLOCK - 1, cache.size() - end))];
    cache.read(end, rest, 0, rest.length);
    byte[] zeros = new byte[rest.length];
    writeOnce(position, Arrays.equals(rest, zeros) ? bytes : new Slices().add(bytes).add(zeros));
  }

  @Override
  public void truncate(long size) {
    disk.beforeChange();
    if (size < sizeBytes()) {
      times = disk.timesOfWrite();
      cache.resize((int) size);
      unsynced.add(new Change((int) size, null));
    }
  }

  @Override
  public void sync() throws IOException {
    disk.beforeSync(this);
    for (Change change : unsynced) {
      apply(change);
      if (change.bytes != null) {
        durable.share(cache, change.position, change.position + change.bytes.length);
      }
    }
    unsynced.clear();
  }

  @Override
  public void close() {}

  boolean hasUnsyncedChanges() {
    return !unsynced.isEmpty();
  }

  /** From now on all its bytes are one write that has not been synced. */
  void forgetDurableBytes() {
    byte[] bytes = new byte[Math.toIntExact(sizeBytes())];
    cache.read(0, bytes, 0, bytes.length);
    apply(new Change(0, null));
    unsynced.add(new Change(0, bytes));
  }

  Disk.FileTimes times() {
    return times;
  }

  FileImage durable() {
    return durable;
  }

  /** Returns what ends that. */
  Runnable refuseReads(long from, long until) {
    BadBytes bytes = new BadBytes(from, until);
    bad.add(bytes);
    return () -> bad.remove(bytes);
  }

  void flip(int position, int mask) {
    cache.flip(position, mask);
    durable.flip(position, mask);
  }

  void losePower(RandomGenerator random) {
    abandonUnsynced(random);
    cache = durable.copy();
  }

  /**
   * Loses all the unsynced changes, or none, or treats each by itself. The cache keeps them all.
   */
  void abandonUnsynced(RandomGenerator random) {
    if (unsynced.isEmpty()) {
      return;
    }
    int luck = random.nextInt(4);
    for (Change change : unsynced) {
      int outcome = luck < 2 ? luck : random.nextInt(3);
      if (outcome == 1) {
        apply(change);
      } else if (outcome == 2 && change.bytes != null) {
        tear(change.position, change.bytes, random);
      }
    }
    unsynced.clear();
  }

  private void apply(Change change) {
    if (change.bytes == null) {
      durable.resize(change.position);
    } else {
      durable.write(change.position, change.bytes, 0, change.bytes.length);
    }
  }

  /** Keeps a write's first bytes, or some of its sectors. */
  private void tear(int position, byte[] bytes, RandomGenerator random) {
    int length = bytes.length;
    if (random.nextBoolean()) {
      durable.write(position, bytes, 0, random.nextInt(length + 1));
      return;
    }
    durable.resize(Math.max(durable.size(), position + length));
    int done = 0;
    while (done < length) {
      int part = Math.min(length - done, SECTOR - (position + done) % SECTOR);
      if (random.nextBoolean()) {
        durable.write(position + done, bytes, done, part);
      }
      done += part;
    }
  }
}
