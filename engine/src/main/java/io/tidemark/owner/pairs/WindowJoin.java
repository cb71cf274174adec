package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.join.Join;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.List;

/** Counts the pairs of all keys of a window, in a job. It keeps its arrays for the next window. */
public final class WindowJoin {
  private final Settings settings;
  private final TableHash hash;
  private int[] chosen = new int[0];
  private Join join;
  private JoinGroups devices;

  private long reachFromMicros;
  private long reachToMicros;

  public WindowJoin(Settings settings, TableHash hash) {
    this.hash = hash;
    this.settings = settings;
    join = new Join(settings.withinMicros());
    devices = new JoinGroups(settings, hash);
  }

  /** {@code totals} must not change meanwhile. The result is valid until the next call. */
  public WindowTotals.PairWriter count(WindowTotals totals, PageScope scope, Archive archive)
      throws DamagedException {
    reset(totals);
    List<PageView> views = scope.pages(archive);
    for (PageView view : views) {
      if (view.overlaps(totals.startMicros(), totals.startMicros() + settings.windowMicros() - 1)) {
        addAuthorizations(totals, view, archive.load(view));
      }
    }
    for (PageView view : views) {
      if (view.overlaps(reachFromMicros, reachToMicros)) {
        addSignals(totals, view, archive.load(view));
      }
    }
    join.count(devices.groups(totals.keys().size()));

    return join::write;
  }

  private void reset(WindowTotals totals) {
    if (join.isOversized()) {
      join = new Join(settings.withinMicros());
      devices = new JoinGroups(settings, hash);
    }
    join.reset(totals.keys().size());
    devices.clear();

    reachFromMicros = Micros.NEVER;
    reachToMicros = Micros.BEGINNING;
  }

  private void addAuthorizations(WindowTotals totals, PageView view, EventPage page) {
    long start = totals.startMicros();
    long end = start + settings.windowMicros();
    for (int n = 0, count = choose(view, page, 0); n < count; n++) {
      int i = chosen[n];
      long midpoint = page.midpointMicros(i);
      int row = midpoint >= start && midpoint < end ? row(totals, view, page, i) : -1;
      if (row >= 0) {
        join.addAuthorization(
            row,
            devices.group(row, page, i),
            page.earliest[i],
            page.latest[i],
            devices.hash(page, i));
        reachFromMicros = Math.min(reachFromMicros, page.earliest[i] - settings.withinMicros());
        reachToMicros = Math.max(reachToMicros, page.latest[i] + settings.withinMicros());
      }
    }
  }

  private void addSignals(WindowTotals totals, PageView view, EventPage page) {
    for (int n = 0, count = choose(view, page, 1); n < count; n++) {
      int i = chosen[n];
      int row =
          page.latest[i] >= reachFromMicros && page.earliest[i] <= reachToMicros
              ? row(totals, view, page, i)
              : -1;
      if (row >= 0) {
        join.addSignal(
            row,
            devices.group(row, page, i),
            page.earliest[i],
            page.latest[i],
            devices.hash(page, i));
      }
    }
  }

  /** Lists the counted events of one kind without branching on it: the kinds come in no pattern. */
  private int choose(PageView view, EventPage page, int signal) {
    if (chosen.length < view.count()) {
      chosen = new int[page.capacity()];
    }
    int count = 0;
    for (int i = 0; i < view.count(); i++) {
      if (view.marks().counts(i)) {
        chosen[count] = i;
        count += page.signal(i) ^ signal ^ 1;
      }
    }
    return count;
  }

  private int row(WindowTotals totals, PageView view, EventPage page, int i) {
    return view.page() != null && view.window() == totals.startMicros()
        ? page.rows[i]
        : totals.keys().find(page.keyHashes[i], page.bytes(), page.keyOffset(i), page.keyLength(i));
  }
}
