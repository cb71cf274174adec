package io.tidemark.host;

import java.util.Arrays;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a {@link StateFile} for the node's loop, which it never blocks. One write is under way at
 * a time, and of the values that come meanwhile only the last is written. A write that the disk
 * refuses is tried again until it succeeds, and holds up nothing else.
 */
public final class StateSaver<T> {
  private static final Logger LOG = LoggerFactory.getLogger(StateSaver.class);

  private enum Status {
    SAVED,
    WRITING,
    RETRYING
  }

  private final Host host;
  private final StateFile<T> file;
  private final Consumer<T> onSaved;
  private final Worker worker;
  private Status status = Status.SAVED;
  private byte[] latest = {};
  private Runnable announceLatest = () -> {};

  public StateSaver(Host host, StateFile<T> file) {
    this(host, file, value -> {});
  }

  /**
   * @param onSaved is given each value that has become durable
   */
  public StateSaver(Host host, StateFile<T> file, Consumer<T> onSaved) {
    this.host = host;
    this.file = file;
    this.onSaved = onSaved;
    worker = host.worker(file.path(), host.loop());
  }

  /** Encodes the value at once, so it may change afterwards. A repeat of the last is ignored. */
  public void save(T value) {
    byte[] content = file.encode(value);
    if (!Arrays.equals(content, latest)) {
      latest = content;
      announceLatest = () -> onSaved.accept(value);
      if (status == Status.SAVED) {
        status = Status.WRITING;
        writeLatest();
      }
    }
  }

  /** Whether the last value that was given to {@link #save}, if any, is durable. */
  public boolean isSaved() {
    return status == Status.SAVED;
  }

  private void writeLatest() {
    byte[] content = latest;
    Runnable announce = announceLatest;
    worker.attempt(
        () -> {
          file.replace(host.disk(), content);
          return content;
        },
        written -> {
          status = Arrays.equals(written, latest) ? Status.SAVED : Status.WRITING;
          if (status == Status.WRITING) {
            writeLatest();
          }
          announce.run();
        },
        failure -> {
          if (status != Status.RETRYING) {
            LOG.info("Can't write {} for now: {}", file.path(), failure.getMessage());
          }
          status = Status.RETRYING;
          host.loop().schedule(Worker.RETRY_MICROS, this::writeLatest);
        });
  }
}
