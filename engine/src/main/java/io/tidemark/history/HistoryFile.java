package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Reads one history file. Its calls block. A file that does not exist reads as an empty one.
 *
 * <pre>
 * header, block | header, block | ... | index | the index's length
 *                                     '--- once it is closed ---'
 * </pre>
 *
 * The index repeats every header, so either is enough to find a block. Each header, each block and
 * the index has a checksum of its own.
 */
final class HistoryFile implements Closeable {
  private static final int SEARCH_BYTES = 64 << 10;

  private final SeriesId series;
  private final Optional<Disk.File> file;

  HistoryFile(Disk disk, SeriesId series, String path) throws IOException {
    this.series = series;
    file = disk.openExisting(path);
  }

  static byte[] footer(FileIndex index) {
    WireWriter out = Checksums.prefixed(index.writeTo(new WireWriter()).toBytes());
    return out.int32(out.size()).toBytes();
  }

  boolean exists() {
    return file.isPresent();
  }

  /** The index of a closed file. If the one at its end is damaged, the headers give it. */
  FileIndex index() throws IOException {
    FileIndex saved = savedIndex();
    return saved.isEmpty() ? scan(sizeBytes()) : saved;
  }

  /** As {@link #index}, but the headers also give it if the disk refuses to read the file's end. */
  FileIndex readableIndex() throws IOException {
    try {
      return index();
    } catch (DiskUnavailableException e) {
      return scan(sizeBytes());
    }
  }

  /** Empty if it is damaged. */
  FileIndex savedIndex() throws IOException {
    try {
      long end = sizeBytes() - Integer.BYTES;
      int length = new WireReader(read(end, Integer.BYTES)).int32();
      FileIndex index = FileIndex.read(Checksums.verified(read(end - length, length)));
      boolean isForeign = !index.isEmpty() && !index.last().block().header().isOf(series);
      return isForeign ? FileIndex.EMPTY : index;
    } catch (MalformedException e) {
      return FileIndex.EMPTY;
    }
  }

  /**
   * Finds the blocks by their headers. In the part that was synced it steps over damage. Beyond
   * that it checks each block, and takes the first that is broken for the end of the file.
   */
  FileIndex scan(long syncedBytes) throws IOException {
    List<Location> found = new ArrayList<>();
    for (long offset = 0; offset < sizeBytes(); ) {
      Optional<Location> next = blockAt(offset);
      if (next.isPresent() && (offset < syncedBytes || isSound(next.get()))) {
        found.add(next.get());
        offset = next.get().endOffset();
      } else if (offset < syncedBytes) {
        offset = nextHeader(offset + 1, Math.min(syncedBytes, sizeBytes()));
      } else {
        break;
      }
    }
    return FileIndex.EMPTY.with(found);
  }

  /**
   * Reads a block and checks it.
   *
   * @throws MalformedException if it is damaged
   */
  StoredBlock read(Location location) throws IOException {
    byte[] stored = read(location.offset(), location.header().storedBytes());
    return new StoredBlock(location.header(), ByteBuffer.wrap(stored)).checked();
  }

  /** Some of a block's stored bytes, unchecked. Fewer if the block or the file ends first. */
  byte[] readPart(Location location, int offset, int maxBytes) throws IOException {
    int bytes = Math.min(maxBytes, location.header().storedBytes() - offset);
    return read(location.offset() + offset, bytes);
  }

  /** Whether the disk has an entry just as it was written, with the headers that a read skips. */
  boolean isSound(Entry entry) throws IOException {
    for (Location location : entry.locations(Range.ALL)) {
      if (location.isWritten() && !isSound(location)) {
        return false;
      }
    }
    return true;
  }

  private boolean isSound(Location location) throws IOException {
    try {
      read(location);
      byte[] frame = location.header().frame();
      return Arrays.equals(frame, read(location.offset() - frame.length, frame.length));
    } catch (MalformedException e) {
      return false;
    }
  }

  private Optional<Location> blockAt(long offset) throws IOException {
    long size = sizeBytes();
    WireReader in = new WireReader(read(offset, BlockHeader.MAX_FRAME_BYTES));
    return BlockHeader.readFrame(in)
        .filter(header -> header.isOf(series))
        .map(header -> new Location(header, offset + in.position()))
        .filter(location -> location.endOffset() <= size);
  }

  /** The offset of the next sound header, or {@code limit} if none begins before it. */
  private long nextHeader(long from, long limit) throws IOException {
    for (long start = from; start < limit; start += SEARCH_BYTES) {
      byte[] bytes = read(start, SEARCH_BYTES + BlockHeader.MAX_FRAME_BYTES);
      for (int at = 0; at < Math.min(bytes.length, SEARCH_BYTES) && start + at < limit; at++) {
        if (BlockHeader.readFrame(new WireReader(bytes, at, bytes.length - at)).isPresent()) {
          return start + at;
        }
      }
    }
    return limit;
  }

  /** Gives fewer bytes if the file is too short, and a checksum then shows that. */
  private byte[] read(long offset, int maxBytes) throws IOException {
    long length = offset < 0 ? 0 : Math.min(maxBytes, sizeBytes() - offset);
    byte[] bytes = new byte[(int) Math.max(0, length)];
    try {
      if (bytes.length > 0) {
        file.orElseThrow().read(offset, bytes, 0, bytes.length);
      }
      return bytes;
    } catch (EOFException cutShortMeanwhile) {
      return new byte[0];
    }
  }

  private long sizeBytes() throws IOException {
    return file.isPresent() ? file.get().sizeBytes() : 0;
  }

  @Override
  public void close() throws IOException {
    if (file.isPresent()) {
      file.get().close();
    }
  }
}
