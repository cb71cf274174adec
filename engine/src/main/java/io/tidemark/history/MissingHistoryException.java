package io.tidemark.history;

import java.io.IOException;

/**
 * Some positions can't be read on this node: they are damaged, in a gap, removed or not yet stored.
 * A call to the disk that merely fails is none of these, and passes through as a {@link
 * io.tidemark.host.DiskUnavailableException}.
 */
public final class MissingHistoryException extends IOException {
  private static final long serialVersionUID = 1;

  private final long from;
  private final long until;

  public MissingHistoryException(Range range, String message) {
    super(message);
    from = range.from();
    until = range.until();
  }

  /** The position that was asked for, and those of its neighbours that are known to be missing. */
  public Range range() {
    return new Range(from, until);
  }
}
