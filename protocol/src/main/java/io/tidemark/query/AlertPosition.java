package io.tidemark.query;

import io.tidemark.cluster.Schema;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A place among the alerts of all versions of one view. Those are ordered by their window's end and
 * then by key. Readers keep it as the text of {@link #format}, and need not look inside.
 *
 * <p>Each end belongs to one version, except where a view {@linkplain Schema.Ending#LEAVES_RAISED
 * was replaced by an earlier release}. Its last window may then end with the next one's first, and
 * comes before it. That is why a place names its view.
 *
 * @param after the last key of that window that lies before this place, or null if none does
 * @param view the {@link ViewOutline#id} of the view that it lies in, or 0 for a plain time.
 *     Queries leave it out, and so does {@link #compareTo}
 */
public record AlertPosition(long endMicros, @Nullable ViewKey after, long view)
    implements Comparable<AlertPosition> {
  private static final Pattern FORM =
      Pattern.compile("(-?\\d{1,18})-([0-9a-f]{0,2064})(?:-(\\d{1,18}))?");
  private static final Comparator<@Nullable ViewKey> KEYS =
      Comparator.nullsFirst(Comparator.<ViewKey>naturalOrder());

  public AlertPosition(long endMicros, @Nullable ViewKey after) {
    this(endMicros, after, 0);
  }

  /** Before all alerts of the windows that end at that time or later. */
  public static AlertPosition before(long endMicros) {
    return new AlertPosition(endMicros, null);
  }

  public static AlertPosition behind(ViewResult alert) {
    return new AlertPosition(alert.endMicros(), alert.key());
  }

  /** Throws {@link MalformedException} unless {@link #format} made the text. */
  public static AlertPosition parse(String text) {
    Matcher match = FORM.matcher(text);
    if (!match.matches() || match.group(2).length() % 2 != 0) {
      throw new MalformedException("That is no place among a view's alerts.");
    }
    return of(Long.parseLong(match.group(1)), HexFormat.of().parseHex(match.group(2)))
        .in(match.group(3) == null ? 0 : Long.parseLong(match.group(3)));
  }

  /** The same place, in the view with that id. */
  public AlertPosition in(long viewId) {
    return new AlertPosition(endMicros, after, viewId);
  }

  /** The first view of that name, ended or not, that has alerts after this place. */
  public Optional<ViewOutline> nextView(Schema schema, String name) {
    List<Schema.SavedView> all = schema.readable(name).toList();
    for (int i = 0; i < all.size(); i++) {
      if (i + 1 == all.size() || !isPast(all.get(i), all.get(i + 1), schema)) {
        ViewOutline one = ViewOutline.of(schema, all.get(i));
        if (one.nextEndMicros(in(one, schema).endMicros, schema) != Micros.NEVER) {
          return Optional.of(one);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Only a shared window needs more than the time. A later view's id says nothing else, since an
   * accepted loss may have taken that view back, and left the earlier ones further windows.
   */
  private boolean isPast(Schema.SavedView one, Schema.SavedView next, Schema schema) {
    if (!isCutShort(schema, one.id())) {
      return schema.ended(one.id()).orElseThrow().closingMicros() < endMicros;
    }
    // A key that names no view, as release 0.2.0 gave them, is of the view that had the name then.
    boolean isBareKey = view == 0 && after != null;
    return isBareKey ? next.sinceMicros() < endMicros : next.id() <= view;
  }

  /** As far as that schema tells, no alert after this place has an earlier end. */
  public long nextEndMicros(Schema schema, String name) {
    return nextView(schema, name)
        .map(next -> next.nextEndMicros(in(next, schema).endMicros, schema))
        .orElse(Micros.NEVER);
  }

  /**
   * Whether alerts after this place are gone, with a {@linkplain Schema#forgotten forgotten} view.
   */
  public boolean isInForgottenView(Schema schema, String name) {
    long readableAfterMicros =
        schema
            .readable(name)
            .mapToLong(Schema.SavedView::sinceMicros)
            .findFirst()
            .orElse(Micros.NEVER);
    return endMicros <= readableAfterMicros
        && schema.forgotten().stream()
            .map(Schema.EndedView::view)
            .filter(gone -> gone.isNamed(name))
            .anyMatch(gone -> view == 0 ? gone.sinceMicros() < endMicros : gone.id() == view);
  }

  /** Whether that view is later than the schema, or an accepted loss has taken it back. */
  private static boolean isUnknown(long viewId, Schema schema) {
    return viewId != 0
        && schema.ended(viewId).isEmpty()
        && Stream.concat(
                schema.views().stream(), schema.forgotten().stream().map(Schema.EndedView::view))
            .noneMatch(one -> one.id() == viewId);
  }

  /**
   * The ends before this place that its view may have had, if a loss has taken that back.
   *
   * @param next its owners have gone on from here, so a schema that has it is not merely behind
   */
  @Nullable IncompleteSpan takenBack(ViewOutline next, Schema schema) {
    return view != next.id()
            && view < endMicros
            && isUnknown(view, schema)
            && !isUnknown(next.id(), schema)
        ? new IncompleteSpan(view, endMicros + (after == null ? 0 : 1), true)
        : null;
  }

  /**
   * Where a reader from here goes on in that view. It names an unknown view until it has moved, so
   * that whoever resumes from it is still told what was {@linkplain #takenBack taken back}.
   */
  AlertPosition in(ViewOutline next, Schema schema) {
    if (isUnknown(view, schema)) {
      return this;
    }
    boolean mayShareWindow = view < next.id() && isCutShort(schema, view);
    return (mayShareWindow ? before(endMicros - 1) : this).in(next.id());
  }

  private static boolean isCutShort(Schema schema, long viewId) {
    return schema
        .ended(viewId)
        .filter(old -> old.ending() == Schema.Ending.LEAVES_RAISED)
        .isPresent();
  }

  public String format() {
    return endMicros + "-" + HexFormat.of().formatHex(keyBytes()) + (view == 0 ? "" : "-" + view);
  }

  static AlertPosition read(WireReader in) {
    return of(Micros.read(in), in.bytes());
  }

  WireWriter writeTo(WireWriter out) {
    return out.int64(endMicros).bytes(keyBytes());
  }

  private static AlertPosition of(long endMicros, byte[] key) {
    return new AlertPosition(endMicros, key.length == 0 ? null : ViewKey.parse(key));
  }

  private byte[] keyBytes() {
    return after == null ? new byte[0] : after.bytes();
  }

  @Override
  public int compareTo(AlertPosition other) {
    int order = Long.compare(endMicros, other.endMicros);
    return order != 0 ? order : KEYS.compare(after, other.after);
  }
}
