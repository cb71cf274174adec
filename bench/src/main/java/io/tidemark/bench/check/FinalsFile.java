package io.tidemark.bench.check;

import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.workload.KeyStyle;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Keeps every block as it came, unread, in a scratch file, and compares key by key. */
public final class FinalsFile implements ReceivedFinals, Closeable {
  private static final int MAX_WAITING_BLOCKS = 100_000;

  private record Kept(
      int subscriber,
      Stage stage,
      ResultBlock label,
      int length,
      CompletableFuture<Long> position) {}

  private final FileChannel file;
  private final Set<String> busiest;
  private final Map<Long, List<Kept>> byWindow = new HashMap<>();

  /** Writes happen elsewhere, or a slow disk would be timed as a slow final. */
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING_BLOCKS),
          new ThreadPoolExecutor.CallerRunsPolicy());

  private long size;

  public FinalsFile(Path path, List<String> busiest) throws IOException {
    this.busiest = Set.copyOf(busiest);
    file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  @Override
  public synchronized void keep(int subscriber, Stage stage, ResultBlock block) {
    long position = size;
    size += block.bytes().length;
    CompletableFuture<Long> written =
        CompletableFuture.supplyAsync(() -> write(block.bytes(), position), writer);
    byWindow
        .computeIfAbsent(block.window(), window -> new ArrayList<>())
        .add(
            new Kept(
                subscriber, stage, withBytes(block, new byte[0]), block.bytes().length, written));
  }

  @Override
  public void compare(
      long window, Int2ObjectMap<ResultFigures> expected, KeyStyle style, FailureLog failures) {
    WindowComparison comparison = new WindowComparison(window, expected, style, busiest, failures);
    for (Kept kept : keptFor(window)) {
      comparison.add(kept.subscriber, kept.stage, withBytes(kept.label, read(kept)));
    }
    comparison.finish();
  }

  private synchronized List<Kept> keptFor(long window) {
    return List.copyOf(byWindow.getOrDefault(window, List.of()));
  }

  private static ResultBlock withBytes(ResultBlock block, byte[] bytes) {
    return new ResultBlock(
        block.partition(), block.window(), block.stage(), block.hasPairs(), bytes);
  }

  private long write(byte[] bytes, long position) {
    try {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest, position + rest.position());
      }
      return position;
    } catch (IOException e) {
      throw new UncheckedIOException("The received finals could not be kept for the check.", e);
    }
  }

  private byte[] read(Kept kept) {
    ByteBuffer bytes = ByteBuffer.allocate(kept.length);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, kept.position.join() + bytes.position()) < 0) {
          throw new IOException("The file of received finals ends early.");
        }
      }
      return bytes.array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    writer.shutdownNow();
    file.close();
  }
}
