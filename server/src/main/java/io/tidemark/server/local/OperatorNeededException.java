package io.tidemark.server.local;

import io.tidemark.server.runtime.SetupException;

/** The nodes of a local cluster run, but will not be ready until an operator gives a command. */
public final class OperatorNeededException extends SetupException {
  OperatorNeededException(String message) {
    super(message);
  }
}
