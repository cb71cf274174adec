package io.tidemark.server.runtime;

/** What a token may allow. */
public enum Permission {
  SEND,
  READ,
  /** To keep a frontier back, which delays every final of the cluster. */
  HOLD,
  ADMINISTER
}
