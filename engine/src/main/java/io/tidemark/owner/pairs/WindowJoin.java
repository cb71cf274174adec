package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.join.Join;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Scope;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.List;

/** Counts the pairs of all keys of a window, in a job. It keeps its arrays for the next window. */
public final class WindowJoin {
  private final Settings settings;
  private final TableHash hash;
  private int[] chosen = new int[0];
  private Join join;
  private Devices devices;
  private WindowTotals totals;
  private long reachFrom;
  private long reachTo;

  public WindowJoin(Settings settings, TableHash hash) {
    this.hash = hash;
    this.settings = settings;
  }

  /** {@code totals} must not change meanwhile. The result is valid until the next call. */
  public WindowTotals.PairWriter count(WindowTotals totals, Scope scope, Archive archive)
      throws DamagedException {
    reset(totals);
    List<PageView> views = scope.pages(archive);
    for (PageView view : views) {
      if (view.overlaps(totals.start(), totals.start() + settings.window() - 1)) {
        addAuthorizations(view, archive.load(view));
      }
    }
    for (PageView view : views) {
      if (view.overlaps(reachFrom, reachTo)) {
        addSignals(view, archive.load(view));
      }
    }
    join.count(devices.groups(totals.keys().size()));
    this.totals = null;
    return join::write;
  }

  private void reset(WindowTotals totals) {
    if (join == null || join.isOversized()) {
      join = new Join(settings.within());
      devices = new Devices(settings, hash);
    }
    join.reset(totals.keys().size());
    devices.clear();
    this.totals = totals;
    reachFrom = Micros.NEVER;
    reachTo = Micros.BEGINNING;
  }

  private void addAuthorizations(PageView view, Page page) {
    long start = totals.start();
    long end = start + settings.window();
    for (int n = 0, count = choose(view, page, 0); n < count; n++) {
      int i = chosen[n];
      long midpoint = page.midpoint(i);
      int row = midpoint >= start && midpoint < end ? row(view, page, i) : -1;
      if (row >= 0) {
        join.addAuthorization(
            row,
            devices.group(row, page, i),
            page.earliest[i],
            page.latest[i],
            devices.hash(page, i));
        reachFrom = Math.min(reachFrom, page.earliest[i] - settings.within());
        reachTo = Math.max(reachTo, page.latest[i] + settings.within());
      }
    }
  }

  private void addSignals(PageView view, Page page) {
    for (int n = 0, count = choose(view, page, 1); n < count; n++) {
      int i = chosen[n];
      int row =
          page.latest[i] >= reachFrom && page.earliest[i] <= reachTo ? row(view, page, i) : -1;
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
  private int choose(PageView view, Page page, int signal) {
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

  private int row(PageView view, Page page, int i) {
    return view.page() != null && view.window() == totals.start()
        ? page.rows[i]
        : totals.keys().find(page.keyHashes[i], page.bytes(), page.keyOffset(i), page.keyLength(i));
  }
}
