package io.tidemark.server.launch;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Touches the heap's memory shortly before it is needed. A virtual machine may take 5 ms for each
 * new megabyte, and would otherwise take them within the collector's pauses.
 *
 * <p>In a heap of a fixed size, G1 keeps new objects at the top, and fills the lowest free regions
 * with old ones. So this touches the top once, and the bottom to some way above what old objects
 * take. See journal/fresh-memory.md.
 */
final class EarlyTouch {
  private static final Logger LOG = LoggerFactory.getLogger("Node");

  /** One huge page. The process can map no other memory while a piece is being touched. */
  static final long PIECE_BYTES = 2 << 20;

  private static final int LOOK_EVERY_MILLIS = 200;

  /** The heap's memory, by offsets from its bottom. */
  interface Pages {
    long bytes();

    void touch(long offset, long bytes) throws IOException;
  }

  private final Pages pages;
  private final long youngBytes;
  private final LongSupplier oldBytes;

  /** All below the first and from the second on has been handed out to be touched. */
  private long bottom;

  private long top;

  EarlyTouch(Pages pages, long youngBytes, LongSupplier oldBytes) {
    this.pages = pages;
    this.youngBytes = youngBytes;
    this.oldBytes = oldBytes;
    top = pages.bytes() / PIECE_BYTES * PIECE_BYTES;
  }

  /** One thread touches about 200 MB a second there, and a busy owner's heap may grow faster. */
  static void start(G1Old old) {
    new Thread(
            () -> {
              try {
                var touch =
                    new EarlyTouch(HeapPages.ofThisProcess(), old.youngBytes(), old::usedBytes);
                touch.catchUp();
                int threads = Math.min(4, 1 + Runtime.getRuntime().availableProcessors() / 4);
                for (int n = 0; n < threads; n++) {
                  new Thread(touch::keepAhead, "touch").start();
                }
              } catch (IOException | LinkageError e) {
                giveUp(e);
              }
            },
            "touch")
        .start();
  }

  private void keepAhead() {
    try {
      while (true) {
        Thread.sleep(LOOK_EVERY_MILLIS);
        catchUp();
      }
    } catch (IOException | InterruptedException e) {
      giveUp(e);
    }
  }

  private static void giveUp(Throwable cause) {
    LOG.info(
        "The heap can't be touched ahead of its use, so pauses may be longer while it fills: {}",
        cause.toString());
  }

  /** Several threads may share this work. */
  void catchUp() throws IOException {
    for (long piece = nextPiece(); piece >= 0; piece = nextPiece()) {
      pages.touch(piece, PIECE_BYTES);
    }
  }

  private synchronized long nextPiece() {
    if (bottom >= top) {
      return -1;
    }
    // A collection copies survivors, up to an eighth, before it frees the rest.
    if (pages.bytes() - top < youngBytes + youngBytes / 8) {
      top -= PIECE_BYTES;
      return top;
    }
    long old = oldBytes.getAsLong();
    // While ids pile up, one collection promotes a third of the new objects.
    if (bottom < old + Math.max(youngBytes / 2, Math.min(old / 4, youngBytes))) {
      bottom += PIECE_BYTES;
      return bottom - PIECE_BYTES;
    }
    return -1;
  }
}
