package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * A lane's holders as this node sees them, and the rules for who may lead.
 *
 * <p>Each term belongs to one holder, so votes can't be split. A holder votes by fencing its log at
 * that term. The term's owner leads once a majority has done so, if its log covers all of theirs.
 */
final class Holders {
  final List<Peer> peers = new ArrayList<>();
  final int majority;

  /** The holder that feeds the relays while all are well. */
  final int speaker;

  private final int[] nodes;
  private final int self;

  Holders(Host host, AwakeClock clock, int lane, long boot) {
    nodes = host.layout().holders(lane);
    speaker = host.layout().speakers(lane)[0];
    self = host.self();
    majority = nodes.length / 2 + 1;
    for (int node : nodes) {
      if (node != self) {
        peers.add(new Peer(host, clock, lane, node, boot));
      }
    }
  }

  /** Null for this node, and for one that is no holder. */
  Peer peer(int node) {
    for (Peer peer : peers) {
      if (peer.node == node) {
        return peer;
      }
    }
    return null;
  }

  int ownerOf(long term) {
    return nodes[(int) (term % nodes.length)];
  }

  long nextTermOf(int node, long term) {
    long next = (term / nodes.length + 1) * nodes.length;
    while (ownerOf(next) != node) {
      next++;
    }
    return next;
  }

  long longestRoundTrip() {
    return peers.stream().mapToLong(Peer::roundTrip).max().orElse(0);
  }

  /** The delay within which a majority last answered. */
  long delay() {
    return majority == 1
        ? 0
        : peers.stream().mapToLong(Peer::delay).sorted().toArray()[majority - 2];
  }

  boolean allHeardFrom() {
    return peers.stream().allMatch(peer -> peer.lastKnown() != null);
  }

  /** Whatever this node acknowledged before it started is in a log that this covers. */
  Position floor() {
    return peers.stream()
        .map(Peer::firstEnd)
        .filter(Objects::nonNull)
        .reduce(Position.START, Position::max);
  }

  int count(Predicate<Report> test) {
    int count = 0;
    for (Peer peer : peers) {
      count += peer.lastKnown() != null && test.test(peer.lastKnown()) ? 1 : 0;
    }
    return count;
  }

  long highest(ToLongFunction<Report> value) {
    long highest = 0;
    for (Peer peer : peers) {
      highest =
          peer.lastKnown() == null
              ? highest
              : Math.max(highest, value.applyAsLong(peer.lastKnown()));
    }
    return highest;
  }

  /** Whether the holder that the term belongs to has said that it will not lead in it. */
  boolean ownerGaveUp(long term) {
    Peer owner = peer(ownerOf(term));
    Report report = owner == null ? null : owner.current();
    return report != null && report.term() == term && report.is(Report.ADRIFT);
  }

  /** Whether a majority, this node among them, has fenced at its term and backs its log. */
  boolean elect(Report own) {
    long others =
        peers.stream()
            .map(Peer::current)
            .filter(
                report -> report != null && report.term() == own.term() && report.backs(own.end()))
            .count();
    // A holder that missed a lane's birth would later pass for a lost disk, and use up the slack.
    boolean premature = own.end().number() == 0 && count(report -> report.is(Report.BLANK)) > 0;
    return own.backs(own.end()) && others + 1 >= majority && !premature;
  }

  /**
   * Who should lead next, or -1 unless a majority is adrift: the best log, and among equals the
   * nearest to home. All who see the same reports choose alike, and vote without being asked.
   */
  int successor(Report own, long slack) {
    Map<Integer, Report> adrift = new LinkedHashMap<>();
    for (int node : nodes) {
      Report report = node == self ? own : peer(node).inTouch(slack) ? peer(node).current() : null;
      if (report != null && report.term() == own.term() && report.is(Report.ADRIFT)) {
        adrift.put(node, report);
      }
    }
    Position best = adrift.values().stream().map(Report::end).reduce(Position.START, Position::max);
    adrift.values().removeIf(report -> !report.backs(best));
    return adrift.size() < majority
        ? -1
        : adrift.keySet().stream()
            .filter(node -> adrift.get(node).end().equals(best))
            .findFirst()
            .orElse(-1);
  }
}
