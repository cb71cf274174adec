package io.tidemark.owner.answers;

import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What one pass over a stretch of the archive has shown, for any number of events. Reading the
 * pages is nearly all of the work, so many cost little more than one.
 *
 * @param windows for each identity that was looked for, the windows of the stretch that have it
 */
record SharedSearch(long fromMicros, long untilMicros, Map<Long, SortedSet<Long>> windows) {
  static final SharedSearch NOTHING_READ = new SharedSearch(Micros.NEVER, Micros.NEVER, Map.of());

  static SharedSearch run(Archive archive, Set<Long> identities, long fromMicros, long untilMicros)
      throws DamagedException {
    Map<Long, SortedSet<Long>> windows = new HashMap<>();
    identities.forEach(identity -> windows.put(identity, new TreeSet<>()));
    for (PageView view : archive.pages(fromMicros, untilMicros)) {
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        SortedSet<Long> seenIn = windows.get(page.identities()[i]);
        if (seenIn != null) {
          seenIn.add(view.window());
        }
      }
    }
    return new SharedSearch(fromMicros, untilMicros, windows);
  }

  /** As {@link Archive#pages}, without the windows that are known to lack the identity. */
  List<PageView> pages(Archive archive, long identity, long from, long until)
      throws DamagedException {
    SortedSet<Long> seenIn = windows.get(identity);
    if (seenIn == null || from < fromMicros || until <= from) {
      return archive.pages(from, until);
    }
    List<PageView> pages = new ArrayList<>();
    for (long window : seenIn.subSet(from, until)) {
      pages.addAll(archive.pages(window, window + 1));
    }
    pages.addAll(archive.pages(Math.max(from, untilMicros), until));
    return pages;
  }
}
