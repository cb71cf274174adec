package io.tidemark.lane.store;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets a former holder learn what became of its last entries. It may have acknowledged them, and
 * left before it heard that they were committed. It may then have their only copy, and only
 * committed entries reach its chunks, from where others can fetch them. So it asks the lane's
 * holders where terms end. It also fetches the damaged entries of a {@link SetAsideTail}.
 *
 * <pre>
 * QUESTION  lane  timesForced
 * ANSWER    lane  timesForced  hasAll:bool  {@link TermEnd}*
 * FETCH     lane  timesForced  after
 * ENTRY     lane  timesForced  after  bytes, or none if the node has no such entry
 * </pre>
 */
final class TailCheck {
  /** The order is part of the format. */
  private enum Kind {
    QUESTION,
    ANSWER,
    FETCH,
    ENTRY
  }

  private final Host host;
  private final Map<Integer, LaneLog> logs;

  /** The map is the journal's own, and gains lanes as they come. */
  TailCheck(Host host, Map<Integer, LaneLog> logs) {
    this.host = host;
    this.logs = logs;
  }

  void ask() {
    logs.forEach(
        (lane, log) -> {
          if (hasOpenTail(log)) {
            sendToHolders(log, message(Kind.QUESTION, lane, log));
          } else if (log.endBeforeDamage().isPresent() && log.isHeldHere()) {
            sendToHolders(log, message(Kind.FETCH, lane, log).varint(log.last()));
          }
        });
  }

  private void sendToHolders(LaneLog log, WireWriter message) {
    log.otherHolders().forEach(node -> host.network().send(node, message));
  }

  void receive(int from, WireReader in) {
    Kind kind = in.oneOf(Kind.values());
    int lane = in.natural();
    LaneLog log = logs.get(lane);
    if (log == null || in.natural() != log.timesForced()) {
      return;
    }
    if (kind == Kind.QUESTION) {
      WireWriter answer = message(Kind.ANSWER, lane, log).bool(log.missing().isEmpty());
      host.network().send(from, answer.list(log.termEnds(), (to, end) -> end.writeTo(to)));
    } else if (kind == Kind.FETCH) {
      long after = TermEnd.readNumber(in);
      Consumer<byte[]> reply =
          entry ->
              host.network().send(from, message(Kind.ENTRY, lane, log).varint(after).bytes(entry));
      if (after < log.last()) {
        log.read(after, after + 1, 0, found -> found.forEach(entry -> reply.accept(entry.bytes())));
      } else if (log.endBeforeDamage().isEmpty()) {
        reply.accept(JournalRecord.NO_BODY);
      }
    } else if (kind == Kind.ENTRY) {
      if (in.varint() == log.last()) {
        log.offer(from, in.bytes());
      }
    } else if (hasOpenTail(log)) {
      settle(log, in.bool(), in.list(TermEnd::read));
    }
  }

  /**
   * What the terms do not vouch for was replaced. But a holder remembers only so many terms, so
   * such entries are dropped only once it has its own under those numbers.
   */
  private static void settle(LaneLog log, boolean holderHasAll, List<TermEnd> ends) {
    log.commitBy(ends);
    if (holderHasAll && ends.stream().anyMatch(end -> end.number() >= log.last())) {
      log.truncateAfter(log.committed());
    }
  }

  private static boolean hasOpenTail(LaneLog log) {
    return log.last() > log.committed() && !log.isHeldHere();
  }

  private static WireWriter message(Kind kind, int lane, LaneLog log) {
    WireWriter out = MessageTopic.LANE_TAIL.message(64);
    return out.varint(kind.ordinal()).varint(lane).varint(log.timesForced());
  }
}
