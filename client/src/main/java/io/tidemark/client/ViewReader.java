package io.tidemark.client;

import io.tidemark.cluster.Schema;
import io.tidemark.event.Field;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.FreshResult;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the view of one name, whichever version has the window. Any thread may use it. */
public final class ViewReader {
  private record Newest(int schemaVersion, ViewOutline outline) {}

  private final TidemarkClient client;
  private final ViewOutline first;
  private volatile @Nullable Newest newest;

  ViewReader(TidemarkClient client, ViewOutline first) {
    this.client = client;
    this.first = first;
  }

  /** That of the newest version that this client has heard of. */
  public ViewOutline outline() {
    Schema schema = client.layout().schema();
    Newest known = newest;
    if (known == null || known.schemaVersion() != schema.version()) {
      known = new Newest(schema.version(), ViewOutline.find(schema, first.name()).orElse(first));
      newest = known;
    }
    return known.outline();
  }

  /**
   * Names a key for {@link TidemarkClient#fresh}, which checks it.
   *
   * @param values a String, a Long or an Integer for each column of GROUP BY
   */
  public ViewLookUp key(Object... values) {
    return new ViewLookUp(this, Arrays.asList(values.clone()));
  }

  /** As {@link TidemarkClient#fresh}, for one key. */
  public CompletableFuture<FreshResult> fresh(List<?> key) {
    return client.fresh(List.of(key(key.toArray()))).thenApply(results -> results.get(0));
  }

  private ViewOutline outlineAt(long endMicros) {
    return ViewOutline.find(client.layout().schema(), first.name(), endMicros).orElse(first);
  }

  /**
   * A key's result in the newest final window, with zeros if it was idle. If the newest version has
   * none after {@code wait}, that is an earlier version's with the same key. With neither, it is
   * the open window as it stands.
   *
   * @param key a String, a Long or an Integer for each column of GROUP BY
   * @throws IllegalArgumentException if the key does not fit the view
   */
  public CompletableFuture<ViewResult> result(List<?> key, Duration wait) {
    return result(key, Query.KeyOfView.NEWEST, wait);
  }

  /**
   * The same in the window that ends at {@code endMicros}: final, or as it stands after {@code
   * wait}. It fails with an {@link IncompleteException} where a loss was accepted.
   */
  public CompletableFuture<ViewResult> result(List<?> key, long endMicros, Duration wait) {
    ViewOutline view = outlineAt(endMicros);
    ViewKey checked = keyOf(view, key);
    int partition = view.partitionOf(checked, client.layout().partitions());
    return client
        .ask(new Query.KeyOfView(partition, view.id(), checked, endMicros), wait)
        .thenCompose(
            answer ->
                AlertSubscription.OVER.equals(answer)
                    ? client
                        .fetchSchema()
                        .thenCompose(
                            newest ->
                                outlineAt(endMicros).id() == view.id()
                                    ? resultIn(answer)
                                    : result(key, endMicros, wait))
                    : resultIn(answer));
  }

  private static CompletableFuture<ViewResult> resultIn(Answer answer) {
    return CompletableFuture.completedFuture(
        Answers.expect(Answer.ViewResults.class, answer).results().get(0));
  }

  /**
   * Delivers each alert from that place on exactly once, whichever nodes fail meanwhile, and
   * however often the view is replaced.
   *
   * @param from {@link AlertPosition#before} a time, or an earlier stream's position
   */
  public AlertStream subscribe(AlertPosition from, AlertStream.Listener listener) {
    return client.subscribe(first, from, listener);
  }

  static ViewKey keyOf(ViewOutline outline, List<?> key) {
    if (outline.whyNoKeys() != null) {
      throw new IllegalArgumentException(outline.whyNoKeys());
    }
    List<Field> columns = outline.keyColumns();
    if (key.size() != columns.size() || key.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException(
          "The key is %s. Give a value for each of %s."
              .formatted(key, columns.stream().map(Field::name).toList()));
    }
    List<Object> values = new ArrayList<>();
    for (Object given : key) {
      Object value = given instanceof Integer small ? Long.valueOf(small) : given;
      String fault = columns.get(values.size()).fault(value);
      if (fault != null) {
        throw new IllegalArgumentException(fault);
      }
      values.add(value);
    }
    return ViewKey.of(values);
  }
}
