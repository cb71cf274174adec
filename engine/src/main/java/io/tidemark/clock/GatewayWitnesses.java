package io.tidemark.clock;

import io.tidemark.cluster.KeyHash;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gateways whose clocks narrow one node's interval. A name has one vote, however many
 * connections it has.
 *
 * <p>The number of wrong witnesses that is tolerated follows {@link #count}. So a gateway counts
 * there before its readings do, and for a while after it has gone. Otherwise the few that connect
 * first, or that are left, could be the wrong tenth of a whole region.
 */
final class GatewayWitnesses {
  /** All running gateways connect to a node within this time of its start. */
  private static final long SETTLING_MICROS = Timing.REFRESH_MICROS;

  private static final long REMEMBERED_MICROS = 60 * Micros.SECOND;

  /** One name's vote. */
  static final class Vote {
    /** Below zero, so that it is no node's number. */
    final int number;

    private final long rank;
    private final long sinceMicros;
    private long goneAtMicros = Micros.NEVER;
    private boolean chosen;
    private final Deque<NarrowedClock.Witness> connections = new ArrayDeque<>();

    private Vote(int number, long rank, long sinceMicros) {
      this.number = number;
      this.rank = rank;
      this.sinceMicros = sinceMicros;
    }

    /** The newest that is open. One that its gateway has given up may be the last to greet. */
    NarrowedClock.@Nullable Witness connection() {
      return connections.peekLast();
    }

    boolean isChosen() {
      return chosen;
    }
  }

  private final int self;
  private final Map<String, Vote> votes = new TreeMap<>();
  private List<Vote> chosen = List.of();
  private int lastNumber;
  private long reviewAtMicros = Micros.NEVER;

  GatewayWitnesses(int self) {
    this.self = self;
  }

  /** The newest connection of a name answers for it. */
  Vote add(String name, NarrowedClock.Witness connection, long nowMicros) {
    Vote vote =
        votes.computeIfAbsent(
            name, unused -> new Vote(--lastNumber, KeyHash.hash(self + " " + name), nowMicros));
    vote.connections.addLast(connection);
    vote.goneAtMicros = Micros.NEVER;
    reviewAtMicros = Micros.BEGINNING;
    return vote;
  }

  void remove(Vote vote, NarrowedClock.Witness connection, long nowMicros) {
    if (vote.connections.remove(connection) && vote.connections.isEmpty()) {
      vote.goneAtMicros = nowMicros;
      reviewAtMicros = Micros.BEGINNING;
    }
  }

  /**
   * Chooses again, if that is due. Of too many, it takes those whose names hash lowest.
   *
   * @param dropped is given the numbers of those that are no longer chosen
   */
  void review(int room, long nowMicros, Consumer<Integer> dropped) {
    if (nowMicros < reviewAtMicros) {
      return;
    }
    votes.values().removeIf(vote -> nowMicros - vote.goneAtMicros > REMEMBERED_MICROS);
    List<Vote> before = chosen;
    before.forEach(vote -> vote.chosen = false);
    chosen =
        votes.values().stream()
            .filter(vote -> !vote.connections.isEmpty())
            .filter(vote -> nowMicros - vote.sinceMicros >= SETTLING_MICROS)
            .sorted(Comparator.comparingLong(vote -> vote.rank))
            .limit(room)
            .toList();
    chosen.forEach(vote -> vote.chosen = true);
    before.stream().filter(vote -> !vote.chosen).forEach(vote -> dropped.accept(vote.number));
    reviewAtMicros = votes.isEmpty() ? Micros.NEVER : nowMicros + SETTLING_MICROS / 2;
  }

  /** Those that are asked. */
  List<Vote> chosen() {
    return chosen;
  }

  /** How many witnesses there would be if all that are known answered. */
  int count(int room) {
    return Math.min(room, votes.size());
  }
}
