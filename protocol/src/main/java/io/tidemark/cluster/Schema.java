package io.tidemark.cluster;

import io.tidemark.event.AddedField;
import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What SQL statements have made of a cluster: its added fields and its views, each in the order of
 * its making. It is part of the {@link Layout}, so all nodes have the same. Fields are never
 * removed, so a newer schema can name those of any older event.
 *
 * @param version how many {@link MemberChange.Define}s have been accepted
 * @param lastViewId the highest {@link SavedView#id} so far
 * @param savedBytes the size of all those changes, which every node keeps
 * @param replaced the earlier views of the present ones' names, oldest first
 */
public record Schema(
    int version,
    List<Field> fields,
    List<SavedView> views,
    long lastViewId,
    long savedBytes,
    List<ReplacedView> replaced) {
  public static final Schema EMPTY = new Schema(0, List.of(), List.of(), 0, 0);

  /** The objection to a change that was compiled against another schema. */
  public static final String OVERTAKEN = "Other statements came first.";

  /** Of one script's changes, which ride on every feed. */
  public static final int MAX_CHANGE_BYTES = 256 << 10;

  /** Nodes greet each other with all changes. Views can still be dropped at this limit. */
  public static final int MAX_SAVED_BYTES = 8 << 20;

  /**
   * A view, for as long as its state is kept.
   *
   * @param id never that of another view, or of this one before it was dropped or changed in more
   *     than HAVING. It is at least its proposal's time, so not even a lost view's is used again
   * @param revisions oldest first. They differ only in HAVING
   */
  public record SavedView(long id, List<Revision> revisions) {
    public long sinceMicros() {
      return revisions.get(0).fromMicros();
    }

    public Revision newest() {
      return revisions.get(revisions.size() - 1);
    }

    public String name() {
      return newest().view().name();
    }
  }

  /** It grades the windows that end after {@code fromMicros}, which is later than its proposal. */
  public record Revision(long fromMicros, CompiledView view) {}

  /**
   * A view that still gives its last alerts, and the one that has taken its name.
   *
   * @param untilMicros the first edge of the cluster's windows at which the successor has begun
   */
  public record ReplacedView(SavedView view, SavedView successor, long untilMicros) {}

  /** One in which no view has been replaced. */
  public Schema(
      int version, List<Field> fields, List<SavedView> views, long lastViewId, long savedBytes) {
    this(version, fields, views, lastViewId, savedBytes, List.of());
  }

  public Optional<ReplacedView> replaced(long id) {
    return replaced.stream().filter(one -> one.view().id() == id).findFirst();
  }

  /** The earlier views of that name, oldest first. */
  public List<ReplacedView> replaced(String name) {
    return replaced.stream().filter(one -> one.view().name().equalsIgnoreCase(name)).toList();
  }

  /** The field that was added under exactly that name. */
  public Optional<AddedField> field(String name) {
    for (int position = 0; position < fields.size(); position++) {
      if (fields.get(position).name().equals(name)) {
        return Optional.of(new AddedField(position, fields.get(position)));
      }
    }
    return Optional.empty();
  }

  /** Whether it has a name for each of the event's fields. If not, a newer schema may. */
  public boolean covers(Event event) {
    return event.fields().size() <= fields.size();
  }

  /** The fields that an event has, in order. This schema must {@linkplain #covers cover} it. */
  public Map<String, Object> named(Event event) {
    Map<String, Object> named = new LinkedHashMap<>();
    for (int position = 0; position < event.fields().size(); position++) {
      Object value = fields.get(position).shown(event.fields().get(position));
      if (value != null) {
        named.put(fields.get(position).name(), value);
      }
    }
    return named;
  }

  /** What is wrong with an event's fields, or null. */
  public @Nullable String fault(Event event) {
    if (!covers(event)) {
      return "The event has %d added fields, and the cluster %d."
          .formatted(event.fields().size(), fields.size());
    }
    String fault = null;
    for (int position = 0; position < event.fields().size() && fault == null; position++) {
      fault = fields.get(position).fault(event.fields().get(position));
    }
    return fault;
  }

  /** The compiler has checked the rest, against this very schema. */
  Optional<String> objection(MemberChange.Define change) {
    if (change.schemaVersion() != version) {
      return Optional.of(OVERTAKEN);
    }
    Set<String> names = new HashSet<>(Event.MEMBERS);
    int bytes = sizeOf(change);
    if (fields.size() + change.added().size() > AddedFields.MAX_FIELDS
        || !joined(fields, change.added()).stream()
            .allMatch(field -> names.add(field.name().toLowerCase(Locale.ROOT)))) {
      return Optional.of("There would be too many fields, or two of one name.");
    } else if (bytes > MAX_CHANGE_BYTES) {
      return Optional.of(
          "These statements take %d bytes when saved; the limit is %d. Run fewer at a time, or shorten them."
              .formatted(bytes, MAX_CHANGE_BYTES));
    } else if (!change.views().isEmpty() && savedBytes + bytes > MAX_SAVED_BYTES) {
      return Optional.of(
          "A cluster saves at most %d bytes of views in its life, and this one has saved %d."
              .formatted(MAX_SAVED_BYTES, savedBytes));
    }
    return Optional.empty();
  }

  Schema after(MemberChange.Define change, long proposedMicros, Settings settings) {
    // A hold keeps a proposal's time behind the clock, though by no more than a horizon.
    long madeMicros =
        Math.max(
            proposedMicros,
            Math.min(change.clockMicros(), proposedMicros + settings.horizonMicros()));
    long edgeMicros = settings.windowOf(madeMicros) + settings.windowMicros();
    long secondMicros = madeMicros - Math.floorMod(madeMicros, Micros.SECOND) + Micros.SECOND;
    long beginMicros =
        change.beginsWithinWindow() ? Math.min(secondMicros, edgeMicros) : edgeMicros;
    List<SavedView> next = new ArrayList<>(views);
    next.removeIf(view -> change.dropped().stream().anyMatch(view.name()::equalsIgnoreCase));
    long lastId = lastViewId;
    for (CompiledView view : change.views()) {
      SavedView old =
          next.stream()
              .filter(one -> one.name().equalsIgnoreCase(view.name()))
              .findFirst()
              .orElse(null);
      if (old == null) {
        lastId = Math.max(lastId + 1, proposedMicros);
        next.add(new SavedView(lastId, List.of(new Revision(beginMicros, view))));
      } else {
        var revision = new Revision(Math.max(beginMicros, old.newest().fromMicros()), view);
        next.set(
            next.indexOf(old), new SavedView(old.id(), joined(old.revisions(), List.of(revision))));
      }
    }
    List<ReplacedView> ended = new ArrayList<>(replaced);
    for (SavedView view : views) {
      if (change.dropped().stream().anyMatch(view.name()::equalsIgnoreCase)) {
        next.stream()
            .filter(one -> one.name().equalsIgnoreCase(view.name()))
            .findFirst()
            .ifPresentOrElse(
                successor -> ended.add(new ReplacedView(view, successor, edgeMicros)),
                () -> ended.removeIf(one -> one.view().name().equalsIgnoreCase(view.name())));
      }
    }
    return new Schema(
        version + 1,
        joined(fields, change.added()),
        List.copyOf(next),
        lastId,
        savedBytes + sizeOf(change),
        List.copyOf(ended));
  }

  private static int sizeOf(MemberChange change) {
    return change.writeTo(new WireWriter()).size();
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
