package io.tidemark.replay;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.ViewResult;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.views.EventRecord;
import io.tidemark.views.Frames;
import io.tidemark.views.MergedView;
import io.tidemark.views.View;
import io.tidemark.views.ViewTotals;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges the events of a view that gives a result for each, a key at a time, on one thread. */
final class EventSweep implements ViewSweep {
  private final int index;
  private final MergedView rules;
  private final View view;
  private final ViewResult.Origin origin;
  private final long widestMicros;
  private final ReplayResources resources;
  private final KeySweep.Wanted wanted;
  private final ExternalSorter results;
  private final GradeTally tally = new GradeTally();
  private final SortKey out = new SortKey();
  private final List<EventRecord> batch = new ArrayList<>();
  private long batchBytes;

  EventSweep(
      int index,
      MergedView rules,
      long widestMicros,
      ReplayResources resources,
      KeySweep.Wanted wanted,
      ExternalSorter results) {
    this.index = index;
    this.rules = rules;
    this.widestMicros = widestMicros;
    this.resources = resources;
    this.wanted = wanted;
    this.results = results;
    view = rules.view();
    origin = ResultRows.originOf(view);
  }

  @Override
  public void sweep(StepRows rows) throws IOException {
    tally.beginKey();
    if (view.hasFrame()) {
      sweepFrames(rows);
    }
    while (rows.endMicros() != StepRows.NONE) {
      WireReader record = rows.takeRecord();
      judge(new EventRecord(record.array(), record.position(), record.remaining()), null);
    }
  }

  /** The events, a batch and the distinct values each get a third of the memory. */
  private void sweepFrames(StepRows rows) throws IOException {
    long mostBytes = resources.windowBytes() / 3;
    Frames frames = new Frames(view, widestMicros);
    try (KeyEvents events = new KeyEvents(resources.scratch(), mostBytes)) {
      events.fill(rows);
      events.forEach(
          event -> {
            if (batchBytes > mostBytes) {
              judgeBatch(frames, events, mostBytes);
            }
            batch.add(event);
            batchBytes += Frames.bytesInBatch(view, event);
          });
      judgeBatch(frames, events, mostBytes);
    }
  }

  private void judgeBatch(Frames frames, KeyEvents events, long mostBytes) throws IOException {
    frames.find(batch, events, mostBytes, this::judge);
    batch.clear();
    batchBytes = 0;
  }

  private void judge(EventRecord event, @Nullable ViewTotals frame) throws IOException {
    long edgeMicros = view.hop().stepOf(event.latest()) + view.hop().stepMicros();
    long endMicros = wanted.endOfEvent(index, event.midpoint(), edgeMicros);
    EventRecord.Judged judged = event.in(view, frame);
    AlertGrade grade = rules.ruleAt(endMicros).grade(judged);
    tally.countEvent(grade);
    if (wanted.test(index, endMicros, true, grade != AlertGrade.NONE)) {
      results.add(ResultRows.encode(index, judged.result(grade, origin).cutAt(endMicros), out));
    }
  }

  @Override
  public ReplayReport.ViewSummary summary() {
    return tally.summary(view.name());
  }
}
