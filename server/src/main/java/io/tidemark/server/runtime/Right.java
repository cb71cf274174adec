package io.tidemark.server.runtime;

/** What a token may allow. */
public enum Right {
  SEND,
  READ,
  ADMINISTER
}
