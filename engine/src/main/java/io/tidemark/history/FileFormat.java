package io.tidemark.history;

import io.tidemark.history.FileIndex.Location;
import io.tidemark.host.Disk;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The layout of a history file, and the ways to read one. Every call blocks.
 *
 * <pre>
 * header, block | header, block | ... | index | the index's length
 *                                     '--- once it is closed ---'
 * </pre>
 *
 * The index repeats every header, so either is enough to find a block. Each header, each block and
 * the index has a checksum of its own.
 */
final class FileFormat {
  private static final int SEARCH_BYTES = 64 << 10;

  private FileFormat() {}

  static byte[] footer(FileIndex index) {
    WireWriter out = Checksums.prefixed(index.writeTo(new WireWriter()).toBytes());
    return out.int32(out.size()).toBytes();
  }

  /** The index of a closed file. If the one at its end is damaged, the headers give it. */
  static FileIndex index(Disk.File file, SeriesId series) throws IOException {
    Optional<FileIndex> saved = savedIndex(file, series);
    return saved.isPresent() ? saved.get() : scan(file, series, file.sizeBytes());
  }

  /** Empty if it is damaged. */
  static Optional<FileIndex> savedIndex(Disk.File file, SeriesId series) throws IOException {
    try {
      long end = file.sizeBytes() - Integer.BYTES;
      int length = new WireReader(read(file, end, Integer.BYTES)).int32();
      return Optional.of(FileIndex.read(Checksums.verified(read(file, end - length, length))))
          .filter(
              index -> !index.isEmpty() && index.last().block().header().series().equals(series));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /**
   * Finds the blocks by their headers. In the part that was synced it steps over damage. Beyond
   * that it checks each block, and takes the first that is broken for the end of the file.
   */
  static FileIndex scan(Disk.File file, SeriesId series, long syncedBytes) throws IOException {
    List<Location> found = new ArrayList<>();
    for (long offset = 0; offset < file.sizeBytes(); ) {
      Optional<Location> next = blockAt(file, series, offset);
      if (next.isPresent() && (offset < syncedBytes || isSound(file, next.get()))) {
        found.add(next.get());
        offset = next.get().endOffset();
      } else if (offset < syncedBytes) {
        offset = nextHeader(file, offset + 1, Math.min(syncedBytes, file.sizeBytes()));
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
  static StoredBlock block(Disk.File file, Location location) throws IOException {
    BlockHeader header = location.header();
    byte[] stored = read(file, location.offset(), header.storedBytes());
    return new StoredBlock(header, ByteBuffer.wrap(stored)).checked();
  }

  /** Whether both a block and the header before it are as the index says. */
  static boolean isSound(Disk.File file, Location location) throws IOException {
    try {
      block(file, location);
      byte[] frame = location.header().frame();
      return Arrays.equals(frame, read(file, location.offset() - frame.length, frame.length));
    } catch (MalformedException e) {
      return false;
    }
  }

  private static Optional<Location> blockAt(Disk.File file, SeriesId series, long offset)
      throws IOException {
    long size = file.sizeBytes();
    WireReader in = new WireReader(readUpTo(file, offset, BlockHeader.MAX_FRAME_BYTES));
    return BlockHeader.readFrame(in)
        .filter(header -> header.series().equals(series))
        .map(header -> new Location(header, offset + in.position()))
        .filter(location -> location.endOffset() <= size);
  }

  /** The offset of the next sound header, or {@code limit} if none begins before it. */
  private static long nextHeader(Disk.File file, long from, long limit) throws IOException {
    for (long start = from; start < limit; start += SEARCH_BYTES) {
      byte[] bytes = readUpTo(file, start, SEARCH_BYTES + BlockHeader.MAX_FRAME_BYTES);
      for (int at = 0; at < Math.min(bytes.length, SEARCH_BYTES) && start + at < limit; at++) {
        if (BlockHeader.readFrame(new WireReader(bytes, at, bytes.length - at)).isPresent()) {
          return start + at;
        }
      }
    }
    return limit;
  }

  /** A reader beside a running node may find that the file has just been cut short. */
  private static byte[] readUpTo(Disk.File file, long offset, int maxBytes) throws IOException {
    try {
      return read(file, offset, (int) Math.min(maxBytes, file.sizeBytes() - offset));
    } catch (MalformedException e) {
      return new byte[0];
    }
  }

  private static byte[] read(Disk.File file, long offset, int length) throws IOException {
    if (offset < 0 || length < 0 || offset > file.sizeBytes() - length) {
      throw new MalformedException("The file is too short.");
    }
    try {
      byte[] bytes = new byte[length];
      file.read(offset, bytes, 0, length);
      return bytes;
    } catch (EOFException e) {
      throw new MalformedException("The file is too short.");
    }
  }
}
