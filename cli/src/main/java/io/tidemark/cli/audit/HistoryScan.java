package io.tidemark.cli.audit;

import java.io.IOException;

/** Reads saved copies in steps, in the order of time, abreast with others. */
interface HistoryScan {
  /** A step ends after so many bytes, even if it has not come as far as the others. */
  long STEP_BYTES = 8 << 20;

  /** Nothing that is still to be read is earlier. */
  long frontier();

  boolean isFinished();

  /** Takes one step. Returns false if that was too short for the frontier to reach the target. */
  boolean readTo(long targetMicros) throws IOException;
}
