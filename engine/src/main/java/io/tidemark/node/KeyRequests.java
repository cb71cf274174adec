package io.tidemark.node;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberChange.KeyUse;
import io.tidemark.cluster.MemberChange.Operation;
import io.tidemark.cluster.Proposal;
import io.tidemark.event.Refusal;
import io.tidemark.membership.OperationKeys;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * Reads and writes the {@link OperationKeys}. A use is first saved, and only then is its key read.
 * So of two uses of one key, at any nodes, at least one is told of the other. Use it on the node's
 * loop.
 *
 * @param propose puts a change into this node's lane, if that takes any
 */
record KeyRequests(
    OperationKeys keys,
    PendingChanges pending,
    Function<MemberChange, Optional<Proposal>> propose,
    IntSupplier losses) {

  private static final KeyOutcome UNSURE =
      new KeyOutcome.Refused(
          Refusal.UNAVAILABLE,
          "This node has not heard from every lane lately, so it can't tell whether that was done before. Ask another node, or again soon. If this lasts after a restore, see its log.");

  private static final KeyOutcome UNSAVED =
      new KeyOutcome.Refused(
          Refusal.UNAVAILABLE, "This node's lane takes nothing now. Ask another node.");

  void read(Operation operation, String key, Consumer<KeyOutcome> done) {
    pending.awaitAllProposals(
        operation,
        isSure ->
            done.accept(
                isSure
                    ? new KeyOutcome.Known(keys.usesOf(operation, key), losses.getAsInt())
                    : UNSURE));
  }

  void use(KeyUse use, Consumer<KeyOutcome> done) {
    Optional<String> objection = keys.objection(use);
    Optional<Proposal> proposal = objection.isPresent() ? Optional.empty() : propose.apply(use);
    if (proposal.isEmpty()) {
      done.accept(
          objection
              .<KeyOutcome>map(detail -> new KeyOutcome.Refused(Refusal.OVERLOADED, detail))
              .orElse(UNSAVED));
      return;
    }
    // Feeds bring only what is committed.
    pending.await(
        () -> keys.contains(proposal.get()),
        isSaved -> {
          if (isSaved) {
            read(use.operation(), use.key(), done);
          } else {
            done.accept(UNSURE);
          }
        });
  }
}
