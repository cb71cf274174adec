package io.tidemark.server.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a peer sends on one connection and its stripes. Live messages come out in the order in
 * which the {@link WideLink} took them, whichever way they came. Bulk comes out beside them.
 */
final class LinkReader {
  /** Beyond this, a connection that runs ahead of the others is not read until they catch up. */
  private static final long MAX_HELD_BYTES = 16 << 20;

  private final Consumer<byte[]> liveReceiver;
  private final Consumer<byte[]> bulkReceiver;

  /** Messages, and switches, that have come by the way whose turn it is not. */
  private final Queue<byte[]> waiting = new ArrayDeque<>(0);

  private final List<PeerSocket> paused = new ArrayList<>(0);
  private @Nullable StripedReader live;
  private @Nullable StripedReader bulk;
  private int bulkStream;
  private boolean stripesHaveTheTurn;
  private long waitingBytes;
  private int secondsWaiting;

  LinkReader(Consumer<byte[]> liveReceiver, Consumer<byte[]> bulkReceiver) {
    this.liveReceiver = liveReceiver;
    this.bulkReceiver = bulkReceiver;
  }

  long heldBytes() {
    return waitingBytes
        + (live == null ? 0 : live.heldBytes())
        + (bulk == null ? 0 : bulk.heldBytes());
  }

  /** Takes a frame of the main connection, which is a message or a switch. */
  void takePlain(byte[] frame) {
    takeLive(frame, false);
  }

  void takePiece(Piece piece, PeerSocket from) {
    StripedReader reader = readerOf(piece.stream());
    if (reader == null) {
      return;
    }
    if (reader.take(piece)) {
      resume();
    } else if (reader.heldBytes() > MAX_HELD_BYTES && !from.isPaused()) {
      // Each connection's pieces are in order, so the missing one is not behind this one.
      from.setPaused(true);
      paused.add(from);
    }
  }

  private void resume() {
    paused.forEach(socket -> socket.setPaused(false));
    paused.clear();
  }

  /** Null for a stream of bulk that has been given up. */
  private @Nullable StripedReader readerOf(int stream) {
    if (stream == Piece.LIVE) {
      live = live == null ? new StripedReader(frame -> takeLive(frame, true)) : live;
      return live;
    }
    if (stream > bulkStream) {
      bulkStream = stream;
      bulk = new StripedReader(bulkReceiver);
      resume();
    }
    return stream == bulkStream ? bulk : null;
  }

  private void takeLive(byte[] frame, boolean isStriped) {
    if (isStriped != stripesHaveTheTurn) {
      waiting.add(frame);
      waitingBytes += frame.length;
      return;
    }
    secondsWaiting = 0;
    pass(frame);
    while (isStriped != stripesHaveTheTurn && !waiting.isEmpty()) {
      waitingBytes -= waiting.element().length;
      pass(waiting.remove());
    }
  }

  private void pass(byte[] frame) {
    if (frame.length == 1 && frame[0] == WideLink.SWITCH) {
      stripesHaveTheTurn = !stripesHaveTheTurn;
    } else {
      liveReceiver.accept(frame);
    }
  }

  /** Call it once a second. Returns for how many something has been missing that others follow. */
  int age() {
    secondsWaiting = waiting.isEmpty() ? 0 : secondsWaiting + 1;
    return Math.max(
        secondsWaiting, Math.max(live == null ? 0 : live.age(), bulk == null ? 0 : bulk.age()));
  }
}
