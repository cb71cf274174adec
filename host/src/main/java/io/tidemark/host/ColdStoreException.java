package io.tidemark.host;

import java.io.IOException;

/**
 * A call to the {@link ObjectStore} failed, and may succeed if it is made again. The message is for
 * the operator, and has no secret.
 */
public final class ColdStoreException extends DiskUnavailableException {
  private static final long serialVersionUID = 1;

  private final String reason;

  public ColdStoreException(String reason) {
    super(new IOException(reason));
    this.reason = reason;
  }

  @Override
  public String getMessage() {
    return reason;
  }
}
