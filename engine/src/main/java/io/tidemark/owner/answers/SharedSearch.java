package io.tidemark.owner.answers;

import io.tidemark.event.Event;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.state.SavedCopy;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a stretch of the archive, for any number of events. Reading the pages is nearly all
 * of the work, so many cost little more than one.
 */
final class SharedSearch {
  /**
   * The copy of {@code event} that counts, if its {@code earliest} is within a horizon of {@code
   * sent}.
   */
  record Wanted(Event event, long identity, long sent) {}

  /**
   * What the windows from {@code fromMicros} up to {@code untilMicros} hold of one wanted event.
   */
  record Outcome(@Nullable Event found, long fromMicros, long untilMicros) {
    static final Outcome NOTHING_READ = new Outcome(null, Micros.NEVER, Micros.NEVER);
  }

  private SharedSearch() {}

  /** Reads the pages nearest to the first one's {@code sent} first, until all are found. */
  static Map<Wanted, Event> run(
      Archive archive, List<Wanted> all, long fromMicros, long untilMicros, long horizonMicros)
      throws DamagedException {
    Map<Long, List<Wanted>> byIdentity = new HashMap<>();
    all.forEach(
        one -> byIdentity.computeIfAbsent(one.identity(), id -> new ArrayList<>()).add(one));
    Map<Wanted, Event> found = new HashMap<>();
    long nearMicros = all.get(0).sent();
    List<PageView> views = archive.pages(fromMicros, untilMicros);
    views.sort(Comparator.comparingLong(view -> Math.abs(view.earliest() - nearMicros)));
    for (PageView view : views) {
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        List<Wanted> alike = byIdentity.get(page.identities[i]);
        if (alike == null || !view.marks().counts(i)) {
          continue;
        }
        Event copy = page.event(i);
        for (Wanted one : alike) {
          if (Math.abs(page.earliest[i] - one.sent()) <= horizonMicros
              && SavedCopy.sameIdentity(copy, one.event())) {
            found.putIfAbsent(one, copy);
          }
        }
        if (alike.stream().allMatch(found::containsKey)) {
          byIdentity.remove(page.identities[i]);
        }
      }
      if (byIdentity.isEmpty()) {
        break;
      }
    }
    return found;
  }
}
