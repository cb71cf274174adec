package io.tidemark.simulator.check;

import io.tidemark.host.Counter;
import io.tidemark.query.Answer;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** What the faults have done that a promise's own wording makes allowance for. */
public final class FaultAllowances {
  /** The most clocks that have been wrong at once. A lie lives on in the frontiers it made. */
  public enum Liars {
    NONE,
    MINORITY,
    MAJORITY
  }

  private final Map<Integer, Object> damage = new HashMap<>();
  private final Map<Integer, SimulatedDisk> destroyedDisks = new HashMap<>();
  private final BitSet notYetWhole = new BitSet();
  private final BitSet everDamaged = new BitSet();
  private final BitSet copied = new BitSet();
  private final BitSet mislaid = new BitSet();
  private final BitSet corrupted = new BitSet();
  private final BitSet failedSyncs = new BitSet();
  private final Map<Integer, Integer> timesDamaged = new HashMap<>();
  private final Map<Integer, Integer> harmedFiles = new HashMap<>();
  private final Map<Integer, BitSet> harmedLanes = new HashMap<>();
  private final Map<Integer, Long> liedUntil = new HashMap<>();
  private final Map<Integer, Long> falsifiedDigests = new HashMap<>();
  private boolean lossAccepted;
  private int losses;
  private final Map<Integer, ShortKeep> shortKeeps = new HashMap<>();
  private boolean membersMayChange;
  private Liars liars = Liars.NONE;
  private boolean mostLieNow;
  private boolean anySuspended;
  private boolean timeLost;
  private boolean lieTakenForDrift;
  private boolean anySlewedFast;

  public void falsifiedDigest(int receiver) {
    falsifiedDigests.merge(receiver, 1L, Long::sum);
  }

  /** How many times that node may have raised this alarm. */
  long allowed(Counter alarm, int node) {
    return alarm == Counter.DIGEST_MISMATCHES ? falsifiedDigests.getOrDefault(node, 0L) : 0;
  }

  /** Whether the node's disk has lost synced data, and has not yet got all of it back. */
  public boolean isDamaged(int node) {
    return damage.containsKey(node) || harmedFiles.getOrDefault(node, 0) > 0;
  }

  /** One history file was harmed. Returns what to run once that is repaired, restart or not. */
  public Runnable harmedHistory(int node) {
    corrupted(node);
    harmedFiles.merge(node, 1, Integer::sum);
    return () -> harmedFiles.merge(node, -1, Integer::sum);
  }

  /** The harmed history file held entries of this lane. */
  public void harmedLane(int node, int lane) {
    harmedLanes.computeIfAbsent(node, first -> new BitSet()).set(lane);
  }

  /** How often {@link #damaged} has been called for the node. */
  public int timesDamaged(int node) {
    return timesDamaged.getOrDefault(node, 0);
  }

  /** Whether a shorter {@code keep} or an operator may have let nodes do without some history. */
  public boolean mayHaveGivenUpHistory() {
    return lossAccepted || !shortKeeps.isEmpty();
  }

  public void damaged(int node) {
    timesDamaged.merge(node, 1, Integer::sum);
    damage.put(node, new Object());
    notYetWhole.set(node);
    everDamaged.set(node);
  }

  /** Tells whether the node's latest damage is still the one that it has now. */
  public BooleanSupplier hasNoNewDamage(int node) {
    Object soFar = damage.get(node);
    return () -> Objects.equals(damage.get(node), soFar);
  }

  /** Whether a fault may ever have taken entries of the lane from the node's disk. */
  boolean wasDamaged(int node, int lane) {
    return everDamaged.get(node) || harmedLanes.getOrDefault(node, new BitSet()).get(lane);
  }

  /**
   * Whether the node's disk is still the one that its lanes may lose. That ends when the nodes say
   * that they are whole, since an operator has nothing else to go by. Flipped bytes, of which a
   * node may not know yet, must also have been read and repaired.
   */
  public boolean countsAsLost(int node) {
    return notYetWhole.get(node) || isCorrupt(node);
  }

  /** Notes what a removed node's disk has synced, just before an operator destroys it. */
  public void destroying(int node, SimulatedDisk disk) {
    destroyedDisks.put(node, disk.snapshot());
  }

  Optional<SimulatedDisk> diskBeforeDestruction(int node) {
    return Optional.ofNullable(destroyedDisks.get(node));
  }

  /** The node's next start will find that its folder is a copy. */
  public void copied(int node) {
    copied.set(node);
  }

  /** Whether a start may have to note that the folder is a copy. */
  boolean isCopied(int node) {
    return copied.get(node);
  }

  /** An operator gives this disk up, and its node is then started on it all the same. */
  public void mislaid(int node) {
    mislaid.set(node);
  }

  boolean wasMislaid(int node) {
    return mislaid.get(node);
  }

  void saidWhole(int node) {
    copied.clear(node);
    mislaid.clear(node);
    notYetWhole.clear(node);
  }

  boolean isLossAccepted() {
    return lossAccepted;
  }

  public void acceptLoss() {
    lossAccepted = true;
    entriesMayBeLost();
  }

  /** Whether committed entries may be gone, or given up, so that others take their numbers. */
  public boolean mayHaveLostEntries() {
    return losses > 0;
  }

  /** Rises whenever entries may have been lost. */
  int losses() {
    return losses;
  }

  public void entriesMayBeLost() {
    losses++;
  }

  /** Whether its damage may be flipped bytes, which even an old backup can bring back. */
  boolean isCorrupt(int node) {
    return isDamaged(node) && wasCorrupted(node);
  }

  /** Stored finals may stay corrupt, until they are read, long after the logs are whole again. */
  public boolean wasCorrupted(int node) {
    return corrupted.get(node);
  }

  public void corrupted(int node) {
    corrupted.set(node);
  }

  /** Stored finals that a failed sync left unwritten are missed only after a later power cut. */
  public void failedSync(int node) {
    failedSyncs.set(node);
  }

  boolean mayHaveDamagedFinals(int node) {
    return wasCorrupted(node) || failedSyncs.get(node);
  }

  /**
   * What to run once the damage so far is repaired. It does nothing if more has been done since.
   */
  Runnable repairing(int node) {
    Object soFar = damage.get(node);
    return () -> damage.remove(node, soFar);
  }

  /** How far one process has removed finals, and when its node's next process started. */
  private record ShortKeep(long keptFrom, long endedAtMicros) {}

  void keepsOnlyFrom(int node, long timeMicros) {
    shortKeeps.merge(
        node,
        new ShortKeep(timeMicros, Micros.NEVER),
        (old, next) -> new ShortKeep(Math.max(old.keptFrom, timeMicros), Micros.NEVER));
  }

  /** A new process has the cluster's {@code keep} again. */
  void starts(int node, long nowMicros) {
    shortKeeps.computeIfPresent(
        node, (unused, old) -> new ShortKeep(old.keptFrom, Math.min(old.endedAtMicros, nowMicros)));
  }

  /**
   * Whether the answer tells of a removal by a shorter {@code keep} that this very node had when it
   * was asked.
   */
  public boolean removedByOwnKeep(int node, long askedAtMicros, Answer answer) {
    ShortKeep keep = shortKeeps.get(node);
    return answer instanceof Answer.Removed removed
        && keep != null
        && askedAtMicros <= keep.endedAtMicros
        && removed.oldestWindow() <= keep.keptFrom;
  }

  /** Whether the node's own clock has ever left its bound. */
  boolean hasLied(int node) {
    return liedUntil.containsKey(node);
  }

  boolean hasLiedSince(int node, long timeMicros) {
    return liedUntil.getOrDefault(node, Micros.BEGINNING) >= timeMicros;
  }

  public void lied(int node) {
    liedUntil.put(node, Micros.NEVER);
  }

  public void clockRepaired(int node, long nowMicros) {
    liedUntil.computeIfPresent(node, (unused, until) -> Math.min(until, nowMicros));
  }

  /** Whether most regions have a wrong clock now, or had one so lately that peers remember it. */
  public boolean mostClocksLieNow() {
    return mostLieNow;
  }

  public void mostClocksLieNow(boolean lie) {
    mostLieNow = lie;
  }

  /** Whether a monotonic clock has stood still. A node that starts may take its time from that. */
  boolean wasAnySuspended() {
    return anySuspended;
  }

  /** Whether a monotonic clock has left its stated drift, and so may have counted time too fast. */
  boolean wasAnySlewedFast() {
    return anySlewedFast;
  }

  public void slewedFast() {
    anySlewedFast = true;
  }

  public void suspended() {
    anySuspended = true;
  }

  /**
   * Whether the nodes may have lost all good memory of the time. They may then believe any jump,
   * and may need an operator to believe the truth.
   */
  public boolean mayHaveLostTime() {
    return timeLost;
  }

  public void timeMayBeLost() {
    timeLost = true;
  }

  /** Whether the nodes may take the clocks' return to the truth for a jump. */
  public boolean mayNeedClockAccept() {
    return timeLost || lieTakenForDrift;
  }

  void lieMayPassForDrift() {
    lieTakenForDrift = true;
  }

  public Liars liars() {
    return liars;
  }

  public void clocksLie(Liars many) {
    if (many.compareTo(liars) > 0) {
      liars = many;
    }
  }

  /** Whether an operator has asked for a change to the members. */
  public boolean membersMayChange() {
    return membersMayChange;
  }

  public void changeAskedFor() {
    membersMayChange = true;
  }
}
