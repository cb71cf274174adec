package io.tidemark.cli.use;

import io.tidemark.result.Status;

/** What the commands that use a cluster exit with, beyond every command's 1 and 2. */
final class ExitCodes {
  static final int OK = 0;

  /** The cluster answered, but with no: not saved, not final, not ready or not found. */
  static final int NO = 3;

  /** The event that was looked up was not saved, and never will be. */
  static final int NEVER = 4;

  /** The answer will never be final, since a loss was accepted. Asking again is of no use. */
  static final int INCOMPLETE = 5;

  static final String USUAL =
      "1 if the cluster can't be reached or the output can't be written; 2 for a bad option.";

  private ExitCodes() {}

  static int of(Status status) {
    return switch (status) {
      case FINAL -> OK;
      case PROVISIONAL -> NO;
      case INCOMPLETE -> INCOMPLETE;
    };
  }
}
