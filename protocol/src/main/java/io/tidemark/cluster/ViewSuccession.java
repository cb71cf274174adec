package io.tidemark.cluster;

import io.tidemark.cluster.MemberChange.Define;
import io.tidemark.cluster.Schema.EndedView;
import io.tidemark.cluster.Schema.Ending;
import io.tidemark.cluster.Schema.Revision;
import io.tidemark.cluster.Schema.SavedView;
import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one change makes of a {@link Schema}'s views.
 *
 * <p>A new view counts from its {@code since}, beside the one that it replaces. They switch at one
 * time: the old view has the windows that end by then, and the new one those that end later. That
 * time is after the proposal's, so no final is taken back. If it lies within the old view's step,
 * that one's last window is cut short there, so that no event stays ungraded.
 */
final class ViewSuccession {
  final List<Field> fields;
  final List<SavedView> views;
  EndedViews ended;
  List<EndedView> forgotten;
  long lastId;

  private final Schema before;
  private final Define change;
  private final long proposedMicros;
  private final Settings settings;

  /** The first edge of the cluster's windows after the change was made. */
  private final long edgeMicros;

  private final long beginMicros;

  ViewSuccession(Schema before, Define change, long proposedMicros, Settings settings) {
    this.before = before;
    this.change = change;
    this.proposedMicros = proposedMicros;
    this.settings = settings;
    fields = Schema.joined(before.fields(), change.added());
    views = new ArrayList<>(before.views());
    ended = EndedViews.of(before.ended());
    forgotten = before.forgotten();
    lastId = before.lastViewId();
    // A hold keeps a proposal's time behind the clock, though by no more than a horizon.
    long madeMicros =
        Math.max(
            proposedMicros,
            Math.min(change.clockMicros(), proposedMicros + settings.horizonMicros()));
    edgeMicros = settings.windowOf(madeMicros) + settings.windowMicros();
    beginMicros =
        change.rules() == Define.Rules.CUT_SHORT_AT_EDGE
            ? edgeMicros
            : settings.statementBeginMicros(madeMicros);

    List<SavedView> dropped =
        views.stream().filter(view -> change.dropped().stream().anyMatch(view::isNamed)).toList();
    views.removeAll(dropped);
    for (CompiledView view : change.views()) {
      named(views, view.name())
          .ifPresentOrElse(
              old -> revise(old, view), () -> make(view, named(dropped, view.name()).orElse(null)));
    }
    for (SavedView old : dropped) {
      SavedView next = named(views, old.name()).orElse(null);
      if (change.rules().hasVersions()) {
        end(old, next);
      } else if (next != null) {
        cutShort(old, next);
      } else {
        forget(old);
      }
    }
  }

  private void revise(SavedView old, CompiledView view) {
    var revision =
        new Revision(
            old.newest().version() + 1, Math.max(beginMicros, old.newest().fromMicros()), view);
    views.set(
        views.indexOf(old),
        new SavedView(
            old.id(),
            old.sinceMicros(),
            old.fromMicros(),
            Schema.joined(old.revisions(), List.of(revision))));
  }

  private void make(CompiledView view, @Nullable SavedView old) {
    lastId = Math.max(lastId + 1, proposedMicros);
    long begin = change.rules().hasVersions() ? beginOf(view.name()) : beginMicros;
    long since = begin;
    long from = begin;
    ViewShape next = ViewShape.read(view.plan());
    if (old != null && isRecounted(old)) {
      since = old.sinceMicros();
      from = Math.max(begin, old.fromMicros());
    } else if (old != null && change.rules() == Define.Rules.WHOLE_WINDOWS) {
      from = lastEdgeBy(next.endFrom(begin), old, begin);
    } else if (old != null && change.rules() == Define.Rules.VERSIONS) {
      // A view that has just taken over an open step needs a moment of its own to grade that.
      boolean isJustRecounted = old.beginMicros() == begin && old.sinceMicros() < begin;
      begin = isJustRecounted ? settings.statementBeginMicros(begin) : begin;
      from = switchMicros(old, next, begin);
      since = begin;
    }
    var revision = new Revision(lastVersionOf(view.name()) + 1, begin, view);
    views.add(new SavedView(lastId, since, from, List.of(revision)));
  }

  /** Whether the next view goes on with its counts, and so grades its open step. */
  private boolean isRecounted(SavedView old) {
    return change.recounted().stream().anyMatch(old::isNamed);
  }

  /**
   * Earlier views keep their open step if that ends by the new one's first edge, or before the new
   * one has had a whole step. Otherwise they end as soon as a window can.
   */
  private long switchMicros(SavedView old, ViewShape next, long begin) {
    long latestMicros = Math.max(next.endFrom(begin), next.endFrom(begin + 1) - 1);
    return settings.windowOf(lastEdgeBy(latestMicros, old, begin) - 1) + settings.windowMicros();
  }

  /** Where an open step of the earlier views ends by that time, or else {@code begin}. */
  private static long lastEdgeBy(long latestMicros, SavedView old, long begin) {
    return LongStream.of(old.fromMicros(), shape(old).endFrom(begin))
        .filter(edge -> edge <= latestMicros)
        .reduce(begin, Math::max);
  }

  /** Clocks differ, but a name's statements begin in their order. */
  private long beginOf(String name) {
    long earlierMicros =
        named(before.views(), name)
            .map(present -> present.newest().fromMicros())
            .orElseGet(
                () ->
                    endedOf(name).mapToLong(EndedView::untilMicros).max().orElse(Micros.BEGINNING));
    return Math.max(beginMicros, earlierMicros);
  }

  private int lastVersionOf(String name) {
    return Stream.concat(before.readable(name), before.forgotten().stream().map(EndedView::view))
        .filter(view -> view.isNamed(name))
        .mapToInt(view -> view.newest().version())
        .max()
        .orElse(0);
  }

  private void end(SavedView old, @Nullable SavedView next) {
    long untilMicros = next == null ? beginOf(old.name()) : next.fromMicros();
    boolean hasSameKey =
        next != null
            && shape(next).perEvent() == null
            && shape(next).keyFields(fields).equals(shape(old).keyFields(fields));
    Ending ending =
        shape(old).perEvent() != null
            ? Ending.RAISES_NONE
            : hasSameKey ? Ending.HANDS_OVER : Ending.CLEARS;
    ended = ended.with(new EndedView(old, Micros.NEVER, Micros.NEVER, ending, change.rules()));
    boolean cutsShort =
        change.rules() == Define.Rules.VERSIONS && next != null && !isRecounted(old);
    for (EndedView one : ended.named(old.name())) {
      if (one.untilMicros() > untilMicros) {
        ViewShape view = shape(one.view());
        long lastEnd = view.endFrom(untilMicros + 1) - view.stepMicros();
        ended = ended.with(one.endingAt(untilMicros, cutsShort ? untilMicros : lastEnd));
      }
    }
    if (change.rules() == Define.Rules.VERSIONS) {
      chooseWhoJudgesCrossing(old.name(), untilMicros, next);
    }
  }

  /** The last statement before a switch decides, since the views between have no windows. */
  private void chooseWhoJudgesCrossing(String name, long switchMicros, @Nullable SavedView next) {
    boolean goesByMidpoints = next != null && shape(next).perEvent() == null;
    for (EndedView one : ended.named(name)) {
      if (one.untilMicros() == switchMicros && shape(one.view()).perEvent() != null) {
        ended =
            ended.with(one.ending(goesByMidpoints ? Ending.JUDGES_CROSSING : Ending.RAISES_NONE));
      }
    }
  }

  /**
   * The old view's last window is the one in which the next begins. If that one's alerts would have
   * to wait for such a window, all that are open end at once.
   */
  private void cutShort(SavedView old, SavedView next) {
    long wholeEnd = shape(old).endFrom(edgeMicros);
    ended =
        ended.with(new EndedView(old, wholeEnd, wholeEnd, Ending.LEAVES_RAISED, change.rules()));
    long firstEnd = shape(next).endFrom(next.fromMicros() + 1);
    if (endedOf(old.name()).anyMatch(one -> one.lastEndMicros() > firstEnd)) {
      for (EndedView one : ended.named(old.name())) {
        if (one.lastEndMicros() > edgeMicros) {
          ended = ended.with(one.endingAt(edgeMicros, edgeMicros));
        }
      }
    }
  }

  private void forget(SavedView old) {
    var last = new EndedView(old, Micros.NEVER, Micros.NEVER, Ending.LEAVES_RAISED, change.rules());
    forgotten =
        Schema.joined(
            forgotten,
            Stream.concat(endedOf(old.name()), Stream.of(last))
                .map(one -> one.endingAt(proposedMicros, one.lastEndMicros()))
                .toList());
    if (!ended.named(old.name()).isEmpty()) {
      ended = EndedViews.of(ended.stream().filter(one -> !one.view().isNamed(old.name())).toList());
    }
  }

  private Stream<EndedView> endedOf(String name) {
    return ended.named(name).stream();
  }

  private static ViewShape shape(SavedView view) {
    return ViewShape.read(view.newest().view().plan());
  }

  private static Optional<SavedView> named(List<SavedView> views, String name) {
    return views.stream().filter(view -> view.isNamed(name)).findFirst();
  }
}
