package io.tidemark.replay;

import static java.util.Objects.requireNonNull;

import io.tidemark.views.EventRecord;
import io.tidemark.views.Frames;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One key's {@link EventRecord}s in the order of their {@code earliest}, to be read any number of
 * times. Those that don't fit in memory go to a file.
 */
final class KeyEvents implements Frames.Members, AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;

  interface Sink {
    void accept(EventRecord event) throws IOException;
  }

  /** Records, each after its length. {@code held} is null if they are in the file. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
  private record Block(long lastMicros, byte @Nullable [] held, long offset, int length) {}

  private final Path scratch;
  private final long mostBytes;
  private final List<Block> blocks = new ArrayList<>();
  private final WireWriter open = new WireWriter();
  private @Nullable RandomAccessFile file;
  private @Nullable Path path;
  private long heldBytes;

  KeyEvents(Path scratch, long mostBytes) {
    this.scratch = scratch;
    this.mostBytes = mostBytes;
  }

  /** Takes all records of the key that the rows are at. */
  void fill(StepRows rows) throws IOException {
    while (rows.endMicros() != StepRows.NONE) {
      long earliest = rows.endMicros();
      WireReader record = rows.takeRecord();
      open.varint(record.remaining()).raw(record.array(), record.position(), record.remaining());
      if (rows.endMicros() == StepRows.NONE || open.size() >= Math.min(BLOCK_BYTES, mostBytes)) {
        endBlock(earliest);
      }
    }
  }

  private void endBlock(long lastMicros) throws IOException {
    if (heldBytes < mostBytes) {
      heldBytes += open.size();
      blocks.add(new Block(lastMicros, open.toBytes(), 0, open.size()));
    } else {
      if (file == null) {
        path = Files.createTempFile(scratch, "events", null);
        file = new RandomAccessFile(path.toFile(), "rw");
      }
      blocks.add(new Block(lastMicros, null, file.getFilePointer(), open.size()));
      file.write(open.array(), 0, open.size());
    }
    open.clear();
  }

  /** The sink may read them too. */
  void forEach(Sink sink) throws IOException {
    scan(Long.MIN_VALUE, Long.MAX_VALUE, sink);
  }

  @Override
  public void read(long fromMicros, long toMicros, Consumer<EventRecord> sink) throws IOException {
    scan(fromMicros, toMicros, sink::accept);
  }

  private void scan(long fromMicros, long toMicros, Sink sink) throws IOException {
    for (Block block : blocks.subList(firstReaching(fromMicros), blocks.size())) {
      for (WireReader in = new WireReader(bytesOf(block)); in.remaining() > 0; ) {
        int length = in.natural();
        EventRecord event = new EventRecord(in.array(), in.skip(length), length);
        if (event.earliest() > toMicros) {
          return;
        } else if (event.earliest() >= fromMicros) {
          sink.accept(event);
        }
      }
    }
  }

  private int firstReaching(long timeMicros) {
    int low = 0;
    for (int high = blocks.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (blocks.get(middle).lastMicros() < timeMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private byte[] bytesOf(Block block) throws IOException {
    if (block.held() != null) {
      return block.held();
    }
    byte[] bytes = new byte[block.length()];
    requireNonNull(file).seek(block.offset());
    file.readFully(bytes);
    return bytes;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      Files.delete(requireNonNull(path));
    }
  }
}
