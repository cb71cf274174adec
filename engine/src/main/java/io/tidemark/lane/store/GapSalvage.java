package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.history.History;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.HistoryWriter;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.Span;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a gap that no node's chunks cover from the journals that any member has set aside. A log
 * that has skipped ahead can't take such entries back, and its leader may have skipped them too.
 *
 * <p>Members say of which terms they have entries there, and a {@link TermSearch} chooses among
 * those. The chosen entries go into a draft, which joins the chunks only if it leads to the hash at
 * which the gap ends. So nothing but the committed entries can get in. The messages are {@link
 * TailCheck}'s. It also tells all members where such a gap ends, which may confirm their {@link
 * UnconfirmedEntries}.
 */
final class GapSalvage {
  private static final Logger LOG = LoggerFactory.getLogger(GapSalvage.class);

  /** The work on one gap. */
  private static final class Search {
    final int lane;
    final Catalog catalog;
    final Span gap;
    final TermSearch terms;
    Optional<Attempt> attempt = Optional.empty();

    Search(int lane, Catalog catalog, Span gap) {
      this.lane = lane;
      this.catalog = catalog;
      this.gap = gap;
      terms = new TermSearch(gap.range());
    }
  }

  /** The fetching of one choice of terms. */
  private static final class Attempt {
    final List<TermEnd> choice;
    final HistoryWriter draft;

    /** The last entry that was given to the draft. */
    long last;

    long progressAtMicros;
    boolean isWriting;

    Attempt(Search search, List<TermEnd> choice, long nowMicros) {
      this.choice = choice;
      draft = search.catalog.draft(search.gap.start());
      last = search.gap.start().position();
      progressAtMicros = nowMicros;
    }

    /** The term of the draft's next entry, and where that term ends. */
    Optional<TermEnd> wanted() {
      return choice.stream().filter(end -> !isWriting && last < end.number()).findFirst();
    }
  }

  private final Host host;
  private final History history;
  private final Worker worker;
  private final BooleanSupplier stalled;
  private final SetAsideEntries setAside;
  private final List<Search> searches = new ArrayList<>();

  GapSalvage(Host host, History history, Worker worker, BooleanSupplier stalled) {
    this.host = host;
    this.history = history;
    this.worker = worker;
    this.stalled = stalled;
    setAside = new SetAsideEntries(host.disk());
  }

  void ask(int lane, LaneLog log) {
    List<Span> gaps = log.isHeldHere() ? log.catalog().coverage().gapSpans() : List.of();
    for (Search search : List.copyOf(searches)) {
      if (search.lane == lane && !(gaps.contains(search.gap) && mayFill(log, search.gap))) {
        searches.remove(search);
        endAttempt(search);
      }
    }
    if (gaps.isEmpty() || stalled.getAsBoolean()) {
      return;
    }
    Ranges unavailable = history.unavailable(SeriesId.lane(lane));
    for (Span gap : gaps) {
      if (!unavailable.within(gap.range()).isEmpty() && !log.chunks().isTruncating()) {
        sendToAll(gap.end().writeTo(TailCheck.message(TailCheck.Kind.GAP_END, lane)));
        if (mayFill(log, gap)) {
          sendToAll(gap.range().writeTo(TailCheck.message(TailCheck.Kind.WHICH_TERMS, lane)));
          Search search = searchFor(lane, log, gap);
          readTerms(lane, gap.range(), terms -> terms.forEach(search.terms::offer));
          goOn(log, search);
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

  private Search searchFor(int lane, LaneLog log, Span gap) {
    for (Search search : searches) {
      if (search.lane == lane && search.gap.equals(gap)) {
        return search;
      }
    }
    Search search = new Search(lane, log.catalog(), gap);
    searches.add(search);
    return search;
  }

  private void goOn(LaneLog log, Search search) {
    long nowMicros = host.loop().nowMicros();
    search
        .attempt
        .filter(one -> !one.isWriting && nowMicros - one.progressAtMicros > Timing.GIVE_UP_MICROS)
        .ifPresent(
            stuck -> {
              search.terms.postpone(stuck.choice);
              endAttempt(search);
            });
    if (search.attempt.isEmpty()) {
      search.attempt =
          search.terms.next(log.termEnds()).map(choice -> new Attempt(search, choice, nowMicros));
    }
    Optional<TermEnd> end = search.attempt.flatMap(Attempt::wanted);
    if (end.isEmpty()) {
      return;
    }
    long after = search.attempt.get().last;
    WireWriter question = TailCheck.message(TailCheck.Kind.SALVAGE, search.lane);
    end.get().writeTo(question.varint(after));
    sendToAll(question);
    read(
        search.lane,
        after,
        end.get(),
        entries -> take(search.lane, log, after, end.get().term(), entries));
  }

  void answerWhichTerms(int to, int lane, LaneLog log, WireReader in) {
    readTerms(
        lane,
        Range.read(in),
        terms -> {
          WireWriter out = TailCheck.message(TailCheck.Kind.TERMS, lane).varint(terms.size());
          terms.forEach((term, positions) -> positions.writeTo(out.varint(term)));
          host.network().send(to, out);
        });
  }

  /** Calls back only if it finds any. */
  private void readTerms(int lane, Range range, Consumer<Map<Long, Ranges>> found) {
    if (!stalled.getAsBoolean()) {
      worker.attempt(
          () -> setAside.positionsByTerm(lane, range),
          terms -> {
            if (!terms.isEmpty()) {
              found.accept(terms);
            }
          },
          error -> {});
    }
  }

  void receiveTerms(int lane, WireReader in) {
    for (int left = in.count(); left > 0; left--) {
      long term = TermEnd.readNumber(in);
      Ranges positions = Ranges.read(in);
      searches.stream()
          .filter(search -> search.lane == lane)
          .forEach(search -> search.terms.offer(term, positions));
    }
  }

  void answer(int to, int lane, LaneLog log, WireReader in) {
    long after = TermEnd.readNumber(in);
    TermEnd end = TermEnd.read(in);
    read(
        lane,
        after,
        end,
        entries -> {
          WireWriter out = TailCheck.message(TailCheck.Kind.SALVAGED, lane);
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
    for (Search search : searches) {
      if (search.lane == lane
          && !entries.isEmpty()
          && search
              .attempt
              .filter(attempt -> attempt.last == after)
              .flatMap(Attempt::wanted)
              .filter(end -> end.term() == term && after + entries.size() <= end.number())
              .isPresent()) {
        write(log, search, search.attempt.get(), records(after, term, entries));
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

  private void write(LaneLog log, Search search, Attempt attempt, List<HistoryRecord> records) {
    attempt.isWriting = true;
    attempt.last += records.size();
    long until = attempt.last;
    worker.attempt(
        () -> {
          attempt.draft.append(records, until);
          return attempt.draft.span().equals(search.gap) && search.catalog.adopt(attempt.draft);
        },
        isFilled -> {
          attempt.isWriting = false;
          attempt.progressAtMicros = host.loop().nowMicros();
          if (isFilled) {
            searches.remove(search);
            host.counters().add(Counter.ENTRIES_REPAIRED, search.gap.range().size());
            LOG.info(
                "Entries {} to {} of lane {} are back from journals that were set aside.",
                search.gap.start().position() + 1,
                until,
                search.lane);
          } else if (searches.contains(search)) {
            if (until == search.gap.end().position()) {
              search.terms.reject(attempt.choice);
              endAttempt(search);
            }
            goOn(log, search);
          }
        },
        error -> endAttempt(search));
  }

  private void endAttempt(Search search) {
    search.attempt.ifPresent(
        attempt ->
            worker.attempt(
                () -> {
                  search.catalog.discard(attempt.draft);
                  return attempt;
                },
                done -> {},
                error -> {}));
    search.attempt = Optional.empty();
  }
}
