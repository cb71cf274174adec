package io.tidemark.simulator.check;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;

/** Every {@code keep} that has been in force, and until when. */
final class AgreedKeeps {
  /** By the time from which it was in force. One whose change was lost has still been. */
  private final Map<Long, Period> periods = new HashMap<>();

  private record Period(long keepMicros, long untilMicros) {}

  /** Takes each layout. If a loss has taken a change back, the earlier value goes on. */
  void note(Layout layout) {
    long sinceMicros = Micros.BEGINNING;
    long keepMicros = layout.founding().settings().keepMicros();
    for (Proposal one : layout.history()) {
      if (one.change() instanceof MemberChange.Configure change
          && change.values().containsKey("keep")) {
        periods.put(sinceMicros, new Period(keepMicros, one.timeMicros()));
        sinceMicros = one.timeMicros();
        keepMicros = Micros.parse(change.values().get("keep"));
      }
    }
    periods.put(sinceMicros, new Period(keepMicros, Micros.NEVER));
  }

  /** The shortest that passed that time while it was in force, or 0 if none did. */
  long shortestThatPassed(long timeMicros) {
    return periods.values().stream()
        .filter(one -> one.keepMicros > 0 && timeMicros + one.keepMicros <= one.untilMicros)
        .mapToLong(Period::keepMicros)
        .min()
        .orElse(0);
  }
}
