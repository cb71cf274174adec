package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.runtime.SystemTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Has the cluster agree on a change of any kind, in a way that makes repeating the call safe. */
final class ChangeProposals {
  private final EngineGateway engine;

  ChangeProposals(EngineGateway engine) {
    this.engine = engine;
  }

  static Problem objection(String why) {
    return new Problem(409, "refused", why);
  }

  /**
   * @param mayTakeBack whether a call that finds nothing to do may be meant to undo an earlier one
   * @param remaining gives what is left to do in a layout: nothing, if an earlier call did it
   * @param describe adds to the answer, given the layout that the change leads to
   */
  CompletableFuture<HttpReply> propose(
      boolean dryRun,
      boolean mayTakeBack,
      Function<Layout, Optional<MemberChange>> remaining,
      BiConsumer<ObjectNode, Layout> describe) {
    Layout before = engine.layout();
    Optional<MemberChange> change = remaining.apply(before);
    change
        .flatMap(before::objection)
        .ifPresent(
            why -> {
              throw objection(why);
            });
    Layout after = change.map(one -> withJoinersActive(before, one)).orElse(before);
    ObjectNode json = effect(before, after).put("dry_run", dryRun);
    describe.accept(json, after);
    if (dryRun || (change.isEmpty() && !mayTakeBack)) {
      return HttpReply.json(json.put("version", before.version())).now();
    }
    return change
        .map(engine::propose)
        .orElseGet(() -> engine.confirmUnchanged(before))
        .thenApply(
            outcome -> {
              if (outcome instanceof ChangeOutcome.Unknown unknown) {
                throw Problem.refused(Refusal.UNAVAILABLE, unknown.detail());
              } else if (outcome instanceof ChangeOutcome.Rejected rejected) {
                // Another change came first. It may have done all of this one, or some.
                Optional<MemberChange> left = remaining.apply(engine.layout());
                if (left.isPresent() && left.equals(change)) {
                  throw objection(rejected.detail());
                }
                if (left.isPresent()) {
                  throw Problem.refused(
                      Refusal.UNAVAILABLE, "Another change came first. Ask again.");
                }
              }
              return HttpReply.json(json.put("version", engine.layout().version()));
            });
  }

  /** How many copies go to other nodes. */
  private static ObjectNode effect(Layout before, Layout after) {
    return Json.object()
        .put("partition_copies", before.partitions() * before.cluster().replicas())
        .put("partition_copies_moved", moved(before.partitions(), before::owners, after::owners))
        .put("lane_copies_moved", moved(before.cluster().size(), before::holders, after::holders));
  }

  private static Layout withJoinersActive(Layout before, MemberChange change) {
    Layout after = after(before, change);
    List<Integer> joiners =
        IntStream.range(before.cluster().size(), after.cluster().size()).boxed().toList();
    return joiners.isEmpty() ? after : after(after, new MemberChange.Activate(joiners));
  }

  private static Layout after(Layout layout, MemberChange change) {
    return layout.after(new Proposal(SystemTime.micros(), 0, change));
  }

  private static long moved(int count, IntFunction<int[]> before, IntFunction<int[]> after) {
    return IntStream.range(0, count)
        .mapToLong(
            item ->
                IntStream.of(after.apply(item))
                    .filter(now -> IntStream.of(before.apply(item)).noneMatch(was -> was == now))
                    .count())
        .sum();
  }
}
