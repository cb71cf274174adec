package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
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
 * holders where terms end, as does a holder that starts with a gap. It also fetches the damaged
 * entries of a {@link SetAsideTail}, and asks how far the usual holders are whole, since only that
 * far may terms be forgotten.
 *
 * <pre>
 * QUESTION  lane
 * ANSWER    lane  hasAll:bool  {@link TermEnd}*
 * FETCH     lane  after
 * ENTRY     lane  after  its term+1  the next term+1  bytes, or none  isBlank:bool  last  isProven:bool
 * HOW_WHOLE lane
 * WHOLE     lane  upTo
 * SALVAGE   lane  after  {@link TermEnd}     for a {@link GapSalvage}
 * WHICH_TERMS lane  positions
 * TERMS     lane  (term  its positions)*
 * SALVAGED  lane  after  term  bytes*
 * GAP_END   lane  {@link Boundary}           for {@link UnconfirmedEntries}
 * HAD       lane  number                     for the {@link JournalWatch}
 * </pre>
 */
final class TailCheck {
  /** The order is part of the format. */
  enum Kind {
    QUESTION,
    ANSWER,
    FETCH,
    ENTRY,
    HOW_WHOLE,
    WHOLE,
    SALVAGE,
    SALVAGED,
    GAP_END,
    HAD,
    WHICH_TERMS,
    TERMS
  }

  private final Host host;
  private final Map<Integer, LaneLog> logs;
  private final GapSalvage salvage;
  private final JournalWatch.Listener listener;

  /** The map is the journal's own, and gains lanes as they come. */
  TailCheck(
      Host host, Map<Integer, LaneLog> logs, GapSalvage salvage, JournalWatch.Listener listener) {
    this.listener = listener;
    this.salvage = salvage;
    this.host = host;
    this.logs = logs;
  }

  void ask() {
    logs.forEach(
        (lane, log) -> {
          log.settleUnconfirmed();
          if (hasOpenTail(log) || hasUnconfirmedForOthers(log)) {
            sendToHolders(log, message(Kind.QUESTION, lane));
          } else {
            fetch(lane, log);
          }
          log.otherHolders()
              .filter(log.oldTerms()::needsTermsOf)
              .forEach(node -> host.network().send(node, message(Kind.QUESTION, lane)));
          salvage.ask(lane, log);
          if (log.oldTerms().hasTermsToForget() && lane < host.layout().cluster().size()) {
            forgetTerms(lane, log);
          }
        });
  }

  private void forgetTerms(int lane, LaneLog log) {
    int[] usual = host.layout().holders(lane);
    log.oldTerms().forgetTermsOnAllOf(usual);
    for (int node : usual) {
      if (node != host.self() && log.oldTerms().hasTermsToForget()) {
        host.network().send(node, message(Kind.HOW_WHOLE, lane));
      }
    }
  }

  private void fetch(int lane, LaneLog log) {
    if (log.setAside().awaitsEntry()) {
      sendToHolders(log, message(Kind.FETCH, lane).varint(log.last()));
    }
  }

  private void sendToHolders(LaneLog log, WireWriter message) {
    log.otherHolders().forEach(node -> host.network().send(node, message));
  }

  /** Tells a holder whose log ends before an entry that it had synced, so that nobody adopts it. */
  void tellIfGoneBack(int lane, LaneLog log, int node, long last) {
    if (last < log.syncedBy(node)) {
      host.network().send(node, message(Kind.HAD, lane).varint(log.syncedBy(node)));
    }
  }

  void receive(int from, WireReader in) {
    Kind kind = in.oneOf(Kind.values());
    int lane = in.natural();
    LaneLog log = logs.get(lane);
    if (log == null) {
      return;
    }
    if (kind == Kind.QUESTION) {
      WireWriter answer = message(Kind.ANSWER, lane).bool(log.missing().isEmpty());
      host.network().send(from, answer.list(log.termEnds(), (to, end) -> end.writeTo(to)));
    } else if (kind == Kind.HOW_WHOLE) {
      host.network().send(from, message(Kind.WHOLE, lane).varint(log.oldTerms().wholeUpTo()));
    } else if (kind == Kind.WHOLE) {
      log.oldTerms().noteWholeOn(from, TermEnd.readNumber(in));
    } else if (kind == Kind.SALVAGE) {
      salvage.answer(from, lane, log, in);
    } else if (kind == Kind.WHICH_TERMS) {
      salvage.answerWhichTerms(from, lane, log, in);
    } else if (kind == Kind.TERMS) {
      salvage.receiveTerms(lane, in);
    } else if (kind == Kind.SALVAGED) {
      salvage.receive(lane, log, in);
    } else if (kind == Kind.GAP_END) {
      log.confirmBy(Boundary.read(in));
    } else if (kind == Kind.HAD) {
      listener.noteOnceSynced(lane, TermEnd.readNumber(in));
    } else if (kind == Kind.FETCH) {
      answerFetch(from, lane, log, TermEnd.readNumber(in));
    } else if (kind == Kind.ENTRY) {
      long after = in.varint();
      if (after == log.last()) {
        long termBefore = TermEnd.readNumber(in) - 1;
        long term = TermEnd.readNumber(in) - 1;
        log.setAside()
            .offer(
                from,
                new SetAsideTail.Offer(
                    termBefore, term, in.bytes(), in.bool(), TermEnd.readNumber(in), in.bool()));
        if (log.last() > after) {
          fetch(lane, log);
        }
      }
    } else if (hasOpenTail(log) || hasUnconfirmedForOthers(log)) {
      settle(log, in.bool(), in.list(TermEnd::read));
    } else {
      in.bool();
      log.oldTerms().takeTermsOf(from, in.list(TermEnd::read));
    }
  }

  private void answerFetch(int to, int lane, LaneLog log, long after) {
    long termBefore = log.termIfKnown(after);
    long term = log.termIfKnown(after + 1);
    Consumer<byte[]> reply =
        entry -> {
          WireWriter out = message(Kind.ENTRY, lane).varint(after);
          out.varint(termBefore + 1).varint(term + 1).bytes(entry).bool(log.standing().isBlank());
          boolean isProven = log.hasCaughtUp() || host.disk().markFolder().isPresent();
          host.network().send(to, out.varint(log.last()).bool(isProven));
        };
    if (after < log.last()) {
      log.reader()
          .read(after, after + 1, 0, found -> found.forEach(entry -> reply.accept(entry.bytes())));
    } else if (!log.setAside().mayHave(after + 1)) {
      reply.accept(JournalRecord.NO_BODY);
    }
  }

  /**
   * What the terms do not vouch for was replaced. But a holder may have forgotten old terms, so
   * such entries are dropped only once it has its own under those numbers.
   */
  private static void settle(LaneLog log, boolean holderHasAll, List<TermEnd> ends) {
    log.commitBy(ends);
    if (holderHasAll) {
      long upTo = ends.stream().mapToLong(TermEnd::number).max().orElse(0);
      log.unconfirmed().deleteIf(range -> range.until() <= upTo);
      if (log.last() <= upTo) {
        log.truncateAfter(log.committed());
      }
    }
  }

  /** A former holder fills no gap, so it never has the committed entries in their place. */
  private static boolean hasUnconfirmedForOthers(LaneLog log) {
    return !log.unconfirmed().isEmpty() && !log.isHeldHere();
  }

  private static boolean hasOpenTail(LaneLog log) {
    return log.last() > log.committed() && !log.isHeldHere();
  }

  static WireWriter message(Kind kind, int lane) {
    WireWriter out = MessageTopic.LANE_TAIL.message(64);
    return out.varint(kind.ordinal()).varint(lane);
  }
}
