package io.tidemark.event;

import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/** What became of one copy. */
public sealed interface Receipt {
  /**
   * It is on a majority of its lane's disks. Two are equal if their stamps are.
   *
   * @param identity that of the cluster which has saved it. A restored cluster has another than its
   *     parent, and has none of what that saves afterwards. It is 0 if unknown
   */
  record Saved(Stamp stamp, int identity) implements Receipt {
    public Saved(Stamp stamp) {
      this(stamp, 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Saved saved && stamp.equals(saved.stamp);
    }

    @Override
    public int hashCode() {
      return stamp.hashCode();
    }
  }

  /**
   * It was not saved.
   *
   * @param busy whose events are too many, if it is refused as overloaded while others are taken
   */
  record Refused(Refusal refusal, String detail, @Nullable BusyKeys busy) implements Receipt {
    public Refused(Refusal refusal, String detail) {
      this(refusal, detail, null);
    }
  }

  /**
   * It may or may not have been saved. Sending it again with the same {@code sent} is always safe.
   *
   * @param sent the event's, as the client gives it back; null in a node's own receipt, and for an
   *     event that went with only its own stamp
   */
  record Unknown(String detail, @Nullable Long sent) implements Receipt {
    public Unknown(String detail) {
      this(detail, null);
    }
  }
}
