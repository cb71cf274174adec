package io.tidemark.simulator.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.join.EventListPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Interest;
import io.tidemark.query.Query;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.result.Totals;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Every answer that a client got. They are judged at the end of the run, against the whole of the
 * logs: a final that any later event would have changed is wrong.
 */
public final class AnswerChecker {
  private record Heard(long timeMicros, Object what, Runnable check) {}

  private final World world;
  private final Layout layout;
  private final ReplicationChecker replication;
  private final List<Heard> heard = new ArrayList<>();
  private final Map<String, Long> digests = new HashMap<>();
  private final Map<Long, List<Pair>> pairsByDigest = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, List<String>>> keysByWindow = new HashMap<>();
  private final Map<List<Object>, Long> checksums = new HashMap<>();
  private final LossChecker losses;
  private final FinalsLedger ledger;
  private Oracle oracle;
  private Oracle withRevived;
  private long heardAtMicros;

  AnswerChecker(World world, ReplicationChecker replication, LossChecker losses) {
    this.losses = losses;
    this.world = world;
    this.layout = world.layout();
    this.replication = replication;
    this.ledger = new FinalsLedger(layout);
    this.oracle = new Oracle(layout.settings(), List.of());
    this.withRevived = oracle;
  }

  public void heard(int owner, Query query, long askedAtMicros, Answer answer) {
    if (replication.allowances().removedByOwnKeep(owner, askedAtMicros, answer)) {
      return;
    }
    if (query instanceof Query.RecentTotals totals && answer instanceof Answer.Blocks blocks) {
      heardTotals(owner, totals, blocks);
      return;
    }
    ledger.heard(query, answer);
    note(List.of(query, "from node", owner), () -> judge(query, answer));
    if (answer instanceof Answer.NotFound denial && !denial.mayBeLost()) {
      note(
          List.of(query, "from node", owner),
          () -> judgeDenial((Query.FindEvent) query, denial, askedAtMicros));
    }
  }

  /** A key that a block leaves out is said to have zeros, and is judged as if it did. */
  private void heardTotals(int owner, Query.RecentTotals query, Answer.Blocks answer) {
    List<ResultBlock> blocks =
        answer.blocks().stream().map(block -> withZeros(block, query.keys())).toList();
    Answer spelledOut = new Answer.Blocks(answer.owner(), blocks, answer.nextMicros());
    long length = layout.settings().windowMicros();
    long end =
        query.window() == Query.RecentTotals.OPEN ? answer.nextMicros() : query.window() + length;
    List<Long> expected =
        LongStream.range(-query.last(), 0).mapToObj(back -> end + back * length).toList();
    ledger.heard(query, spelledOut);
    note(
        List.of(query, "from node", owner),
        () -> {
          require(
              blocks.stream().map(ResultBlock::window).toList().equals(expected), blocks, expected);
          judge(query, spelledOut);
        });
  }

  private static ResultBlock withZeros(ResultBlock block, List<String> keys) {
    Map<String, Totals> given = new HashMap<>();
    block.toList().forEach(result -> given.put(result.key(), result.totals()));
    require(!block.hasPairs() && keys.containsAll(given.keySet()), given, "only totals of " + keys);
    ResultWriter out = new ResultWriter(block.bytes().length);
    for (String key : keys) {
      byte[] name = key.getBytes(StandardCharsets.UTF_8);
      out.totals(name, 0, name.length, given.getOrDefault(key, Totals.ZERO));
    }
    return new ResultBlock(
        block.partition(),
        block.window(),
        block.stage(),
        false,
        out.toBytes(),
        block.settled(),
        block.completeBeforeMicros());
  }

  /** All the pages of one listing, each of which was final. */
  public void listed(Query.Pairs query, List<Pair> pairs) {
    note(query, () -> judgeListing(query, pairs));
  }

  /** The same for a list of events. */
  public void listedEvents(Query.Events query, List<Event> events) {
    note(
        query,
        () -> {
          List<Event> expected = counted(oracle, query.key(), query.window());
          require(events.equals(expected), events, expected);
        });
  }

  /**
   * An answer from an owner that had already called the event's whole neighbourhood final. Whether
   * a removal came too soon is judged when it is {@linkplain #heard heard}.
   */
  public void searched(Event event, Answer answer) {
    boolean isRight =
        answer instanceof Answer.Removed removed
            ? oracle.filedIn(event) < removed.oldestWindow()
            : answer instanceof Answer.Found found && found.isFinal();
    note(event, () -> require(isRight, answer, "a final, unless its window has been removed"));
  }

  /** All the finals that a subscriber was given of these windows of one partition. */
  public void followed(int partition, Interest interest, Ranges windows, List<ResultBlock> blocks) {
    Query.Finals query =
        new Query.Finals(partition, Micros.BEGINNING, interest.stage(), interest.keys());
    note(query, () -> requireComplete(Promise.GAPLESS_SUBSCRIPTIONS, query, blocks, windows));
  }

  public int size() {
    return heard.size();
  }

  /**
   * @param oracle what finals must be
   * @param withRevived the same with the copies that only a salvage has made saved ones
   */
  void compareWith(Oracle oracle, Oracle withRevived) {
    ledger.requireWholeListings();
    this.oracle = oracle;
    this.withRevived = withRevived;
    oracle.keysByWindow(Micros.BEGINNING, Micros.NEVER).forEach(this::sortByPartition);
    for (Heard one : heard) {
      heardAtMicros = one.timeMicros;
      try {
        one.check.run();
      } catch (Violation violation) {
        violation.addSuppressed(
            new AssertionError(
                "heard at %d us: %s".formatted(one.timeMicros - World.EPOCH_MICROS, one.what)));
        throw violation;
      }
    }
  }

  private void sortByPartition(long window, Set<String> keys) {
    for (String key : keys) {
      keysOf(layout.partitionOf(key)).computeIfAbsent(window, unused -> new ArrayList<>()).add(key);
    }
  }

  private NavigableMap<Long, List<String>> keysOf(int partition) {
    return keysByWindow.computeIfAbsent(partition, unused -> new TreeMap<>());
  }

  private void note(Object what, Runnable check) {
    heard.add(new Heard(world.nowMicros(), what, check));
  }

  private void judgeLoss(Query query, Answer answer) {
    if (answer instanceof Answer.Lost lost) {
      losses.requireMayBeIncomplete(lost.fromMicros(), lost.untilMicros());
    } else if (answer instanceof Answer.NotFound denial && denial.mayBeLost()) {
      Promise.INCOMPLETE_ONLY_WHERE_LOST.require(
          replication.allowances().isLossAccepted(), "%s, though no loss was accepted", denial);
    } else if (answer instanceof Answer.WithStatus one && one.status() == Status.INCOMPLETE) {
      requireMayBeIncomplete(
          answer instanceof Answer.Found found
              ? oracle.filedIn(found.event())
              : ((Query.OfWindow) query).window());
    }
  }

  private void requireMayBeIncomplete(long window) {
    losses.requireMayBeIncomplete(window, window + 1);
  }

  /** A copy that counts among all that were ever saved also counts among any fewer. */
  private List<Event> mustHave(String key, long window) {
    return losses.keptAt(heardAtMicros, counted(withRevived, key, window));
  }

  private static List<Event> counted(Oracle oracle, String key, long window) {
    return oracle.counted(key).stream().filter(event -> oracle.filedIn(event) == window).toList();
  }

  private void judgeIncomplete(Query.Finals query, Answer.Blocks answer, IncompleteSpan span) {
    losses.requireMayBeIncomplete(span.fromMicros(), span.untilMicros());
    Set<String> got = new HashSet<>();
    for (ResultBlock block : answer.blocks()) {
      require(block.stage().compareTo(query.stage()) < 0, block, "no final within " + span);
      block.toList().forEach(result -> got.add(result.window() + " " + result.key()));
    }
    for (var window :
        keysOf(query.partition()).subMap(query.fromMicros(), answer.nextMicros()).entrySet()) {
      for (String key : window.getValue()) {
        Promise.SURVIVING_EVENTS_KEPT.require(
            got.contains(window.getKey() + " " + key)
                || !isWanted(query, key)
                || mustHave(key, window.getKey()).isEmpty(),
            "key %s is left out of window %d",
            key,
            window.getKey());
      }
    }
  }

  private void judge(Query query, Answer answer) {
    judgeLoss(query, answer);
    judgeCompleteBefore(query, answer);
    if (answer instanceof Answer.Blocks blocks) {
      blocks.blocks().forEach(block -> block.toList().forEach(r -> judge(r, block.hasPairs())));
      judgeCoverage(query, blocks);
    } else if (answer instanceof Answer.Changes changes) {
      changes.blocks().forEach(block -> block.toList().forEach(r -> judge(r, block.hasPairs())));
    } else if (answer instanceof Answer.OneResult one) {
      judge(one.result(), true);
    } else if (answer instanceof Answer.Found found && found.isFinal()) {
      judge(found);
      judgeNaming((Query.FindEvent) query, found);
    } else if (answer instanceof Answer.Events events) {
      judgeList((Query.Events) query, events);
    } else if (answer instanceof Answer.Digest digest
        && !losses.mayTouch(((Query.Digest) query).fromMicros(), digest.untilMicros())) {
      // A loss takes its windows out of the digests.
      List<Object> range = List.of(query, digest.untilMicros());
      long first = checksums.computeIfAbsent(range, unused -> digest.checksum());
      require(digest.checksum() == first, digest, "the checksum " + first);
    } else if (answer instanceof Answer.Removed removed) {
      long keep = replication.keepThatPassed(removed.oldestWindow());
      require(keep > 0, removed, "nothing removed");
      requireClosed(removed.oldestWindow() - layout.settings().windowMicros());
      long age =
          heardAtMicros
              - replication.closedAt(removed.oldestWindow() - layout.settings().windowMicros());
      Promise.KEPT_LONG_ENOUGH.require(
          age >= keep - keep / (replication.allowances().wasAnySlewedFast() ? 10 : 1_000),
          "%s, only %d us after it became final",
          removed,
          age);
    }
    require(!(answer instanceof Answer.Invalid), answer, "an answer");
  }

  /**
   * A provisional answer must have every event before the frontier that it names, unless some were
   * lost.
   */
  private void judgeCompleteBefore(Query query, Answer answer) {
    long frontier = CompleteBefore.of(answer);
    if (frontier == Micros.NEVER || frontier == 0 || replication.allowances().isLossAccepted()) {
      return;
    }
    requireClosed(frontier);
    if (answer instanceof Answer.OneResult one) {
      requireEarlierEvents(one.result());
    } else if (answer instanceof Answer.Blocks blocks) {
      blocks.blocks().forEach(block -> block.toList().forEach(this::requireEarlierEvents));
    } else if (answer instanceof Answer.Changes changes) {
      changes.blocks().forEach(block -> block.toList().forEach(this::requireEarlierEvents));
    } else if (answer instanceof Answer.Events list && list.next() == null) {
      Query.Events page = (Query.Events) query;
      List<Event> owed = afterCursor(page, countedBefore(page.key(), page.window(), frontier));
      Promise.COMPLETE_BEFORE.require(
          list.events().containsAll(owed), "%s lacks some of %s", list, owed);
    }
  }

  private void requireEarlierEvents(Result result) {
    List<Event> owed = countedBefore(result.key(), result.window(), result.completeBeforeMicros());
    Promise.COMPLETE_BEFORE.require(
        result.totals().count() + result.totals().signals() >= owed.size(),
        "%s lacks some of %s",
        result,
        owed);
  }

  private List<Event> countedBefore(String key, long window, long frontierMicros) {
    return counted(oracle, key, window).stream()
        .filter(event -> event.savedStamp().earliest() < frontierMicros)
        .toList();
  }

  private static List<Event> afterCursor(Query.Events query, List<Event> events) {
    if (query.cursor() == null) {
      return events;
    }
    var last = EventListPosition.fromCursor(query.key(), query.window(), query.cursor());
    return events.stream().filter(last::precedes).toList();
  }

  private void judgeCoverage(Query query, Answer.Blocks answer) {
    if (query instanceof Query.Finals finals && answer.incomplete() != null) {
      judgeIncomplete(finals, answer, answer.incomplete());
    } else if (query instanceof Query.Finals finals) {
      requireComplete(
          Promise.RIGHT_ANSWERS,
          finals,
          answer.blocks(),
          Ranges.of(finals.fromMicros(), Math.max(finals.fromMicros(), answer.nextMicros())));
    } else if (query instanceof Query.Window window) {
      require(answer.blocks().size() == 1, answer, "one block");
      Stage stage = answer.blocks().get(0).stage();
      if (stage != Stage.PROVISIONAL) {
        requireComplete(
            Promise.RIGHT_ANSWERS,
            new Query.Finals(window.partition(), window.window(), stage, KeyFilter.ALL),
            answer.blocks(),
            Ranges.of(window.window(), window.window() + layout.settings().windowMicros()));
      }
    }
  }

  /** Requires one result, at the stage asked for, for each key and window that has any. */
  private void requireComplete(
      Promise promise, Query.Finals query, List<ResultBlock> blocks, Ranges windows) {
    windows.list().forEach(range -> requireClosed(range.until()));
    List<String> got = new ArrayList<>();
    for (ResultBlock block : blocks) {
      require(block.stage().compareTo(query.stage()) >= 0, block, query.stage());
      block.toList().stream().map(r -> r.window() + " " + r.key()).sorted().forEach(got::add);
    }
    List<String> expected = new ArrayList<>();
    for (Range range : windows.list()) {
      keysOf(query.partition())
          .subMap(range.from(), range.until())
          .forEach(
              (window, keys) ->
                  keys.stream()
                      .filter(key -> isWanted(query, key))
                      .forEach(key -> expected.add(window + " " + key)));
    }
    promise.require(got.equals(expected), "got results for %s instead of %s", got, expected);
  }

  static boolean isWanted(Query.Finals query, String key) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return query.keys().accepts(bytes, 0, bytes.length);
  }

  private void judge(Result result, boolean hasPairs) {
    if (result.settled() != result.stage()) {
      requireMayBeIncomplete(result.window());
    }
    if (result.stage() == Stage.PROVISIONAL) {
      int filed = withRevived.copiesFiled(result.key(), result.window());
      long seen = result.totals().count() + result.totals().signals();
      require(seen <= filed, result, "at most " + filed + " events");
      if (result.totalsStatus() == Status.INCOMPLETE) {
        List<Event> kept = mustHave(result.key(), result.window());
        Promise.SURVIVING_EVENTS_KEPT.require(
            seen >= kept.size(), "%s lacks some of %s", result, kept);
      }
      return;
    }
    requireClosed(result.window() + layout.settings().windowMicros());
    Totals totals = oracle.totals(result.key(), result.window());
    require(result.totals().equals(totals), result, totals);
    if (result.stage() == Stage.FINAL) {
      require(hasPairs, result, "its pairs");
      List<Pair> pairs = oracle.pairs(result.key(), result.window());
      long digest =
          digests.computeIfAbsent(
              result.window() + " " + result.key(), unused -> result.pairs().digest());
      PairCounts counts = Oracle.tally(pairs, digest);
      require(result.pairs().equals(counts), result, counts);
      require(
          pairsByDigest.computeIfAbsent(digest, unused -> pairs).equals(pairs),
          result,
          "a digest that no other list of pairs has");
    }
  }

  private void judge(Answer.Found found) {
    Event event = found.event();
    List<Event> counted = oracle.counted(Oracle.Identity.of(event));
    require(counted.contains(event), found, counted);
    if (event.kind() == Kind.AUTHORIZATION) {
      requireClosed(event.savedStamp().latest() + layout.settings().withinMicros() + 1);
      PairCounts given = requireNonNull(found.pairs());
      PairCounts counts = Oracle.tally(oracle.pairsOf(event), given.digest());
      require(given.equals(counts), found, counts);
    }
  }

  /** With {@code sent}, the answer must be the copy that counts for one that was sent then. */
  private void judgeNaming(Query.FindEvent query, Answer.Found found) {
    Long sent = query.sent();
    if (sent == null) {
      return;
    }
    Oracle.Identity identity = new Oracle.Identity(query.key(), query.kind(), query.id());
    List<Event> counted = oracle.counted(identity);
    Event counting = null;
    boolean named = false;
    for (Event copy : oracle.copies(identity)) {
      counting = counted.contains(copy) ? copy : counting;
      named |=
          found.event().equals(counting)
              && Math.abs(copy.savedStamp().earliest() - sent) <= layout.settings().horizonMicros();
    }
    require(named, found, "what counts for a copy near 'sent' among " + oracle.copies(identity));
  }

  private void judgeList(Query.Events query, Answer.Events list) {
    int filed = withRevived.copiesFiled(query.key(), query.window());
    require(list.events().size() <= filed, list, "at most " + filed + " events");
    if (list.isFinal()) {
      requireClosed(query.window() + layout.settings().windowMicros());
      List<Event> rest = afterCursor(query, counted(oracle, query.key(), query.window()));
      List<Event> expected = rest.stream().limit(query.limit()).toList();
      require(
          (list.next() != null) == (rest.size() > expected.size()),
          list,
          "a cursor exactly if more events follow");
      require(list.events().equals(expected), list, expected);
    } else if (list.status() == Status.INCOMPLETE && list.next() == null) {
      for (Event kept : afterCursor(query, mustHave(query.key(), query.window()))) {
        Promise.SURVIVING_EVENTS_KEPT.require(
            list.events().contains(kept), "%s is not in %s", kept, list);
      }
    }
  }

  /**
   * Without {@code sent}, a look-up goes back two horizons, or as far as it says. A repeat has been
   * saved as much as a copy that counts.
   */
  private void judgeDenial(Query.FindEvent query, Answer.NotFound denial, long askedAtMicros) {
    long horizon = layout.settings().horizonMicros();
    // The lane's clock may be ahead, and the owner's behind.
    long error = 2 * replication.clockErrorMicros();
    for (Event copy : oracle.copies(new Oracle.Identity(query.key(), query.kind(), query.id()))) {
      long earliest = copy.savedStamp().earliest();
      boolean inScope =
          query.sent() == null
              ? earliest >= Math.min(heardAtMicros - 2 * horizon + error, denial.lookedFromMicros())
              : Math.abs(earliest - query.sent()) <= horizon;
      Promise.NO_FALSE_DENIALS.require(
          !inScope || replication.savedAt(copy) >= askedAtMicros,
          "%s was not found, though it had been saved %d us before the look-up",
          copy,
          askedAtMicros - replication.savedAt(copy));
      Promise.NO_FALSE_DENIALS.require(
          !inScope || !denial.rulesOut(copy), "%s was saved, though %s ruled it out", copy, denial);
    }
  }

  private void judgeListing(Query.Pairs query, List<Pair> pairs) {
    List<Pair> expected =
        oracle.listing(query.key(), query.window(), query.unpaired(), query.events()).stream()
            .filter(pair -> pair.grade().compareTo(query.grade()) <= 0)
            .filter(
                pair ->
                    query.authorization() == null
                        || query.authorization().equals(pair.authorization()))
            .toList();
    require(pairs.equals(expected), pairs, expected);
  }

  private void requireClosed(long timeMicros) {
    if (replication.closedAt(timeMicros) > heardAtMicros) {
      Promise.NOT_EARLY.require(
          false,
          "all before %d was called final before every lane's frontier had reached it: %s",
          timeMicros,
          replication.passedAt(timeMicros));
    }
  }

  private static void require(boolean right, Object got, Object expected) {
    Promise.RIGHT_ANSWERS.require(right, "got %s instead of %s", got, expected);
  }
}
