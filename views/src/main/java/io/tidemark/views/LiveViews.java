package io.tidemark.views;

import io.tidemark.cluster.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Decodes the views of one cluster's schemas, each revision once. It is for one thread. */
public final class LiveViews {
  private int version;
  private List<LiveView> views = List.of();

  /** Gives the same list for as long as the schema is the same. */
  public List<LiveView> of(Schema schema) {
    if (schema.version() != version) {
      views = schema.views().stream().map(this::decode).toList();
      version = schema.version();
    }
    return views;
  }

  public LiveView decode(Schema.SavedView saved) {
    List<LiveView.Revision> revisions = new ArrayList<>();
    views.stream()
        .filter(known -> known.id() == saved.id())
        .flatMap(known -> known.revisions().stream())
        .limit(saved.revisions().size())
        .forEach(revisions::add);
    for (Schema.Revision next :
        saved.revisions().subList(revisions.size(), saved.revisions().size())) {
      long fromMicros = Math.max(saved.fromMicros(), next.fromMicros());
      ReadPlan plan = ReadPlan.of(next.view());
      View view =
          plan.defect() == null || revisions.isEmpty()
              ? plan.view()
              : withoutRule(revisions.get(revisions.size() - 1).view());
      revisions.add(new LiveView.Revision(next.version(), fromMicros, view, plan.defect()));
    }
    return new LiveView(saved.id(), saved.sinceMicros(), List.copyOf(revisions));
  }

  /** The earlier revisions' windows are computed by the newest one's WHERE and values. */
  private static View withoutRule(View view) {
    int[] same = IntStream.range(0, view.aggregates().size()).toArray();
    return view.with(view.aggregates(), same, AlertRule.never());
  }
}
