package io.tidemark.membership;

import io.tidemark.cluster.MemberChange.KeyUse;
import io.tidemark.cluster.MemberChange.Operation;
import io.tidemark.cluster.Proposal;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The keys of recent operations, by which a repeat is recognized: every saved {@link KeyUse}, until
 * its key has not been used for a week. Those of prefixes go sooner.
 *
 * <p>It is a set, so uses may come in any order and any number of times, and none needs a verdict.
 * A hold on finals therefore delays none. {@link ChangeLog} knows how far the set is complete.
 */
public final class OperationKeys {
  public static final long LIFETIME_MICROS = 7 * 86_400 * Micros.SECOND;

  /** Until then a run's last copy may be within two horizons of another run's oldest stamp. */
  static final int PREFIX_HORIZONS = 6;

  /** Of one kind of operation. Each node refuses by its own count, so a few more may get in. */
  static final int MAX_USES = 64_000;

  /** So that one token can't fill the table for all. */
  static final int MAX_USES_OF_A_TOKEN = MAX_USES / 2;

  private record Name(Operation operation, String text) {}

  private final NavigableSet<Proposal> byTime = new TreeSet<>(Proposal.ORDER);
  private final Map<Name, NavigableSet<Proposal>> byKey = new HashMap<>();
  private final Map<Operation, Integer> countByOperation = new TreeMap<>();
  private final Map<Name, Integer> countByToken = new HashMap<>();

  /** Oldest first. */
  public List<Proposal> usesOf(Operation operation, String key) {
    NavigableSet<Proposal> uses = byKey.get(new Name(operation, key));
    return uses == null ? List.of() : List.copyOf(uses);
  }

  public boolean contains(Proposal use) {
    return byTime.contains(use);
  }

  /** Why there is no room for it. */
  public Optional<String> objection(KeyUse use) {
    if (countByToken.getOrDefault(new Name(use.operation(), use.token()), 0)
        >= MAX_USES_OF_A_TOKEN) {
      return Optional.of(full(use, MAX_USES_OF_A_TOKEN + " entries of this kind for one token"));
    }
    return countByOperation.getOrDefault(use.operation(), 0) >= MAX_USES
        ? Optional.of(full(use, MAX_USES + " entries of this kind"))
        : Optional.empty();
  }

  private static String full(KeyUse use, String limit) {
    return "The table of operations' keys is at its limit of %s. Entries expire after %s."
        .formatted(
            limit, use.operation() == Operation.PREFIX ? PREFIX_HORIZONS + " horizons" : "7 days");
  }

  void add(Proposal proposal) {
    if (proposal.change() instanceof KeyUse use && byTime.add(proposal)) {
      byKey.computeIfAbsent(nameOf(proposal), name -> new TreeSet<>(Proposal.ORDER)).add(proposal);
      count(use, 1);
    }
  }

  /** Those from that time on, oldest first. */
  Collection<Proposal> since(long micros) {
    return byTime.tailSet(firstAt(micros), true);
  }

  /** Oldest first. */
  public List<Proposal> before(long micros) {
    return List.copyOf(byTime.headSet(firstAt(micros), false));
  }

  /** The time of the last use before that one, or {@code BEGINNING}. */
  public long newestBefore(long micros) {
    Proposal newest = byTime.isEmpty() ? null : byTime.lower(firstAt(micros));
    return newest == null ? Micros.BEGINNING : newest.timeMicros();
  }

  /** A key's uses go together, so that nobody sees a part of an operation's story. */
  void expire(long nowMicros) {
    long beforeMicros = nowMicros - LIFETIME_MICROS;
    for (Proposal old : List.copyOf(byTime.headSet(firstAt(beforeMicros), false))) {
      NavigableSet<Proposal> uses = byKey.get(nameOf(old));
      if (uses != null && uses.last().timeMicros() < beforeMicros) {
        byKey.remove(nameOf(old));
        uses.forEach(byTime::remove);
        uses.forEach(use -> count((KeyUse) use.change(), -1));
      }
    }
  }

  /**
   * These go one by one, since a pipe renews its use for as long as it runs. The newest use stays,
   * because peers and the cold store know a table by its time.
   */
  void expirePrefixes(long nowMicros, long horizonMicros) {
    if (countByOperation.getOrDefault(Operation.PREFIX, 0) == 0) {
      return;
    }
    long beforeMicros = nowMicros - PREFIX_HORIZONS * horizonMicros;
    for (Proposal old : before(Math.min(beforeMicros, newestBefore(nowMicros)))) {
      var use = (KeyUse) old.change();
      if (use.operation() == Operation.PREFIX) {
        byTime.remove(old);
        byKey.computeIfPresent(
            nameOf(old),
            (name, uses) -> {
              uses.remove(old);
              return uses.isEmpty() ? null : uses;
            });
        count(use, -1);
      }
    }
  }

  private void count(KeyUse use, int more) {
    countByOperation.merge(use.operation(), more, Integer::sum);
    countByToken.merge(new Name(use.operation(), use.token()), more, Integer::sum);
  }

  private static Name nameOf(Proposal proposal) {
    var use = (KeyUse) proposal.change();
    return new Name(use.operation(), use.key());
  }

  private static Proposal firstAt(long micros) {
    return new Proposal(micros, Long.MIN_VALUE, new KeyUse(Operation.SCRIPT, "", "", List.of()));
  }
}
