package io.tidemark.membership;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.event.Event;
import io.tidemark.history.Ranges;

/**
 * The times in which a statement may have been in force that an accepted loss has taken away. Each
 * range lasts until its loss, so all that was saved or computed under such a statement lies within.
 */
public record LostStatements(Ranges times) {
  public static final LostStatements NONE = new LostStatements(Ranges.NONE);

  /** It may have been compiled against a lost statement, or have been overtaken by one. */
  boolean voids(Proposal proposal) {
    return proposal.change() instanceof MemberChange.Define
        && times.contains(proposal.timeMicros());
  }

  /**
   * A saved event without the values of lost fields, whose positions later fields may have. No lane
   * takes a field before its frontier has passed the statement that adds it.
   */
  public Event withoutLostFields(Event event, Layout layout) {
    if (event.fields().isEmpty() || !times.contains(event.savedStamp().earliest())) {
      return event;
    }
    return event.withFirstFields(
        layout.history().stream()
            .takeWhile(one -> one.timeMicros() <= event.savedStamp().earliest())
            .mapToInt(
                one ->
                    one.change() instanceof MemberChange.Define define ? define.added().size() : 0)
            .sum());
  }
}
