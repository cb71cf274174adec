package io.tidemark.server.limits;

/** Why a client was refused something, or lost its connection. The message is for that client. */
public final class LimitException extends RuntimeException {
  public enum Kind {
    /** All clients together hold as much as the node allows. */
    NODE_FULL,
    /** The caller's token holds its whole share. */
    TOKEN_FULL,
    /** This one request needs more than its caller could ever get. */
    TOO_LARGE,
    TIMED_OUT
  }

  private final Kind kind;

  LimitException(Kind kind, String detail) {
    super(detail, null, false, false);
    this.kind = kind;
  }

  static LimitException callIsOver() {
    return new LimitException(Kind.TIMED_OUT, "The call is over.");
  }

  public Kind kind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
