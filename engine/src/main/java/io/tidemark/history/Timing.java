package io.tidemark.history;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;

/**
 * The times by which history is kept. All follow from one.
 *
 * @param answerMicros how long a peer may take to answer, beside the time on the wire
 */
record Timing(long answerMicros) {
  static Timing of(Settings settings) {
    return new Timing(settings.paced(Micros.SECOND));
  }

  /** How often each series is looked at. */
  long tickMicros() {
    return answerMicros / 10;
  }

  /** How often a node asks for what nobody has offered. */
  long surveyMicros() {
    return answerMicros / 2;
  }

  /** How often a node that is no longer needed asks whether it may delete its files. */
  long releaseSurveyMicros() {
    return 2 * answerMicros;
  }

  /** A reader that was turned away asks again well within this time, or has gone. */
  long awaitedMicros() {
    return 3 * answerMicros;
  }
}
