package io.tidemark.replay;

import io.tidemark.cluster.Schema;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Heir;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.views.LiveView;
import io.tidemark.views.LiveViews;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the results of single views into the alerts of their names. The keys that are raised in a
 * view's last window wait here for their {@link Heir}, on the disk if they are many.
 */
final class Handovers {
  /** One window of one target. */
  private record Place(long endMicros, int target) {
    static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::endMicros).thenComparingInt(Place::target);
  }

  private final AlertReplay.Listener listener;
  private final Map<Place, Raised> byLastWindow = new HashMap<>();
  private final NavigableMap<Place, Raised> byHeir = new TreeMap<>(Place.ORDER);

  Handovers(
      List<AlertReplay.Target> targets, ReplayResources resources, AlertReplay.Listener listener) {
    this.listener = listener;
    List<Long> ids = targets.stream().map(target -> target.view().id()).toList();
    for (int index = 0; index < targets.size(); index++) {
      Heir heir = targets.get(index).heir();
      if (heir != null) {
        Place place = new Place(heir.endMicros(), ids.indexOf(heir.view()));
        var sorter =
            new ExternalSorter(resources.scratch(), resources.sortBytes() / targets.size());
        Schema.SavedView closingAs = heir.closingAs();
        LiveView view =
            closingAs == null
                ? targets.get(place.target()).view()
                : new LiveViews().decode(closingAs);
        Raised raised = new Raised(place, view, closingAs != null, sorter);
        byLastWindow.put(new Place(targets.get(index).lastEndMicros(), index), raised);
        byHeir.put(place, raised);
      }
    }
  }

  /** Whether it needs every result of that window. Any thread may ask, until the first is taken. */
  boolean needs(int target, long endMicros) {
    Place place = new Place(endMicros, target);
    return byLastWindow.containsKey(place) || byHeir.containsKey(place);
  }

  /**
   * Takes results in the order of their ends, targets and keys.
   *
   * @param isAlert whether it is wanted, and would be an alert if no other view had had the name
   */
  void take(int target, boolean isAlert, ViewResult result) throws IOException {
    Place place = new Place(result.endMicros(), target);
    while (byHeir.lowerKey(place) != null) {
      byHeir.pollFirstEntry().getValue().passBefore(null);
    }
    Raised inherited = byHeir.get(place);
    if (inherited == null ? isAlert : inherited.passBefore(result.key()) != result.grade()) {
      listener.alert(target, result);
    }
    Raised left = byLastWindow.get(place);
    if (left != null && result.grade() != AlertGrade.NONE) {
      left.add(result);
    }
  }

  void finish() throws IOException {
    for (Raised raised : byHeir.values()) {
      raised.passBefore(null);
    }
  }

  /** One view's raised keys, which are first added in order, and then passed. */
  private final class Raised {
    private final Place heir;
    private final LiveView view;
    private final boolean isClosing;
    private final ExternalSorter sorter;
    private ExternalSorter.@Nullable Source sorted;
    private byte @Nullable [] next;

    Raised(Place heir, LiveView view, boolean isClosing, ExternalSorter sorter) {
      this.heir = heir;
      this.view = view;
      this.isClosing = isClosing;
      this.sorter = sorter;
    }

    void add(ViewResult result) throws IOException {
      SortKey row = new SortKey().number(sorter.added());
      row.tail().bytes(result.key().bytes()).varint(result.grade().ordinal());
      sorter.add(row);
    }

    /**
     * Clears those before that key, or all, since the heir has no result for them. Returns its
     * grade.
     */
    AlertGrade passBefore(@Nullable ViewKey key) throws IOException {
      if (sorted == null) {
        sorted = sorter.sorted();
        next = sorted.next();
      }
      while (next != null) {
        var row = new SortKey.Fields(next);
        row.number();
        ViewKey raised = ViewKey.parse(row.tail().bytes());
        int order = key == null ? -1 : raised.compareTo(key);
        if (order > 0) {
          break;
        }
        next = sorted.next();
        if (order == 0) {
          return row.tail().oneOf(AlertGrade.values());
        }
        ViewResult cleared = view.closingAlert(raised, heir.endMicros());
        // A window that is cut short has the version of its step's edge.
        long edgeMicros =
            view.newest().hop().stepOf(heir.endMicros() - 1) + view.newest().hop().stepMicros();
        listener.alert(
            heir.target(), isClosing ? cleared : cleared.with(view.originAt(edgeMicros)));
      }
      return AlertGrade.NONE;
    }
  }
}
