package io.tidemark.lane;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Committed entries that this node has read or heard of, in any lane. The lane must still have
 * them.
 *
 * <p>A lane's newest entry vouches for the one before only if it follows at once, in the same term.
 * Otherwise the lane may have gone back in between, and the earlier one be the only proof. That one
 * is then kept as <i>unconfirmed</i>, until the leader says that it has both.
 */
public final class SeenEntries {
  private final NavigableMap<Integer, CommitPoint> newest = new TreeMap<>();
  private final NavigableMap<Integer, List<CommitPoint>> unconfirmed = new TreeMap<>();
  private final Set<Integer> withGap = new HashSet<>();
  private final Map<Integer, Long> advancedAtMicros = new HashMap<>();

  public static SeenEntries read(WireReader in) {
    SeenEntries seen = new SeenEntries();
    for (int left = in.count(); left > 0; left--) {
      int lane = in.natural();
      seen.newest.put(lane, CommitPoint.read(in));
      in.list(CommitPoint::read).forEach(entry -> seen.keep(lane, entry));
    }
    seen.withGap.addAll(seen.unconfirmed.keySet());
    return seen;
  }

  public void writeTo(WireWriter out) {
    out.varint(newest.size());
    newest.forEach(
        (lane, entry) ->
            entry.writeTo(out.varint(lane)).list(unconfirmed(lane), (to, one) -> one.writeTo(to)));
  }

  /**
   * @param gapMicros for how long a lane that is well, and is heard of, may bring no newer entry
   */
  public void note(int lane, CommitPoint entry, long nowMicros, long gapMicros) {
    CommitPoint known = newest.getOrDefault(lane, entry);
    CommitPoint merged = known.merge(entry);
    if (merged.losses() > known.losses()) {
      confirm(lane, all(lane));
    } else if (known.contradicts(entry)) {
      withGap.add(lane);
      if (!showsRollback(lane)) {
        keep(lane, known);
        keep(lane, entry);
      }
    } else if (!merged.equals(known)) {
      Long before = advancedAtMicros.get(lane);
      if (before == null || nowMicros - before > gapMicros) {
        withGap.add(lane);
        keep(lane, known);
      } else if (entry.term() != known.term()) {
        keep(lane, known);
      }
    }
    if (!merged.equals(newest.put(lane, merged))) {
      advancedAtMicros.put(lane, nowMicros);
    }
  }

  /** Takes the leader's word that it has all of these. */
  public void confirm(int lane, List<CommitPoint> entries) {
    List<CommitPoint> left = new ArrayList<>(unconfirmed(lane));
    left.removeAll(entries);
    if (left.isEmpty()) {
      unconfirmed.remove(lane);
      withGap.remove(lane);
    } else {
      unconfirmed.put(lane, left);
    }
  }

  /** Whether the lane may have used a term a second time, so that terms alone confirm nothing. */
  public boolean hasGap(int lane) {
    return withGap.contains(lane);
  }

  public Optional<CommitPoint> newest(int lane) {
    return Optional.ofNullable(newest.get(lane));
  }

  /** The unconfirmed entries, and the newest. */
  public List<CommitPoint> all(int lane) {
    List<CommitPoint> all = new ArrayList<>(unconfirmed(lane));
    newest(lane).ifPresent(all::add);
    return all;
  }

  /** Whether no one log can have that entry and all that were seen. */
  public boolean contradicts(int lane, CommitPoint entry) {
    return newest(lane).filter(entry::contradicts).isPresent()
        || unconfirmed(lane).stream().anyMatch(entry::contradicts);
  }

  /** Whether the entries that were seen contradict each other. */
  public boolean showsRollback(int lane) {
    return unconfirmed(lane).stream().anyMatch(entry -> contradicts(lane, entry));
  }

  /** The lanes of which any entry was seen. Not to be changed. */
  public NavigableSet<Integer> lanes() {
    return newest.navigableKeySet();
  }

  public NavigableSet<Integer> unconfirmedLanes() {
    return new TreeSet<>(unconfirmed.keySet());
  }

  private List<CommitPoint> unconfirmed(int lane) {
    return unconfirmed.getOrDefault(lane, List.of());
  }

  private void keep(int lane, CommitPoint entry) {
    if (!unconfirmed(lane).contains(entry)) {
      unconfirmed.computeIfAbsent(lane, key -> new ArrayList<>()).add(entry);
    }
  }
}
