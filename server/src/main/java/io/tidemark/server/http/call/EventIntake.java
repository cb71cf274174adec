package io.tidemark.server.http.call;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipts;
import io.tidemark.host.Counters;
import java.util.concurrent.CompletableFuture;

/** Where posted events go: into a node's engine, or through a gateway. Any thread may call it. */
public interface EventIntake {
  Layout layout();

  Counters counters();

  /** {@code readBy} has given the events' added fields their positions. */
  CompletableFuture<Receipts> submit(EventWriter run, Schema readBy, HttpCall call);

  /** Whether that schema surely has every statement that has been answered. */
  CompletableFuture<Boolean> confirmNewest(Schema schema);
}
