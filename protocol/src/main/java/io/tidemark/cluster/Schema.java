package io.tidemark.cluster;

import io.tidemark.event.AddedField;
import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
 * @param ended the views that have been replaced or dropped, in that order
 * @param forgotten those whose name was dropped under {@link MemberChange.Define.Rules#CUT_SHORT}.
 *     Only the audit still has their alerts
 */
public record Schema(
    int version,
    List<Field> fields,
    List<SavedView> views,
    long lastViewId,
    long savedBytes,
    List<EndedView> ended,
    List<EndedView> forgotten) {
  public static final Schema EMPTY = new Schema(0, List.of(), List.of(), 0, 0);

  /** The objection to a change that was compiled against another schema. */
  public static final String OVERTAKEN = "Other statements came first.";

  /** Of one script's changes, which ride on every feed. */
  public static final int MAX_CHANGE_BYTES = 256 << 10;

  /** Of the present views' newest statements. */
  public static final int MAX_PRESENT_BYTES = 8 << 20;

  /**
   * Of all changes, which a node that is behind gets in one message. Views can still be dropped at
   * this limit.
   */
  public static final int MAX_SAVED_BYTES = 96 << 20;

  /**
   * The versions of a name that share one state.
   *
   * @param id higher than that of any earlier one. It is at least its proposal's time, so not even
   *     a lost view's is used again
   * @param sinceMicros it counts the events from then on
   * @param fromMicros it has the windows that end after this. Until then it is built beside the
   *     view that it replaces
   * @param revisions oldest first. They differ only in HAVING
   */
  public record SavedView(long id, long sinceMicros, long fromMicros, List<Revision> revisions) {
    public Revision newest() {
      return revisions.get(revisions.size() - 1);
    }

    /** Where its first statement began. That is never after its {@code from}. */
    public long beginMicros() {
      return revisions.get(0).fromMicros();
    }

    public String name() {
      return newest().view().name();
    }

    public boolean isNamed(String name) {
      return name().equalsIgnoreCase(name);
    }
  }

  /**
   * It grades its view's windows that end after {@code fromMicros}, which is later than its
   * proposal.
   *
   * @param version counts the statements that have defined the name, from 1
   */
  public record Revision(int version, long fromMicros, CompiledView view) {}

  /** What becomes of the keys that are raised when a view ends. */
  public enum Ending {
    /** The next view has the same key, and its first alerts are changes from their grades. */
    HANDS_OVER,

    /** Each gets a closing alert. */
    CLEARS,

    /** Only under {@link MemberChange.Define.Rules#CUT_SHORT}. */
    LEAVES_RAISED,
    /** It judged single events, so it has raised no key. */
    RAISES_NONE,

    /**
     * The same, and a view of windows takes over. That one goes by midpoints, so this one's last
     * window also judges the later stamps whose midpoints lie before its end.
     */
    JUDGES_CROSSING
  }

  /**
   * A view that has no window that ends after {@code untilMicros}. Until that time has come, a
   * further statement may bring it forward.
   *
   * @param lastEndMicros the end of its last window, if it has any
   * @param rules those of the statement that has ended it
   */
  public record EndedView(
      SavedView view,
      long untilMicros,
      long lastEndMicros,
      Ending ending,
      MemberChange.Define.Rules rules) {
    EndedView endingAt(long until, long lastEnd) {
      return new EndedView(view, until, lastEnd, ending, rules);
    }

    EndedView ending(Ending other) {
      return new EndedView(view, untilMicros, lastEndMicros, other, rules);
    }

    /** As {@link Ending#JUDGES_CROSSING}: its last end, or else {@link Micros#BEGINNING}. */
    public long crossingMicros() {
      return ending == Ending.JUDGES_CROSSING && hasWindows() ? lastEndMicros : Micros.BEGINNING;
    }

    public boolean hasWindows() {
      return lastEndMicros > view.fromMicros();
    }

    /** The end of its closing alerts: behind its last window, and before any later view's first. */
    public long closingMicros() {
      return untilMicros + 1;
    }
  }

  public Schema {
    ended = EndedViews.of(ended);
  }

  /** One in which no view has ended. */
  public Schema(
      int version, List<Field> fields, List<SavedView> views, long lastViewId, long savedBytes) {
    this(version, fields, views, lastViewId, savedBytes, List.of(), List.of());
  }

  public Optional<EndedView> ended(long id) {
    return EndedViews.of(ended).withId(id);
  }

  /** The ended views of that name, in any case, oldest first. */
  public List<EndedView> endedOf(String name) {
    return EndedViews.of(ended).named(name);
  }

  /** The views of that name, oldest first. The last may be a present one. */
  public Stream<SavedView> readable(String name) {
    return Stream.concat(
        endedOf(name).stream().map(EndedView::view),
        views.stream().filter(view -> view.isNamed(name)));
  }

  /** The ended views and then the present ones, so those of one name are oldest first. */
  public Stream<SavedView> readable() {
    return Stream.concat(ended.stream().map(EndedView::view), views.stream());
  }

  /** The view whose raised keys that one takes over. One without windows only passes them on. */
  public Optional<EndedView> handingOverTo(SavedView view) {
    EndedView found = null;
    for (EndedView one : endedOf(view.name())) {
      if (one.view().id() < view.id()) {
        found = one.ending() != Ending.HANDS_OVER ? null : one.hasWindows() ? one : found;
      }
    }
    return Optional.ofNullable(found);
  }

  /** The view whose raised keys get that one's closing alerts: itself, if it has any windows. */
  public Optional<EndedView> clearedBy(EndedView one) {
    if (one.ending() != Ending.CLEARS) {
      return Optional.empty();
    }
    return one.hasWindows() ? Optional.of(one) : handingOverTo(one.view());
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
    }
    return change.views().isEmpty() ? Optional.empty() : lackOfRoom(change, bytes);
  }

  private Optional<String> lackOfRoom(MemberChange.Define change, int bytes) {
    boolean hasVersions = change.rules().hasVersions();
    int mostSavedBytes = hasVersions ? MAX_SAVED_BYTES : MAX_PRESENT_BYTES;
    if (savedBytes + bytes > mostSavedBytes) {
      return Optional.of(
          "A cluster saves at most %d bytes of statements in its life, and this one has saved %d."
              .formatted(mostSavedBytes, savedBytes));
    }
    Map<String, CompiledView> present = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    views.forEach(view -> present.put(view.name(), view.newest().view()));
    change.dropped().forEach(present::remove);
    change.views().forEach(view -> present.put(view.name(), view));
    long presentBytes = present.values().stream().mapToLong(CompiledView::sizeBytes).sum();
    return presentBytes <= MAX_PRESENT_BYTES
        ? Optional.empty()
        : Optional.of(
            "The views would take %d bytes when saved; the limit is %d. Drop or shorten some."
                .formatted(presentBytes, MAX_PRESENT_BYTES));
  }

  Schema after(MemberChange.Define change, long proposedMicros, Settings settings) {
    var next = new ViewSuccession(this, change, proposedMicros, settings);
    return new Schema(
        version + 1,
        next.fields,
        List.copyOf(next.views),
        next.lastId,
        savedBytes + sizeOf(change),
        next.ended,
        next.forgotten);
  }

  private static int sizeOf(MemberChange change) {
    return change.writeTo(new WireWriter()).size();
  }

  static <T> List<T> joined(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
