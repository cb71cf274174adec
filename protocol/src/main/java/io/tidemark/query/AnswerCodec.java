package io.tidemark.query;

import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.result.FreshResult;
import io.tidemark.result.Grade;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.result.Totals;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An {@link Answer} as bytes, between nodes and in the binary protocol alike. */
public final class AnswerCodec {
  private static final int BLOCKS = 0;
  private static final int CHANGES = 1;
  private static final int ONE_RESULT = 2;
  private static final int PAIR_PAGE = 3;
  private static final int FOUND = 4;
  private static final int NOT_FOUND = 5;
  private static final int EVENTS = 6;
  private static final int UNAVAILABLE = 7;
  private static final int REMOVED = 8;
  private static final int INVALID = 9;
  private static final int DIGEST = 10;
  private static final int BEFORE_START = 11;
  private static final int MISSING = 12;
  private static final int OWNERS = 13;
  private static final int LARGE = 14;
  private static final int PAGE = 15;
  private static final int LOST = 16;
  private static final int VIEW_RESULTS = 30;
  private static final int FRESH_RESULTS = 32;

  private AnswerCodec() {}

  /** Room for the answer and a header, so that large blocks are copied only once. */
  public static int capacityFor(Answer answer) {
    List<ResultBlock> blocks = List.of();
    if (answer instanceof Answer.PairPage page) {
      return 128 + (page.hasEvents() ? 192 : 48) * page.pairs().size();
    } else if (answer instanceof Answer.ViewResults page) {
      return 128 + page.results().stream().mapToInt(ViewResult::memoryBytes).sum() / 8;
    } else if (answer instanceof Answer.FreshResults fresh) {
      return 128 + 96 * fresh.results().size();
    } else if (answer instanceof Answer.Events list) {
      return 128 + 64 * list.events().size();
    }
    if (answer instanceof Answer.Blocks finals) {
      blocks = finals.blocks();
    } else if (answer instanceof Answer.Changes changes) {
      blocks = changes.blocks();
    } else if (answer instanceof Answer.Page page) {
      blocks = List.of(page.block());
    }
    return 128 + blocks.stream().mapToInt(block -> 32 + block.bytes().length).sum();
  }

  public static WireWriter write(WireWriter out, Answer answer) {
    if (answer instanceof Answer.Blocks blocks) {
      out.int8(BLOCKS)
          .varint(blocks.owner())
          .list(blocks.blocks(), AnswerCodec::writeBlock)
          .int64(blocks.nextMicros());
      writeSpan(out, blocks.incomplete());
    } else if (answer instanceof Answer.Changes changes) {
      out.int8(CHANGES)
          .varint(changes.owner())
          .list(changes.blocks(), AnswerCodec::writeBlock)
          .int64(changes.token())
          .int64(changes.fromMicros())
          .int64(changes.completeBeforeMicros());
    } else if (answer instanceof Answer.Large large) {
      out.int8(LARGE).int64(large.window());
    } else if (answer instanceof Answer.Page page) {
      writeBlock(out.int8(PAGE).varint(page.owner()), page.block());
      out.optional(page.next());
    } else if (answer instanceof Answer.OneResult one) {
      writeResult(out.int8(ONE_RESULT).varint(one.owner()), one.result());
    } else if (answer instanceof Answer.PairPage page) {
      out.int8(PAIR_PAGE)
          .varint(page.status().ordinal())
          .list(page.pairs(), AnswerCodec::writePair)
          .optional(page.next());
    } else if (answer instanceof Answer.Found found) {
      writeEvent(out.int8(FOUND), found.event());
      out.varint(found.status().ordinal()).bool(found.pairs() != null);
      if (found.pairs() != null) {
        writeCounts(out, found.pairs());
      }
    } else if (answer instanceof Answer.NotFound absent) {
      out.int8(NOT_FOUND)
          .int64(absent.lookedFromMicros())
          .int64(absent.frontierMicros())
          .bool(absent.isFinal())
          .bool(absent.mayBeLost());
    } else if (answer instanceof Answer.Events events) {
      out.int8(EVENTS)
          .list(events.events(), AnswerCodec::writeEvent)
          .varint(events.status().ordinal())
          .optional(events.next());
    } else if (answer instanceof Answer.ViewResults page) {
      out.int8(VIEW_RESULTS).varint(page.status().ordinal());
      page.next().writeTo(writeViewResults(out, page.results()));
    } else if (answer instanceof Answer.FreshResults fresh) {
      writeFreshResults(out.int8(FRESH_RESULTS), fresh.results());
    } else if (answer instanceof Answer.Unavailable unavailable) {
      out.int8(UNAVAILABLE).string(unavailable.detail());
    } else if (answer instanceof Answer.Removed removed) {
      out.int8(REMOVED).int64(removed.oldestWindow());
    } else if (answer instanceof Answer.Lost lost) {
      out.int8(LOST).int64(lost.fromMicros()).int64(lost.untilMicros());
    } else if (answer instanceof Answer.Digest digest) {
      out.int8(DIGEST).int64(digest.untilMicros()).int64(digest.checksum());
    } else if (answer instanceof Answer.BeforeStart before) {
      out.int8(BEFORE_START).int64(before.clusterStartMicros());
    } else if (answer instanceof Answer.Missing missing) {
      out.int8(MISSING)
          .string(missing.detail())
          .int64(missing.fromMicros())
          .int64(missing.untilMicros())
          .list(missing.owners(), (to, node) -> to.varint(node));
    } else if (answer instanceof Answer.Owners owners) {
      out.int8(OWNERS).list(owners.nodes(), (to, node) -> to.varint(node));
    } else {
      out.int8(INVALID).string(((Answer.Invalid) answer).detail());
    }
    if (answer instanceof Answer.WithStatus whole && whole.status() == Status.PROVISIONAL) {
      out.int64(whole.completeBeforeMicros());
    }
    return out;
  }

  public static Answer read(WireReader in) {
    Answer answer = readContent(in);
    return answer instanceof Answer.WithStatus whole && whole.status() == Status.PROVISIONAL
        ? whole.with(Status.PROVISIONAL, in.int64())
        : answer;
  }

  private static Answer readContent(WireReader in) {
    int type = in.int8();
    return switch (type) {
      case BLOCKS ->
          new Answer.Blocks(
              in.natural(), in.list(AnswerCodec::readBlock), in.int64(), readSpan(in));
      case CHANGES ->
          new Answer.Changes(
              in.natural(), in.list(AnswerCodec::readBlock), in.int64(), in.int64(), in.int64());
      case LARGE -> new Answer.Large(in.int64());
      case PAGE -> new Answer.Page(in.natural(), readBlock(in), in.optional());
      case ONE_RESULT -> new Answer.OneResult(in.natural(), readResult(in));
      case PAIR_PAGE ->
          new Answer.PairPage(readStatus(in), in.list(AnswerCodec::readPair), in.optional(), 0);
      case FOUND ->
          new Answer.Found(readEvent(in), readStatus(in), in.bool() ? readCounts(in) : null, 0);
      case NOT_FOUND -> new Answer.NotFound(in.int64(), in.int64(), in.bool(), in.bool());
      case EVENTS -> {
        List<Event> events = in.list(AnswerCodec::readEvent);
        yield new Answer.Events(readStatus(in), events, in.optional(), 0);
      }
      case VIEW_RESULTS -> {
        Status status = readStatus(in);
        yield new Answer.ViewResults(
            status, readViewResults(in, status), AlertPosition.read(in), 0);
      }
      case FRESH_RESULTS -> readFreshResults(in);
      case UNAVAILABLE -> new Answer.Unavailable(in.string());
      case REMOVED -> new Answer.Removed(in.int64());
      case LOST -> new Answer.Lost(in.int64(), in.int64());
      case MISSING ->
          new Answer.Missing(in.string(), in.int64(), in.int64(), in.list(WireReader::natural));
      case OWNERS -> new Answer.Owners(in.list(WireReader::natural));
      case INVALID -> new Answer.Invalid(in.string());
      case DIGEST -> new Answer.Digest(in.int64(), in.int64());
      case BEFORE_START -> new Answer.BeforeStart(in.int64());
      default -> throw new MalformedException("There is no answer of type " + type + ".");
    };
  }

  private static void writeBlock(WireWriter out, ResultBlock block) {
    out.varint(block.partition())
        .int64(block.window())
        .varint(block.stage().ordinal())
        .bool(block.hasPairs())
        .bytes(block.bytes())
        .varint(block.settled().ordinal());
    if (block.settled().leavesOpen(block.hasPairs())) {
      out.int64(block.completeBeforeMicros());
    }
  }

  private static ResultBlock readBlock(WireReader in) {
    int partition = in.natural();
    long window = in.int64();
    Stage stage = in.oneOf(Stage.values());
    boolean hasPairs = in.bool();
    byte[] bytes = in.bytes();
    Stage settled = readSettled(in, stage);
    long completeBefore = settled.leavesOpen(hasPairs) ? in.int64() : Micros.NEVER;
    return new ResultBlock(partition, window, stage, hasPairs, bytes, settled, completeBefore);
  }

  private static Stage readSettled(WireReader in, Stage stage) {
    Stage settled = in.oneOf(Stage.values());
    if (settled.compareTo(stage) < 0) {
      throw new MalformedException("A result is final before it is settled.");
    }
    return settled;
  }

  private static Status readStatus(WireReader in) {
    return in.oneOf(Status.values());
  }

  private static void writeSpan(WireWriter out, @Nullable IncompleteSpan span) {
    out.bool(span != null);
    if (span != null) {
      out.int64(span.fromMicros()).int64(span.untilMicros()).bool(span.totalsToo());
    }
  }

  private static @Nullable IncompleteSpan readSpan(WireReader in) {
    if (!in.bool()) {
      return null;
    }
    long from = in.int64();
    long until = in.int64();
    if (from >= until) {
      throw new MalformedException("A span of incomplete windows is empty.");
    }
    return new IncompleteSpan(from, until, in.bool());
  }

  private static void writeResult(WireWriter out, Result result) {
    Totals totals = result.totals();
    out.string(result.key()).int64(result.window()).varint(result.stage().ordinal());
    out.varint(totals.count())
        .wideZigzag(totals.exactSum())
        .wideZigzag(totals.exactSumLow())
        .wideZigzag(totals.exactSumHigh())
        .varint(totals.signals());
    writeCounts(out, result.pairs());
    out.varint(result.settled().ordinal());
    if (result.settled() != Stage.FINAL) {
      out.int64(result.completeBeforeMicros());
    }
  }

  private static Result readResult(WireReader in) {
    String key = in.string();
    long window = in.int64();
    Stage stage = in.oneOf(Stage.values());
    Totals totals =
        Totals.of(in.varint(), in.wideZigzag(), in.wideZigzag(), in.wideZigzag(), in.varint());
    PairCounts pairs = readCounts(in);
    Stage settled = readSettled(in, stage);
    long completeBefore = settled != Stage.FINAL ? in.int64() : Micros.NEVER;
    return new Result(key, window, stage, totals, pairs, settled, completeBefore);
  }

  private static void writeCounts(WireWriter out, PairCounts counts) {
    out.varint(counts.certain())
        .varint(counts.likely())
        .varint(counts.possible())
        .int64(counts.digest());
  }

  private static PairCounts readCounts(WireReader in) {
    return new PairCounts(in.varint(), in.varint(), in.varint(), in.int64());
  }

  private static void writePair(WireWriter out, Pair pair) {
    out.string(pair.authorization()).optional(pair.signal()).varint(pair.grade().ordinal());
    writeOptional(out, pair.authorizationEvent());
    writeOptional(out, pair.signalEvent());
  }

  private static Pair readPair(WireReader in) {
    return new Pair(
        in.string(),
        in.optional(),
        in.oneOf(Grade.values()),
        in.bool() ? readEvent(in) : null,
        in.bool() ? readEvent(in) : null);
  }

  static void writeOptional(WireWriter out, @Nullable Event event) {
    out.bool(event != null);
    if (event != null) {
      writeEvent(out, event);
    }
  }

  public static void writeEvent(WireWriter out, Event event) {
    EventWriter run = new EventWriter(64);
    run.add(event);
    out.bytes(run.toBytes());
  }

  public static Event readEvent(WireReader in) {
    EventCursor cursor = new EventCursor(in.bytes());
    if (!cursor.next()) {
      throw new MalformedException("An answer's event is missing.");
    }
    return cursor.toEvent();
  }

  private static WireWriter writeViewResults(WireWriter out, List<ViewResult> results) {
    List<ViewResult.Origin> origins = results.stream().map(ViewResult::origin).distinct().toList();
    return out.list(origins, (to, origin) -> origin.writeTo(to))
        .list(results, (to, one) -> one.writeTo(to.varint(origins.indexOf(one.origin()))));
  }

  private static List<ViewResult> readViewResults(WireReader in, Status status) {
    List<ViewResult.Origin> origins = in.list(ViewResult.Origin::read);
    return in.list(
        one -> {
          ViewResult result = ViewResult.read(one, status, origins.get(one.below(origins.size())));
          if (result.values().size() != result.origin().valueNames().size()) {
            throw new MalformedException("A view's result has more or fewer values than names.");
          }
          return result;
        });
  }

  private static void writeFreshResults(WireWriter out, List<Optional<FreshResult>> results) {
    List<ViewResult> given = new ArrayList<>(results.size());
    results.forEach(one -> one.ifPresent(fresh -> given.add(fresh.result())));
    writeViewResults(out, given)
        .list(
            results,
            (to, one) -> {
              to.bool(one.isPresent());
              one.ifPresent(fresh -> to.int64(fresh.completeBeforeMicros()));
            });
  }

  private static Answer readFreshResults(WireReader in) {
    Iterator<ViewResult> given = readViewResults(in, Status.PROVISIONAL).iterator();
    return new Answer.FreshResults(
        in.list(
            one -> {
              if (!one.bool()) {
                return Optional.empty();
              } else if (!given.hasNext()) {
                throw new MalformedException("A fresh read has fewer results than it says.");
              }
              return Optional.of(new FreshResult(given.next(), one.int64()));
            }));
  }
}
