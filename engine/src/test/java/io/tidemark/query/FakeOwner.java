package io.tidemark.query;

import io.tidemark.read.QueryTransport;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** An owner whose every window has one result, which is final a set time after the window's end. */
final class FakeOwner implements QueryTransport.Local {
  static final long USUAL_LAG = 100 * Micros.MILLI;
  private static final long WINDOW = Micros.SECOND;

  private final World world;
  private final int node;
  long lag = USUAL_LAG;
  boolean catchingUp;

  /** Each has a result in every window. */
  List<String> keys = List.of();

  /** If set, its answer to every query: at once if that settles it, and else after the wait. */
  Supplier<Answer> scripted;

  boolean hasRemovedAll;
  final Map<Integer, Answer.Lost> lostByPartition = new HashMap<>();
  int asks;
  final List<Long> windowsSent = new ArrayList<>();

  FakeOwner(World world, int node) {
    this.world = world;
    this.node = node;
  }

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (query instanceof Query.Locate) {
      reply.accept(
          new Answer.Owners(
              IntStream.of(world.layout().owners(query.partition())).boxed().toList()));
      return Cancellable.NOTHING;
    }
    asks++;
    if (catchingUp) {
      reply.accept(new Answer.Unavailable("It is catching up."));
      return Cancellable.NOTHING;
    }
    if (hasRemovedAll) {
      reply.accept(new Answer.Removed(finalBefore()));
      return Cancellable.NOTHING;
    }
    long deadline = world.nowMicros() + waitMicros;
    Cancellable[] poll = new Cancellable[1];
    poll[0] =
        world
            .machine(node)
            .host()
            .loop()
            .every(
                5 * Micros.MILLI,
                () -> {
                  if (isReady(query) || world.nowMicros() >= deadline) {
                    poll[0].cancel();
                    reply.accept(answer(query));
                  }
                });
    return poll[0];
  }

  private long finalBefore() {
    return Math.floorDiv(world.nowMicros() - lag, WINDOW) * WINDOW;
  }

  private boolean isReady(Query query) {
    if (scripted != null) {
      return CompleteBefore.of(scripted.get()) == Micros.NEVER;
    }
    if (query instanceof Query.Finals finals) {
      return finals.fromMicros() < finalBefore();
    }
    return !(query instanceof Query.KeyResult result) || result.window() < finalBefore();
  }

  private Answer answer(Query query) {
    if (scripted != null) {
      return scripted.get();
    }
    if (query instanceof Query.KeyResult result) {
      Stage stage = isReady(query) ? Stage.FINAL : Stage.PROVISIONAL;
      return new Answer.OneResult(
          node,
          new Result(result.key(), result.window(), stage, Totals.ZERO, PairCounts.ZERO)
              .completeBefore(world.nowMicros() - lag));
    }
    if (query instanceof Query.Finals finals) {
      List<ResultBlock> blocks = new ArrayList<>();
      long next = finals.fromMicros();
      Answer.Lost lost = lostByPartition.get(query.partition());
      if (lost != null && lost.fromMicros() <= next && next < lost.untilMicros()) {
        return new Answer.Blocks(
            node,
            List.of(),
            lost.untilMicros(),
            new IncompleteSpan(lost.fromMicros(), lost.untilMicros(), true));
      }
      for (; next < finalBefore() && blocks.size() < 3; next += WINDOW) {
        blocks.add(block(query, next, Stage.FINAL));
        windowsSent.add(next);
      }
      return new Answer.Blocks(node, blocks, next);
    }
    return new Answer.Changes(node, List.of(block(query, finalBefore(), Stage.PROVISIONAL)), 1);
  }

  private ResultBlock block(Query query, long window, Stage stage) {
    ResultWriter out = new ResultWriter(64);
    for (String key : keys) {
      out.totals(WireWriter.utf8(key), 0, key.length(), 1, 1, 1, 1, 0);
      out.pairs(0, 0, 0, 0);
    }
    return new ResultBlock(query.partition(), window, stage, true, out.toBytes())
        .filter(((Query.Chained) query).keys());
  }
}
