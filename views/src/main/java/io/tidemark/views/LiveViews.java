package io.tidemark.views;

import io.tidemark.cluster.Schema;
import java.util.ArrayList;
import java.util.List;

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
      revisions.add(
          new LiveView.Revision(next.version(), fromMicros, ViewCodec.decode(next.view())));
    }
    return new LiveView(saved.id(), saved.sinceMicros(), List.copyOf(revisions));
  }
}
