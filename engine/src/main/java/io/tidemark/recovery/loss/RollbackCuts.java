package io.tidemark.recovery.loss;

import io.tidemark.lane.Trail;
import io.tidemark.lane.fenced.SoundEntry;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Has every copy of each lane that has gone back searched against every participant's {@link
 * Trail}. The lane is cut at the earliest of the outcomes, so all copies agree up to there.
 */
final class RollbackCuts {
  private final Calls.Group calls;
  private final NavigableMap<Integer, Report> reports;
  private final Consumer<Map<Integer, List<SoundEntry>>> done;
  private final Map<Integer, List<SoundEntry>> found = new HashMap<>();
  private int unanswered;

  /** {@code done} gets the outcomes by lane. */
  RollbackCuts(
      Calls.Group calls,
      NavigableMap<Integer, Report> reports,
      Consumer<Map<Integer, List<SoundEntry>>> done) {
    this.calls = calls;
    this.reports = reports;
    this.done = done;
  }

  void start(List<LaneRemains> rolledBack) {
    unanswered = 1;
    for (LaneRemains lane : rolledBack) {
      for (int witness : reports.keySet()) {
        unanswered++;
        calls.ask(
            witness,
            Calls.Kind.READ_TRAIL,
            out -> request(out, witness, lane),
            Trail::read,
            trail -> {
              lane.copiesWithEntries().forEach(copy -> search(lane, copy, trail));
              noteAnswer();
            });
      }
    }
    noteAnswer();
  }

  private void search(LaneRemains lane, int copy, Trail trail) {
    unanswered++;
    calls.ask(
        copy,
        Calls.Kind.SEARCH_LOG,
        out -> trail.writeTo(request(out, copy, lane).bool(lane.isLongest(copy))),
        in -> in.list(SoundEntry::read),
        outcome -> {
          found.computeIfAbsent(lane.lane(), first -> new ArrayList<>()).addAll(outcome);
          noteAnswer();
        });
  }

  private WireWriter request(WireWriter out, int node, LaneRemains lane) {
    return out.int64(Objects.requireNonNull(reports.get(node)).token()).varint(lane.lane());
  }

  private void noteAnswer() {
    if (--unanswered == 0) {
      done.accept(found);
    }
  }
}
