package io.tidemark.host;

import java.util.Arrays;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a {@link StateFile} for the node's loop, which it never blocks. One write is under way at
 * a time, and of the values that come meanwhile only the last is written. A write that the disk
 * refuses is tried again until it succeeds, and holds up nothing else.
 *
 * <p>It also reads the file again and again, and writes it anew if it has been harmed.
 */
public final class StateSaver<T> {
  private static final Logger LOG = LoggerFactory.getLogger(StateSaver.class);

  private static final long SCRUB_PAUSE_MICROS = Timing.GIVE_UP_MICROS;

  /** One failed read may be a lack of descriptors. So many in a row may be a bad sector. */
  private static final int MAX_FAILED_READS = 3;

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

  /** What was last written, or else found by the first read. No bytes if neither. */
  private byte[] onDisk = {};

  private int failedReads;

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
    scrub();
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

  /** In place of a first {@link #save}: the file has that value, and is written anew if harmed. */
  public void guard(T value) {
    onDisk = file.encode(value);
    latest = onDisk;
  }

  /** Whether the last value that was given to {@link #save}, if any, is durable. */
  public boolean isSaved() {
    return status == Status.SAVED;
  }

  /** The worker runs jobs in order, so a read sees all writes that have called back before it. */
  private void scrub() {
    worker.attempt(
        () -> file.soundContent(host.disk()),
        found -> {
          failedReads = 0;
          onDisk = onDisk.length == 0 ? found : onDisk;
          afterScrub(!Arrays.equals(found, onDisk));
        },
        failure -> afterScrub(++failedReads >= MAX_FAILED_READS));
  }

  private void afterScrub(boolean isHarmed) {
    if (isHarmed && onDisk.length > 0 && status == Status.SAVED) {
      LOG.warn("The file {} is damaged, missing or unreadable, and is written anew.", file.path());
      latest = onDisk;
      announceLatest = () -> {};
      status = Status.WRITING;
      writeLatest();
    }
    host.loop().schedule(SCRUB_PAUSE_MICROS, this::scrub);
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
          onDisk = written;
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
