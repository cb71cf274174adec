package io.tidemark.kafka;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refused records that wait on disk, in chunks of one partition. Nothing is synced, and the files
 * go with the process: no offset is committed beyond such a record, so Kafka gives it again.
 */
final class Overflow {
  private static final Logger LOG = LoggerFactory.getLogger(Overflow.class);

  private static final int CHUNK_BYTES = 1 << 20;

  /** A file goes once its last chunk has, so that a long queue gives its room back as it moves. */
  private static final long FILE_BYTES = 64 << 20;

  /** Other programs need the disk too. */
  private static final long LEFT_FREE_BYTES = 256 << 20;

  private static final class ChunkFile {
    final FileChannel channel;
    long sizeBytes;
    int chunks;

    ChunkFile(Path folder) throws IOException {
      Path path = Files.createTempFile(folder, "tidemark-refused-", "");
      channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
  }

  private static final class Chunk {
    final long firstOffset;
    final ChunkFile file;
    final long position;
    final int length;
    final long checksum;

    /** Kafka has lost the records from here on. */
    long cutOffset = Long.MAX_VALUE;

    Chunk(long firstOffset, ChunkFile file, ByteBuffer bytes) {
      this.firstOffset = firstOffset;
      this.file = file;
      position = file.sizeBytes;
      length = bytes.remaining();
      checksum = checksumOf(bytes);
    }
  }

  private final Path folder;
  private final Map<TopicPartition, PriorityQueue<Chunk>> chunks = new HashMap<>();
  private @Nullable ChunkFile newest;

  Overflow(Path folder) {
    this.folder = folder;
  }

  Set<TopicPartition> partitions() {
    return Set.copyOf(chunks.keySet());
  }

  /** Of the partition's first record here, or the greatest number. */
  long firstOffset(TopicPartition partition) {
    PriorityQueue<Chunk> all = chunks.get(partition);
    return all == null ? Long.MAX_VALUE : all.element().firstOffset;
  }

  /** Stores one chunk from the start of those, which are in order. Returns how many that took. */
  int store(TopicPartition partition, List<RefusedRecord> records) throws IOException {
    var out = new WireWriter();
    int count = 0;
    while (count < Math.min(records.size(), LateRecords.MAX_ROUND) && out.size() < CHUNK_BYTES) {
      records.get(count++).writeTo(out);
    }
    if (Files.getFileStore(folder).getUsableSpace() < LEFT_FREE_BYTES) {
      throw new IOException("The disk of " + folder + " is nearly full.");
    }
    if (newest == null || newest.sizeBytes >= FILE_BYTES) {
      newest = new ChunkFile(folder);
    }
    ChunkFile file = newest;
    ByteBuffer bytes = ByteBuffer.wrap(out.array(), 0, out.size());
    var chunk = new Chunk(records.get(0).record().offset(), file, bytes);
    file.chunks++;
    try {
      while (bytes.hasRemaining()) {
        file.channel.write(bytes, chunk.position + bytes.position());
      }
    } catch (IOException e) {
      release(chunk);
      throw e;
    }
    file.sizeBytes += chunk.length;
    chunks
        .computeIfAbsent(
            partition, any -> new PriorityQueue<>(Comparator.comparingLong(one -> one.firstOffset)))
        .add(chunk);
    return count;
  }

  /** Takes out the chunk that has the partition's first record. */
  List<RefusedRecord> takeFirst(TopicPartition partition) throws IOException {
    PriorityQueue<Chunk> all = requireNonNull(chunks.get(partition));
    Chunk chunk = all.element();
    ByteBuffer bytes = ByteBuffer.allocate(chunk.length);
    while (bytes.hasRemaining()) {
      if (chunk.file.channel.read(bytes, chunk.position + bytes.position()) < 0) {
        throw new EOFException("A temporary file was cut short.");
      }
    }
    if (checksumOf(bytes.flip()) != chunk.checksum) {
      throw new IOException("A temporary file is damaged.");
    }
    release(all.remove());
    if (all.isEmpty()) {
      chunks.remove(partition);
    }
    List<RefusedRecord> records = new ArrayList<>();
    for (var in = new WireReader(bytes.array()); in.remaining() > 0; ) {
      records.add(RefusedRecord.read(partition, in));
    }
    records.removeIf(one -> one.record().offset() >= chunk.cutOffset);
    return records;
  }

  void dropFrom(TopicPartition partition, long offset) {
    PriorityQueue<Chunk> all = chunks.get(partition);
    if (all == null) {
      return;
    }
    for (Chunk chunk : all) {
      chunk.cutOffset = Math.min(chunk.cutOffset, offset);
      if (chunk.firstOffset >= offset) {
        release(chunk);
      }
    }
    all.removeIf(chunk -> chunk.firstOffset >= offset);
    if (all.isEmpty()) {
      chunks.remove(partition);
    }
  }

  private void release(Chunk chunk) {
    if (--chunk.file.chunks > 0) {
      return;
    }
    if (chunk.file == newest) {
      newest = null;
    }
    try {
      chunk.file.channel.close();
    } catch (IOException e) {
      LOG.warn("A temporary file may keep its room until the process ends. {}", e.toString());
    }
  }

  private static long checksumOf(ByteBuffer bytes) {
    var sum = new CRC32C();
    sum.update(bytes.duplicate());
    return sum.getValue();
  }
}
