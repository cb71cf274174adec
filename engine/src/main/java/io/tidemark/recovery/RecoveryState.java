package io.tidemark.recovery;

import static io.tidemark.host.Permits.Action.ACT_AS_MEMBER;
import static io.tidemark.host.Permits.Action.ANSWER_READS;
import static io.tidemark.host.Permits.Action.DECIDE_CHANGES;
import static io.tidemark.host.Permits.Action.INFER_REMOVALS;
import static io.tidemark.host.Permits.Action.LEARN_CHANGES;
import static io.tidemark.host.Permits.Action.READ_COLD_STORE;
import static io.tidemark.host.Permits.Action.SERVE_HISTORY;
import static io.tidemark.host.Permits.Action.TAKE_EVENTS;
import static io.tidemark.host.Permits.Action.WRITE_COLD_STORE;

import io.tidemark.host.Permits;
import io.tidemark.host.Permits.Action;
import io.tidemark.survey.Symptom;
import io.tidemark.survey.Symptom.Kind;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/**
 * Something that keeps a node from normal work. {@link RecoveryTable} says which hold, and several
 * may. Each names all that it allows, and a node may do what all of them allow.
 *
 * <pre>
 * state           ends
 * Unfounded       as Joining, when it hears of a cluster; or by `found`, or `recover cold-store`
 * Joining         once it has saved the identity; as Unconfirmed, if that is only borrowed
 * Unconfirmed     when a peer confirms the identity. Every start of a member begins here
 * Disputed        when its own lane has caught up, or the other folder is gone
 * GivenUp         by a restart into the record, or with an empty folder
 * Frozen          by a restart into the record
 * AwaitsOperator  as CatchingUp, when most holders are current; or by `recover`
 * CatchingUp      when it has caught up in all the lanes that it holds
 * Blank           when it has caught up in some lane
 * Starting        when it has caught up in its own lane
 * </pre>
 */
public sealed interface RecoveryState {
  /** In words for an operator. */
  String reason();

  Set<Action> allows();

  default Permits permits() {
    return Permits.only(allows(), action -> reason());
  }

  /** Empty if the node is ready all the same, or status shows it as the refusal of events. */
  default Optional<Symptom> symptom() {
    return Optional.empty();
  }

  /** A node without a cluster, whose reason is of no use to a producer. */
  sealed interface Waiting extends RecoveryState {
    @Override
    default Set<Action> allows() {
      return EnumSet.of(DECIDE_CHANGES, LEARN_CHANGES);
    }

    @Override
    default Permits permits() {
      return Permits.only(
          allows(),
          action ->
              action == ACT_AS_MEMBER || action == TAKE_EVENTS
                  ? "This node waits to join a cluster, or for 'tidemark found'. Send to another node."
                  : reason());
    }
  }

  record Unfounded(String reason, String code) implements Waiting {
    @Override
    public Optional<Symptom> symptom() {
      return Optional.of(Kind.UNFOUNDED.of(reason, code));
    }
  }

  record Joining(String reason) implements Waiting {
    @Override
    public Optional<Symptom> symptom() {
      return Optional.of(Kind.CATCHING_UP.of(reason));
    }
  }

  /** Its folder may be from another cluster. Its lane takes nothing that the holders don't. */
  record Unconfirmed(Optional<String> conflict) implements RecoveryState {
    @Override
    public Optional<Symptom> symptom() {
      return Optional.of((conflict.isPresent() ? Kind.CONFLICT : Kind.CATCHING_UP).of(reason()));
    }

    @Override
    public String reason() {
      return conflict.orElse(
          "No peer has confirmed, since this node started, that its data folder is this cluster's. Start the other nodes.");
    }

    @Override
    public Set<Action> allows() {
      return EnumSet.of(ACT_AS_MEMBER, TAKE_EVENTS, DECIDE_CHANGES, LEARN_CHANGES);
    }
  }

  /** Of two nodes from different clusters, either may have the wrong folder. */
  record Disputed(String reason) implements RecoveryState {
    @Override
    public Optional<Symptom> symptom() {
      return Optional.of(Kind.CONFLICT.of(reason));
    }

    @Override
    public Set<Action> allows() {
      return EnumSet.of(
          ACT_AS_MEMBER,
          TAKE_EVENTS,
          DECIDE_CHANGES,
          LEARN_CHANGES,
          READ_COLD_STORE,
          WRITE_COLD_STORE);
    }
  }

  /** Its lanes and feeds stand still, for an accepted loss. */
  sealed interface StandingStill extends RecoveryState {}

  /** The cluster has gone on without its folder, whose history is no longer the cluster's. */
  record GivenUp(String reason) implements StandingStill {
    @Override
    public Set<Action> allows() {
      return EnumSet.of(ACT_AS_MEMBER, LEARN_CHANGES, READ_COLD_STORE);
    }
  }

  /**
   * It takes part in the record of a loss, which may lack a change or make it void. So it takes
   * changes only from its coordinator's request.
   */
  record Frozen(String reason) implements StandingStill {
    @Override
    public Set<Action> allows() {
      return EnumSet.of(
          ACT_AS_MEMBER, ANSWER_READS, SERVE_HISTORY, READ_COLD_STORE, WRITE_COLD_STORE);
    }
  }

  /** The lane protocol keeps such a folder from voting, lane by lane, so it needs no permit. */
  sealed interface OnCopy extends RecoveryState {
    @Override
    default Set<Action> allows() {
      return EnumSet.of(
          ACT_AS_MEMBER,
          TAKE_EVENTS,
          ANSWER_READS,
          SERVE_HISTORY,
          DECIDE_CHANGES,
          LEARN_CHANGES,
          READ_COLD_STORE,
          WRITE_COLD_STORE,
          INFER_REMOVALS);
    }
  }

  /** {@code code} is present if the folder may only have been moved. */
  record AwaitsOperator(String reason, Optional<String> code) implements OnCopy {
    @Override
    public Optional<Symptom> symptom() {
      return Optional.of(Kind.COPIED_FOLDER.of(reason, code.orElse("")));
    }
  }

  record CatchingUp(String reason) implements OnCopy {
    @Override
    public Optional<Symptom> symptom() {
      return Optional.of(Kind.CATCHING_UP.of(reason));
    }
  }

  /** Such nodes may be a rehearsal, and their objects would hide that a mount is missing. */
  record Blank() implements RecoveryState {
    @Override
    public Set<Action> allows() {
      return EnumSet.of(
          ACT_AS_MEMBER,
          TAKE_EVENTS,
          ANSWER_READS,
          SERVE_HISTORY,
          DECIDE_CHANGES,
          LEARN_CHANGES,
          READ_COLD_STORE);
    }

    @Override
    public String reason() {
      return "It has started empty or on a backup, and has not caught up in any lane.";
    }
  }

  /**
   * It may have missed the record that gave its cluster a new identity. What it reads in the cold
   * store is then the parent's, which may run on with another {@code keep}.
   */
  record Starting() implements RecoveryState {
    @Override
    public Set<Action> allows() {
      return EnumSet.of(
          ACT_AS_MEMBER,
          TAKE_EVENTS,
          ANSWER_READS,
          SERVE_HISTORY,
          DECIDE_CHANGES,
          LEARN_CHANGES,
          READ_COLD_STORE,
          WRITE_COLD_STORE);
    }

    @Override
    public String reason() {
      return "It has not heard from the other holders of its lane since it started.";
    }
  }
}
