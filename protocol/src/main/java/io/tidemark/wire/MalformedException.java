package io.tidemark.wire;

/** Bytes from a socket or a disk that do not follow their format. The only way a decoder fails. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }
}
