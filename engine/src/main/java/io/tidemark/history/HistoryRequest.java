package io.tidemark.history;

import java.util.concurrent.CompletableFuture;

/** What a client may ask a node about one series. {@link HistoryService} gives the answers. */
public sealed interface HistoryRequest {
  /** Reaches one node. */
  interface Sender {
    /** The future fails if the node does not answer. */
    CompletableFuture<byte[]> send(HistoryRequest request);
  }

  SeriesId series();

  /** Asks for the {@link Coverage}. A lane's has all that the node knew to be committed. */
  record Extent(SeriesId series) implements HistoryRequest {}

  /** Asks for the last known {@link Boundary} whose reach and frontier are below these. */
  record Seek(SeriesId series, long reachMicros, long frontierMicros) implements HistoryRequest {}

  /**
   * Asks for the block that covers a position, and for those after it until they have so many
   * bytes. Each block of records comes before its attachments.
   *
   * @param skipped how many of them to leave out at that position
   */
  record Blocks(SeriesId series, long position, int skipped, int bytes) implements HistoryRequest {
    public static final int MAX_BYTES = 1 << 20;
  }
}
