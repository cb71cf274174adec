package io.tidemark.client;

import io.tidemark.event.EventCursor;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.wire.MalformedException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What is known of each event of a batch, from all its attempts together. */
final class BatchOutcomes {
  private static final Receipt NOT_AT_CHOSEN_NODE =
      new Receipt.Refused(
          Refusal.UNAVAILABLE,
          "The chosen node did not take it in time, and another's frontier has passed it. Send it again.");

  private final byte[] run;
  private final int count;
  private final Receipt[] known;

  /** Neither saved nor refused for good. */
  private final BitSet wanted = new BitSet();

  /** In an attempt that ended without saying whether it saved them. */
  private final BitSet doubtful = new BitSet();

  /** Behind the frontier of a node other than the chosen one, which may have a hold for them. */
  private final BitSet passedElsewhere = new BitSet();

  BatchOutcomes(byte[] run, int count) {
    this.run = run;
    this.count = count;
    this.known = new Receipt[count];
    wanted.set(0, count);
  }

  /** Whether a receipt leaves nothing to gain from another try. */
  static boolean isConclusive(Receipt receipt) {
    return receipt instanceof Receipt.Saved
        || (receipt instanceof Receipt.Refused refused && !refused.refusal().tryAnotherNode());
  }

  static boolean isBehindFrontier(Receipt receipt) {
    return receipt instanceof Receipt.Refused refused
        && refused.refusal() == Refusal.FRONTIER_PASSED;
  }

  /** Takes an attempt's end, in the terms of {@link BatchListener#onAttempt}. */
  void record(int @Nullable [] positions, @Nullable Receipts receipts) {
    record(positions, receipts, true);
  }

  /** {@code frontierDecides} is false if another node's frontier may be further back. */
  void record(int @Nullable [] positions, @Nullable Receipts receipts, boolean frontierDecides) {
    int carried = positions == null ? count : positions.length;
    Receipt[] each = receipts == null ? null : receipts.toArray(carried);
    for (int i = 0; i < carried; i++) {
      int position = positions == null ? i : positions[i];
      Receipt receipt = each == null ? null : each[i];
      if (receipt == null || receipt instanceof Receipt.Unknown) {
        doubtful.set(position);
      } else if (!frontierDecides && isBehindFrontier(receipt)) {
        passedElsewhere.set(position);
        if (known[position] == null) {
          known[position] = NOT_AT_CHOSEN_NODE;
        }
      } else if (wanted.get(position)
          || (receipt instanceof Receipt.Saved && !isCertain(position))) {
        known[position] = receipt;
        wanted.set(position, !isConclusive(receipt));
      }
    }
  }

  boolean wantsResend() {
    return !wanted.isEmpty();
  }

  /** Whether only the chosen node may still take the events that are left. */
  boolean needsChosenNode() {
    return wanted.stream().allMatch(passedElsewhere::get);
  }

  /** Whether only the chosen node may still take some of them. */
  boolean anyNeedsChosenNode() {
    return wanted.intersects(passedElsewhere);
  }

  /** The events to send again; null for all. */
  int @Nullable [] toResend() {
    if (wanted.cardinality() == count) {
      return null;
    }
    int[] positions = new int[wanted.cardinality()];
    for (int i = 0, position = -1; i < positions.length; i++) {
      position = wanted.nextSetBit(position + 1);
      positions[i] = position;
    }
    return positions;
  }

  /** Whether no attempt that is still open could change the outcome. */
  boolean isCertain() {
    int position = 0;
    while (position < count && isCertain(position)) {
      position++;
    }
    return position == count;
  }

  /** Saved, or so wrong in itself that every node refuses every copy. */
  private boolean isCertain(int position) {
    return known[position] instanceof Receipt.Saved
        || (known[position] instanceof Receipt.Refused refused
            && (refused.refusal() == Refusal.MALFORMED
                || refused.refusal() == Refusal.TOO_UNCERTAIN));
  }

  /** {@code trouble} is why the last attempt without receipts failed. */
  Receipts outcome(String trouble) {
    // Only an event in doubt is told its 'sent'.
    EventCursor events = new EventCursor(run, 0, doubtful.isEmpty() ? 0 : run.length);
    Receipt usual = outcome(0, nextSent(events), trouble);
    Map<Integer, Receipt> exceptions = new HashMap<>();
    for (int position = 1; position < count; position++) {
      Receipt receipt = outcome(position, nextSent(events), trouble);
      if (!Objects.equals(receipt, usual)) {
        exceptions.put(position, receipt);
      }
    }
    return new Receipts(usual, exceptions);
  }

  /** A run that was given to {@code trySend} may be broken, and must still get its outcome. */
  private static @Nullable Long nextSent(EventCursor events) {
    try {
      return events.next() && events.hasSent() ? events.sent() : null;
    } catch (MalformedException e) {
      return null;
    }
  }

  private Receipt outcome(int position, @Nullable Long sent, String trouble) {
    Receipt receipt = known[position];
    if (doubtful.get(position) && !isCertain(position)) {
      String last =
          receipt instanceof Receipt.Refused refused
              ? "Another was refused: " + refused.detail()
              : trouble;
      return new Receipt.Unknown(
          "A copy may have been saved, or may yet be; look the event up until the answer is final, or send it again with the same "
              + (sent == null ? "stamp" : "'sent', " + sent)
              + ". "
              + last,
          sent);
    }
    return receipt != null
        ? receipt
        : new Receipt.Refused(Refusal.UNAVAILABLE, "No node could be reached. " + trouble);
  }
}
