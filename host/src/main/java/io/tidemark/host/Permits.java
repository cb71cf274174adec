package io.tidemark.host;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What a node may do now, given what it knows of its cluster, its folder and accepted losses. The
 * parts of a node read this, and never ask why. It is immutable.
 */
public final class Permits {
  public enum Action {
    /** Work with peers at all, if only to check its clock. */
    ACT_AS_MEMBER,
    /** Take events, holds and proposals into its lane. */
    TAKE_EVENTS,
    ANSWER_READS,
    /** Give its files to an audit or an export. */
    SERVE_HISTORY,
    /** Accept or reject the proposals that its feeds bring. */
    DECIDE_CHANGES,
    /** Take a newer layout from a peer. */
    LEARN_CHANGES,
    READ_COLD_STORE,
    /** Upload, delete there, and leave its own files to the store. */
    WRITE_COLD_STORE,
    /** Conclude from the cold store, or from what all members lack, that history was removed. */
    INFER_REMOVALS
  }

  public static final Permits ALL = new Permits(Map.of());

  /** What holds until a node has gathered its facts. */
  public static final Permits NONE = only(Set.of(), action -> "This node is starting.");

  private final Map<Action, String> refusals = new EnumMap<>(Action.class);

  private Permits(Map<Action, String> refusals) {
    this.refusals.putAll(refusals);
  }

  /** Refuses every other action, so one that is added later is refused until it is named. */
  public static Permits only(Set<Action> allowed, Function<Action, String> whyNot) {
    return new Permits(
        Set.of(Action.values()).stream()
            .filter(action -> !allowed.contains(action))
            .collect(Collectors.toMap(action -> action, whyNot)));
  }

  public boolean allows(Action action) {
    return !refusals.containsKey(action);
  }

  /** Why not, in words for a client or an operator. Empty if it is allowed. */
  public Optional<String> refusal(Action action) {
    return Optional.ofNullable(refusals.get(action));
  }

  /** What both allow. Where both refuse, the reason is this one's. */
  public Permits and(Permits other) {
    var both = new Permits(other.refusals);
    both.refusals.putAll(refusals);
    return both;
  }

  @Override
  public String toString() {
    return "Permits, but for " + refusals;
  }
}
