package io.tidemark.liveview;

import io.tidemark.cluster.Settings;
import io.tidemark.owner.answers.OpenEvents;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Lists a partition's pages for one job, and no more windows of them than it is asked for. */
final class TailPages {
  final Archive archive;
  final OpenEvents.Moment moment;
  private final NavigableMap<Long, List<PageView>> byWindow = new TreeMap<>();
  private long listedFromMicros = Micros.NEVER;

  TailPages(Archive archive, OpenEvents.Moment moment) {
    this.archive = archive;
    this.moment = moment;
  }

  /** Those of the windows from the first up to the second time. */
  List<PageView> between(long firstWindow, long untilMicros) throws DamagedException {
    long first = Math.max(firstWindow, moment.scope().fromMicros());
    if (first < listedFromMicros) {
      for (PageView page : moment.scope().within(first, listedFromMicros).pages(archive)) {
        byWindow.computeIfAbsent(page.window(), unused -> new ArrayList<>()).add(page);
      }
      listedFromMicros = first;
    }
    List<PageView> pages = new ArrayList<>();
    byWindow.subMap(first, Math.max(first, untilMicros)).values().forEach(pages::addAll);
    return pages;
  }

  /** No stamp reaches beyond this. */
  long reachMicros(Settings settings) throws DamagedException {
    long open = settings.windowOf(moment.frontier());
    long reach = open + settings.maxUncertaintyMicros();
    for (PageView page : between(open, Micros.NEVER)) {
      reach = Math.max(reach, page.latest());
    }
    return reach;
  }
}
