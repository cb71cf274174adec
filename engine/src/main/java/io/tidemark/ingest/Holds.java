package io.tidemark.ingest;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Producers' requests to keep the frontier back, in every lane that this node leads. Each lapses a
 * horizon after it was set. One from before a restart gets more time once the node leads again.
 */
public final class Holds {
  private static final Logger LOG = LoggerFactory.getLogger(Holds.class);

  /** Stands for the token's name in a cluster that has none. */
  public static final String NO_TOKEN = "(no token)";

  static final int MAX = 4_096;
  static final int MAX_BY_TOKEN = 1_024;

  /**
   * In each horizon. A token that places and lifts without end must not fill the disk with logs.
   */
  private static final int MAX_LOG_LINES_BY_TOKEN = 100;

  /** Allows for the last moves, which were not saved, and for other holders' clocks. */
  private static final long OVERTAKEN_BY_MICROS = Timing.REFRESH_MICROS;

  /**
   * One hold on the frontier.
   *
   * @param token the name of the token that placed it, or last moved it
   * @param setAtMicros a time that had then passed
   * @param renewed whether it has been set more than once
   * @param lapsesAtMicros by the loop's clock
   */
  public record Hold(
      long fromMicros, String token, long setAtMicros, boolean renewed, long lapsesAtMicros) {}

  /**
   * The change that placed a hold, or last moved it back. Any later state of it is safe to lose,
   * since an older hold keeps the frontier further back.
   *
   * @param isNew whether no call has been told yet that the hold is in place
   */
  record Origin(long change, boolean isNew) {}

  private final String node;
  private final Loop loop;
  private final long horizonMicros;

  /** By name, in the order in which they lapse. */
  private final Map<String, Hold> holds = new LinkedHashMap<>();

  private final Map<String, Integer> countByToken = new HashMap<>();
  private final TreeMap<Long, Integer> countByFrom = new TreeMap<>();
  private final Map<String, Integer> logLines = new TreeMap<>();
  private long logLinesResetAtMicros = Long.MIN_VALUE;
  private ChangeListener onChange = () -> 0;

  /** By name, what must be durable before a hold is confirmed. Restored ones need nothing. */
  private final Map<String, Origin> origins = new HashMap<>();

  /** Those from before the restart that have not been set since, by name. */
  private final Map<String, SavedHolds.Entry> restored = new TreeMap<>();

  /** When this node first led a lane after a start with holds, by the loop's clock. */
  private long resumedAtMicros = Micros.NEVER;

  /** From a start with holds until this node leads a lane. */
  private boolean lapsingSuspended;

  Holds(String node, Loop loop, long horizonMicros) {
    this.node = node;
    this.loop = loop;
    this.horizonMicros = horizonMicros;
  }

  interface ChangeListener {
    /** Called after each change. Returns the number that it gives that change. */
    long changed();
  }

  /** Takes the holds that the last process left, before any other is placed. */
  void restore(List<SavedHolds.Entry> saved, ChangeListener onChange) {
    this.onChange = onChange;
    lapsingSuspended = !saved.isEmpty();
    for (SavedHolds.Entry old :
        saved.stream().sorted(Comparator.comparing(SavedHolds.Entry::renewed)).toList()) {
      Hold hold =
          new Hold(old.fromMicros(), old.token(), old.setAtMicros(), old.renewed(), Micros.NEVER);
      holds.put(old.name(), hold);
      restored.put(old.name(), old);
      count(hold, 1);
    }
  }

  List<SavedHolds.Entry> toSave() {
    return holds.keySet().stream().map(this::entry).toList();
  }

  private SavedHolds.Entry entry(String name) {
    Hold hold = requireNonNull(holds.get(name));
    return new SavedHolds.Entry(
        name, hold.fromMicros(), hold.token(), hold.setAtMicros(), hold.renewed());
  }

  /**
   * Drops the restored holds that all lanes have left behind. Their producers have gone on without
   * this node, so they would only stall finals. One lane proves nothing: a hold may be there for
   * another, and while any is behind it, finals wait anyway.
   *
   * @param allPassedMicros a time that every lane's frontier has passed
   */
  void dropOvertaken(long allPassedMicros, long passedMicros) {
    // Until the other holders' notices have had time to come, these stand in for them.
    if (restored.isEmpty() || loop.nowMicros() - 2 * Timing.RETRY_MICROS < resumedAtMicros) {
      return;
    }
    for (SavedHolds.Entry old : List.copyOf(restored.values())) {
      // No frontier passes one that only stands for a note, and that must not outlive its time.
      long from =
          old.fromMicros() < Micros.NEVER ? old.fromMicros() : old.setAtMicros() + horizonMicros;
      long furthest = Math.max(Math.max(from, old.setAtMicros()), passedMicros - horizonMicros);
      if (allPassedMicros - OVERTAKEN_BY_MICROS > furthest) {
        remove(old.name());
      }
    }
  }

  /** Whether any hold from before the restart is still here, and has not been set since. */
  boolean hasRestored() {
    return !restored.isEmpty();
  }

  /** Never if there is none, or while the restored ones may be out of date. */
  long earliestMicros() {
    dropLapsed();
    return holds.isEmpty() || lapsingSuspended ? Micros.NEVER : countByFrom.firstKey();
  }

  /** Returns null once the hold is in place. */
  Receipt.@Nullable Refused place(String name, long fromMicros, String token, long passedMicros) {
    dropLapsed();
    Hold old = holds.get(name);
    if (old == null && holds.size() >= MAX) {
      return tooMany("This node", MAX);
    }
    if (old == null || !old.token().equals(token)) {
      if (countByToken.getOrDefault(token, 0) >= MAX_BY_TOKEN) {
        return tooMany("On this node, the token '" + token + "'", MAX_BY_TOKEN);
      }
      String effect = fromMicros < Micros.NEVER ? ", and all finals wait for it" : "";
      log(token, "placed the hold '" + name + "' at " + fromMicros + effect);
    }
    Origin origin = originOf(name);
    remove(name);
    Hold hold =
        new Hold(fromMicros, token, passedMicros, old != null, loop.nowMicros() + horizonMicros);
    holds.put(name, hold);
    count(hold, 1);
    long change = onChange.changed();
    boolean needsSaving = old == null || fromMicros < old.fromMicros();
    origins.put(name, needsSaving ? new Origin(change, old == null || origin.isNew) : origin);
    return null;
  }

  Origin originOf(String name) {
    return origins.getOrDefault(name, new Origin(0, false));
  }

  /**
   * Takes the outcome of saving that change. A new hold that is refused for it is taken away, since
   * its producer goes to another node and would leave it to stall finals.
   */
  void settle(String name, long change, boolean isDurable) {
    Origin origin = originOf(name);
    if (isDurable) {
      origins.replace(name, new Origin(origin.change, false));
    } else if (origin.isNew && origin.change == change) {
      remove(name);
    }
  }

  /**
   * For a move that another node has passed on, which may be late or repeated. So it places no hold
   * and moves none back. A move to {@link Micros#NEVER} lifts it.
   */
  void advance(String name, long fromMicros, String token, long passedMicros) {
    Hold old = find(name);
    if (old == null || fromMicros <= old.fromMicros()) {
      return;
    }
    if (fromMicros >= Micros.NEVER) {
      lift(name, token);
    } else {
      place(name, fromMicros, token, passedMicros);
    }
  }

  public boolean lift(String name, String token) {
    dropLapsed();
    boolean existed = remove(name);
    if (existed) {
      log(token, "lifted the hold '" + name + "'");
    }
    return existed;
  }

  public @Nullable Hold find(String name) {
    dropLapsed();
    return holds.get(name);
  }

  public List<String> namesWith(String prefix) {
    dropLapsed();
    return holds.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** One that the frontier has passed is shown where it now stops that. */
  public Map<String, Hold> byName(long frontierMicros) {
    dropLapsed();
    Map<String, Hold> shown = new TreeMap<>();
    holds.forEach(
        (name, hold) -> {
          long from = Math.max(hold.fromMicros(), frontierMicros);
          shown.put(
              name,
              new Hold(
                  from, hold.token(), hold.setAtMicros(), hold.renewed(), hold.lapsesAtMicros()));
        });
    return shown;
  }

  /** The furthest that the frontier may go. No hold keeps it more than a horizon back. */
  long limitMicros(long passedMicros) {
    if (lapsingSuspended) {
      lapsingSuspended = false;
      resumedAtMicros = loop.nowMicros();
      holds.replaceAll((name, hold) -> resumed(hold));
      onChange.changed();
    }
    dropLapsed();
    return holds.isEmpty()
        ? Micros.NEVER
        : Math.min(Micros.NEVER, Math.max(countByFrom.firstKey(), passedMicros - horizonMicros));
  }

  /**
   * A hold that is kept up will be renewed again. One that was set just once waits for a lift,
   * which the outage has probably swallowed, so its producer gets only a short time to set it anew.
   */
  private Hold resumed(Hold hold) {
    long lasts = hold.renewed() ? horizonMicros : Math.min(horizonMicros, Timing.GIVE_UP_MICROS);
    return new Hold(
        hold.fromMicros(),
        hold.token(),
        hold.setAtMicros(),
        hold.renewed(),
        loop.nowMicros() + lasts);
  }

  private void dropLapsed() {
    while (!holds.isEmpty()) {
      Map.Entry<String, Hold> oldest = holds.entrySet().iterator().next();
      if (oldest.getValue().lapsesAtMicros() > loop.nowMicros()) {
        return;
      }
      remove(oldest.getKey());
    }
  }

  private boolean remove(String name) {
    restored.remove(name);
    origins.remove(name);
    Hold removed = holds.remove(name);
    if (removed != null) {
      count(removed, -1);
      onChange.changed();
    }
    return removed != null;
  }

  private void count(Hold hold, int change) {
    countByToken.merge(hold.token(), change, Holds::sumUnlessZero);
    countByFrom.merge(hold.fromMicros(), change, Holds::sumUnlessZero);
  }

  private static @Nullable Integer sumUnlessZero(int count, int change) {
    return count + change == 0 ? null : count + change;
  }

  /** The subject of a sentence. */
  public static String describeCaller(String token) {
    return token.equals(NO_TOKEN) ? "A client" : "The token '" + token + "'";
  }

  private void log(String token, String deed) {
    if (loop.nowMicros() >= logLinesResetAtMicros) {
      logLinesResetAtMicros = loop.nowMicros() + horizonMicros;
      logLines.clear();
    }
    int lines = logLines.merge(token, 1, Integer::sum);
    if (lines < MAX_LOG_LINES_BY_TOKEN) {
      LOG.info("{}: {} {}.", node, describeCaller(token), deed);
    } else if (lines == MAX_LOG_LINES_BY_TOKEN) {
      LOG.warn(
          "{}: {} changes too many holds to log. See /v1/status.", node, describeCaller(token));
    }
  }

  private static Receipt.Refused tooMany(String who, int limit) {
    return new Receipt.Refused(
        Refusal.OVERLOADED, who + " has " + limit + " holds, its limit. Lift some.");
  }
}
