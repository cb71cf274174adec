package io.tidemark.server.transport;

/**
 * Tells a connection that delivers from one that only takes bytes. TCP can't: a proxy that is stuck
 * acknowledges them, and so does a reader that waits for the end of a frame with a damaged length.
 *
 * <p>Whoever has heard a message and has nothing to say sends a sign of life. So a writer that
 * hears nothing for some seconds knows that the connection is dead in one direction or both.
 */
final class ConnectionWatch {
  static final int UNANSWERED_SECONDS = 5;

  /** Part of a frame counts if it has that much. Pings that a bad length swallows have less. */
  private static final int PROGRESS_BYTES = 64 << 10;

  private final int patienceSeconds;
  private boolean awaitsAnswer;
  private int secondsUnanswered;
  private boolean owesAnswer;
  private int secondsOwed;
  private long bytesSinceHeard;

  ConnectionWatch(int patienceSeconds) {
    this.patienceSeconds = patienceSeconds;
  }

  /** For messages, and not for signs of life, which get no answer. */
  void noteSent() {
    awaitsAnswer = true;
    noteAnswered();
  }

  void noteAnswered() {
    owesAnswer = false;
    secondsOwed = 0;
  }

  void noteBytes(int count) {
    bytesSinceHeard += count;
    if (bytesSinceHeard >= PROGRESS_BYTES) {
      noteMessage();
    }
  }

  void noteMessage() {
    noteSignOfLife();
    owesAnswer = true;
  }

  void noteSignOfLife() {
    awaitsAnswer = false;
    secondsUnanswered = 0;
    bytesSinceHeard = 0;
  }

  /** Call it once a second. */
  void age() {
    secondsUnanswered += awaitsAnswer ? 1 : 0;
    secondsOwed += owesAnswer ? 1 : 0;
  }

  boolean isAnswerDue() {
    return secondsOwed > 1;
  }

  boolean isDead() {
    return secondsUnanswered > patienceSeconds;
  }
}
