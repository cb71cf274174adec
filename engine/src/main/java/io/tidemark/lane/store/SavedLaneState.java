package io.tidemark.lane.store;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The bytes that a lane's protocol has saved. They are cut into pieces that fit in headers, so that
 * a start finds them in the summaries, and damage to them is repaired like that of any header.
 *
 * <p>A piece has the whole length as its {@code number}, its own place as its {@code term}, and 16
 * bytes in {@code frontier} and {@code reach}. The state changes only with the last piece.
 */
final class SavedLaneState {
  private static final int PIECE_BYTES = 16;

  interface Recorder {
    void record(long length, long offset, long firstHalf, long secondHalf);
  }

  private byte[] bytes = new byte[0];
  private ByteBuffer draft = ByteBuffer.allocate(0);

  static void cut(byte[] state, Recorder recorder) {
    if (state.length > LaneLog.MAX_STATE_BYTES) {
      throw new IllegalArgumentException("A lane's state has " + state.length + " bytes.");
    }
    ByteBuffer padded = padded(state.length).put(state).clear();
    while (padded.hasRemaining()) {
      recorder.record(state.length, padded.position(), padded.getLong(), padded.getLong());
    }
  }

  void apply(RecordHeader piece) {
    if (piece.term() == 0 && piece.number() <= LaneLog.MAX_STATE_BYTES) {
      draft = padded((int) piece.number());
    }
    if (piece.term() == draft.position() && draft.hasRemaining()) {
      draft.putLong(piece.frontier()).putLong(piece.reachMicros());
      if (!draft.hasRemaining()) {
        bytes = Arrays.copyOf(draft.array(), (int) Math.min(piece.number(), draft.capacity()));
      }
    }
  }

  byte[] bytes() {
    return bytes.clone();
  }

  private static ByteBuffer padded(int length) {
    return ByteBuffer.allocate((length / PIECE_BYTES + 1) * PIECE_BYTES);
  }
}
