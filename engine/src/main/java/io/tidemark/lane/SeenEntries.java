package io.tidemark.lane;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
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

  /**
   * By lane, each with whether terms alone can't confirm it, since one may have been used twice.
   */
  private final NavigableMap<Integer, Map<CommitPoint, Boolean>> unconfirmed = new TreeMap<>();

  private final Map<Integer, Long> advancedAtMicros = new HashMap<>();

  public static SeenEntries read(WireReader in) {
    SeenEntries seen = new SeenEntries();
    for (int left = in.count(); left > 0; left--) {
      int lane = in.natural();
      seen.newest.put(lane, CommitPoint.read(in));
      for (int kept = in.count(); kept > 0; kept--) {
        seen.keep(lane, CommitPoint.read(in), in.bool());
      }
    }
    return seen;
  }

  public void writeTo(WireWriter out) {
    out.varint(newest.size());
    newest.forEach(
        (lane, entry) -> {
          entry.writeTo(out.varint(lane)).varint(unconfirmed(lane).size());
          unconfirmed(lane).forEach((kept, exact) -> kept.writeTo(out).bool(exact));
        });
  }

  /**
   * Takes an entry that was read or heard of.
   *
   * @param gapMicros for how long a lane that is well, and is heard of, may bring no newer entry
   */
  public void note(int lane, CommitPoint entry, long nowMicros, long gapMicros) {
    CommitPoint known = newest.getOrDefault(lane, entry);
    CommitPoint merged = known.merge(entry);
    if (merged.generation() > known.generation()) {
      confirm(lane, all(lane));
    } else if (known.contradicts(entry)) {
      if (!showsRollback(lane)) {
        keep(lane, known, true);
        keep(lane, entry, true);
      }
    } else if (!merged.equals(known)) {
      Long before = advancedAtMicros.get(lane);
      boolean afterGap = before == null || nowMicros - before > gapMicros;
      if (afterGap || entry.term() != known.term()) {
        keep(lane, known, afterGap);
      }
    }
    if (!merged.equals(newest.put(lane, merged))) {
      advancedAtMicros.put(lane, nowMicros);
    }
  }

  /** Takes the leader's word that it has all of these. */
  public void confirm(int lane, List<CommitPoint> entries) {
    if (unconfirmed.containsKey(lane)) {
      entries.forEach(unconfirmed(lane)::remove);
      unconfirmed.remove(lane, Map.of());
    }
  }

  /** The unconfirmed entries whose frontiers must be compared too. */
  public List<CommitPoint> exact(int lane) {
    Map<CommitPoint, Boolean> kept = unconfirmed(lane);
    return kept.keySet().stream().filter(entry -> kept.getOrDefault(entry, false)).toList();
  }

  public Optional<CommitPoint> newest(int lane) {
    return Optional.ofNullable(newest.get(lane));
  }

  /** The unconfirmed entries, and the newest. */
  public List<CommitPoint> all(int lane) {
    List<CommitPoint> all = new ArrayList<>(unconfirmed(lane).keySet());
    newest(lane).ifPresent(all::add);
    return all;
  }

  /** Whether no one log can have that entry and all that were seen. */
  public boolean contradicts(int lane, CommitPoint entry) {
    return newest(lane).filter(entry::contradicts).isPresent()
        || unconfirmed(lane).keySet().stream().anyMatch(entry::contradicts);
  }

  /** Whether the entries that were seen contradict each other. */
  public boolean showsRollback(int lane) {
    return unconfirmed(lane).keySet().stream().anyMatch(entry -> contradicts(lane, entry));
  }

  /** The lanes of which any entry was seen. Not to be changed. */
  public NavigableSet<Integer> lanes() {
    return newest.navigableKeySet();
  }

  public NavigableSet<Integer> unconfirmedLanes() {
    return new TreeSet<>(unconfirmed.keySet());
  }

  private Map<CommitPoint, Boolean> unconfirmed(int lane) {
    return unconfirmed.getOrDefault(lane, Map.of());
  }

  private void keep(int lane, CommitPoint entry, boolean exact) {
    unconfirmed
        .computeIfAbsent(lane, key -> new LinkedHashMap<>())
        .merge(entry, exact, Boolean::logicalOr);
  }
}
