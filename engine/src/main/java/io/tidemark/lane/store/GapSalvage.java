package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.history.History;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.HistoryWriter;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.Span;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a gap that no node's chunks cover from the journals that any member has set aside. A log
 * that has skipped ahead can't take such entries back, and its leader may have skipped them too.
 *
 * <p>They go into a draft, which joins the chunks only if it leads to the hash at which the gap
 * ends. So nothing but the committed entries can get in. The messages are {@link TailCheck}'s. It
 * also tells all members where such a gap ends, which may confirm their {@link UnconfirmedEntries}.
 */
final class GapSalvage {
  private static final Logger LOG = LoggerFactory.getLogger(GapSalvage.class);

  private static final class Attempt {
    final int lane;
    final Catalog catalog;
    final Span gap;
    final HistoryWriter draft;

    /** The last entry that was given to the draft. */
    long last;

    boolean isWriting;

    Attempt(int lane, Catalog catalog, Span gap) {
      this.lane = lane;
      this.catalog = catalog;
      this.gap = gap;
      draft = catalog.draft(gap.start());
      last = gap.start().position();
    }
  }

  private final Host host;
  private final History history;
  private final Worker worker;
  private final BooleanSupplier stalled;
  private final SetAsideEntries setAside;
  private final List<Attempt> attempts = new ArrayList<>();

  GapSalvage(Host host, History history, Worker worker, BooleanSupplier stalled) {
    this.host = host;
    this.history = history;
    this.worker = worker;
    this.stalled = stalled;
    setAside = new SetAsideEntries(host.disk());
  }

  void ask(int lane, LaneLog log) {
    List<Span> gaps = log.isHeldHere() ? log.catalog().coverage().gapSpans() : List.of();
    for (Attempt attempt : List.copyOf(attempts)) {
      if (attempt.lane == lane && !(gaps.contains(attempt.gap) && mayFill(log, attempt.gap))) {
        drop(attempt);
      }
    }
    if (gaps.isEmpty() || stalled.getAsBoolean()) {
      return;
    }
    Ranges unavailable = history.unavailable(SeriesId.lane(lane));
    for (Span gap : gaps) {
      if (!unavailable.within(gap.range()).isEmpty() && !log.chunks().isTruncating()) {
        sendToAll(gap.end().writeTo(TailCheck.message(TailCheck.Kind.GAP_END, lane, log)));
        if (mayFill(log, gap)) {
          ask(log, attemptFor(lane, log, gap));
        }
      }
    }
  }

  private void sendToAll(WireWriter message) {
    for (int node : host.layout().members()) {
      if (node != host.self()) {
        host.network().send(node, message);
      }
    }
  }

  private static boolean mayFill(LaneLog log, Span gap) {
    return gap.start().hash().isKnown()
        && gap.end().hash().isKnown()
        && !log.chunks().isTruncating()
        && MissingEntries.ranges(log.lost()).within(gap.range()).isEmpty();
  }

  private Attempt attemptFor(int lane, LaneLog log, Span gap) {
    for (Attempt attempt : attempts) {
      if (attempt.lane == lane && attempt.gap.equals(gap)) {
        return attempt;
      }
    }
    Attempt attempt = new Attempt(lane, log.catalog(), gap);
    attempts.add(attempt);
    return attempt;
  }

  private void ask(LaneLog log, Attempt attempt) {
    long after = attempt.last;
    Optional<TermEnd> end = wanted(log, attempt);
    if (end.isEmpty()) {
      return;
    }
    WireWriter question = TailCheck.message(TailCheck.Kind.SALVAGE, attempt.lane, log);
    end.get().writeTo(question.varint(after));
    sendToAll(question);
    read(
        attempt.lane,
        after,
        end.get(),
        entries -> take(attempt.lane, log, after, end.get().term(), entries));
  }

  /** The term of the draft's next entry, and where that term or the gap ends. */
  private static Optional<TermEnd> wanted(LaneLog log, Attempt attempt) {
    long upTo = attempt.gap.end().position();
    return log.termEnds().stream()
        .filter(end -> !attempt.isWriting && attempt.last < Math.min(end.number(), upTo))
        .findFirst()
        .map(end -> new TermEnd(Math.min(end.number(), upTo), end.term()));
  }

  void answer(int to, int lane, LaneLog log, WireReader in) {
    long after = TermEnd.readNumber(in);
    TermEnd end = TermEnd.read(in);
    read(
        lane,
        after,
        end,
        entries -> {
          WireWriter out = TailCheck.message(TailCheck.Kind.SALVAGED, lane, log);
          out.varint(after).varint(end.term()).list(entries, WireWriter::bytes);
          host.network().send(to, out);
        });
  }

  /** Calls back only if it finds any. */
  private void read(int lane, long after, TermEnd end, Consumer<List<byte[]>> found) {
    int maxBytes = host.tuning().get(SizeLimit.LANE_READ_BYTES);
    if (!stalled.getAsBoolean()) {
      worker.attempt(
          () -> setAside.read(lane, after, end, maxBytes),
          entries -> {
            if (!entries.isEmpty()) {
              found.accept(entries);
            }
          },
          error -> {});
    }
  }

  void receive(int lane, LaneLog log, WireReader in) {
    take(lane, log, TermEnd.readNumber(in), TermEnd.readNumber(in), in.list(WireReader::bytes));
  }

  private void take(int lane, LaneLog log, long after, long term, List<byte[]> entries) {
    for (Attempt attempt : attempts) {
      if (attempt.lane == lane
          && attempt.last == after
          && !entries.isEmpty()
          && wanted(log, attempt)
              .filter(end -> end.term() == term && after + entries.size() <= end.number())
              .isPresent()) {
        write(log, attempt, records(after, term, entries));
        return;
      }
    }
  }

  private static List<HistoryRecord> records(long after, long term, List<byte[]> entries) {
    List<HistoryRecord> records = new ArrayList<>();
    for (byte[] entry : entries) {
      if (entry.length < LaneEntry.HEADER_BYTES) {
        throw new MalformedException("An entry is too short.");
      }
      long number = after + records.size() + 1;
      records.add(new StoredEntry(number, term, new LaneEntry(entry)).toRecord());
    }
    return records;
  }

  /** An attempt that ends with the wrong hash stays, so that it is not made again and again. */
  private void write(LaneLog log, Attempt attempt, List<HistoryRecord> records) {
    attempt.isWriting = true;
    attempt.last += records.size();
    long until = attempt.last;
    worker.attempt(
        () -> append(attempt, records, until),
        isFilled -> {
          attempt.isWriting = false;
          if (isFilled) {
            attempts.remove(attempt);
            host.counters().add(Counter.ENTRIES_REPAIRED, attempt.gap.range().size());
            LOG.info(
                "Entries {} to {} of lane {} are back from journals that were set aside.",
                attempt.gap.start().position() + 1,
                until,
                attempt.lane);
          } else if (attempts.contains(attempt)) {
            ask(log, attempt);
          }
        },
        error -> drop(attempt));
  }

  private static boolean append(Attempt attempt, List<HistoryRecord> records, long until)
      throws IOException {
    attempt.draft.append(records, until);
    return attempt.draft.span().equals(attempt.gap) && attempt.catalog.adopt(attempt.draft);
  }

  private void drop(Attempt attempt) {
    if (attempts.remove(attempt)) {
      worker.attempt(
          () -> {
            attempt.catalog.discard(attempt.draft);
            return attempt;
          },
          done -> {},
          error -> {});
    }
  }
}
