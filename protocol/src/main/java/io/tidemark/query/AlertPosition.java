package io.tidemark.query;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A place among the alerts of the views that have had one name. Those are ordered by their window's
 * end, then by view, and then by key. A place 1 µs after an end is behind that window of its own
 * view, and before that of any later one.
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

  /** The first view of that name, replaced or not, that has windows after this place. */
  public Optional<ViewOutline> nextView(Schema schema, String name) {
    // A key that names no view is one of the view that had the name then.
    boolean isBareKey = view == 0 && after != null;
    return schema.replaced(name).stream()
        .filter(
            old -> isBareKey ? endMicros <= old.successor().sinceMicros() : view <= old.view().id())
        .map(old -> ViewOutline.of(schema, old.view()))
        .filter(old -> old.nextEndMicros(within(old).endMicros, schema) != Micros.NEVER)
        .findFirst()
        .or(() -> ViewOutline.find(schema, name));
  }

  /**
   * Whether the name has been dropped and made again since this place. The alerts that came between
   * are then gone.
   */
  public boolean isInDroppedView(Schema schema, String name) {
    return (view != 0 || after != null)
        && schema.replaced(name).stream()
            .findFirst()
            .map(old -> ViewOutline.of(schema, old.view()))
            .or(() -> ViewOutline.find(schema, name))
            .filter(oldest -> view < oldest.id() && endMicros <= oldest.sinceMicros())
            .isPresent();
  }

  /** Where a reader from here goes on in that view. */
  public AlertPosition within(ViewOutline next) {
    return view != 0 && view < next.id() ? before(endMicros - 1) : in(0);
  }

  /**
   * Where a reader stands who starts from here in that view. A plain time moves on to an edge of
   * the cluster's windows, where it is behind no window.
   */
  AlertPosition startIn(ViewOutline first, Settings settings) {
    long edgeMicros = settings.windowOf(Math.max(0, endMicros) - 1) + settings.windowMicros();
    return view != 0 || after != null ? this : before(edgeMicros).in(first.id());
  }

  /**
   * The same place for that view, but just after the previous end. So it skips nothing if a view
   * with shorter steps takes the name, and cuts that window short.
   */
  public AlertPosition earliest(ViewOutline outline) {
    return after != null ? this : before(outline.endFrom(endMicros) - outline.stepMicros() + 1);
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
