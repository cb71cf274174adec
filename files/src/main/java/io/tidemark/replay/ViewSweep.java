package io.tidemark.replay;

import java.io.IOException;

/** Computes one view's results on one thread. */
interface ViewSweep {
  /** Takes all the rows of the key that they are at. */
  void sweep(StepRows rows) throws IOException;

  ReplayReport.ViewSummary summary();
}
