package io.tidemark.simulator.check;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.recovery.loss.LossRecord;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * All nodes must accept one list of changes. Only the record of a loss may shorten it, and only by
 * statements, or by the end of a move. {@link LossChecker} requires that no survivor knew those.
 */
public final class ChangeChecker {
  /** A list as it was before a loss, how many changes were kept, and the record of that loss. */
  record Lost(Layout layout, int kept, LossRecord by) {
    long untilMicros() {
      return by.lostStatements().end();
    }

    boolean isIn(Layout other) {
      return other.version() > kept && layout.fits(other.history());
    }
  }

  private final World world;
  private final Map<Long, LossRecord> records = new LinkedHashMap<>();
  private final Map<Integer, Set<Long>> recordsByNode = new HashMap<>();
  private final List<Lost> lost = new ArrayList<>();

  /** A list whose last change, the end of a move, a record lacks. Its lane may still have that. */
  private Optional<Lost> perhapsLost = Optional.empty();

  ChangeChecker(World world) {
    this.world = world;
    world.onAdoption(this::adopted);
  }

  public boolean hasLostAny() {
    return !lost.isEmpty();
  }

  List<Lost> lost() {
    return lost;
  }

  /** Whether it has a statement that the cluster has gone on without. */
  public boolean isGivenUp(Layout layout) {
    return lost.stream().anyMatch(one -> one.isIn(layout));
  }

  /**
   * Whether a joining node could not tell restored members that it has been added. It has not
   * started yet, or lacks the record of a loss, so that they would take none of its changes.
   */
  public boolean isUnheardJoiner(int node) {
    if (world.layout().state(node) != MemberState.JOINING) {
      return false;
    }
    SimulatedDisk disk = world.machine(node).disk();
    try {
      SimulatedDisk losses = disk.snapshot(path -> path.startsWith("losses/"));
      return disk.paths().isEmpty()
          || LossRecords.savedOn(losses, world.layout().settings()).agreed().size()
              < records.size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean adopted(int node, Layout layout) {
    if (isGivenUp(layout) || isBeyondARecord(node, layout)) {
      return false;
    }
    if (perhapsLost.isPresent() && layout.version() > perhapsLost.get().kept()) {
      perhapsLost.filter(one -> !one.layout().fits(layout.history())).ifPresent(this::giveUp);
      perhapsLost = Optional.empty();
    }
    Promise.MEMBERS_AGREE.require(
        world.layout().fits(layout.history()),
        "node %d accepted %s, and another %s",
        node,
        layout.history(),
        world.layout().history());
    return true;
  }

  /** Nodes that were given up in a cut may accept a statement after the others' record. */
  private boolean isBeyondARecord(int node, Layout layout) {
    for (LossRecord record : records.values()) {
      int kept = keptOf(layout, record);
      if (kept < layout.version()
          && !record.participants().containsKey(node)
          && !recordsByNode.getOrDefault(node, Set.of()).contains(record.id())) {
        requireOnlyStatementsLost(layout, kept, record);
        lost.add(new Lost(layout, kept, record));
        return true;
      }
    }
    return false;
  }

  /** A node has started under these records, with that layout. */
  void started(int node, LossRecords inForce, Layout layout) {
    for (LossRecord record : inForce.agreed()) {
      recordsByNode.computeIfAbsent(node, first -> new HashSet<>()).add(record.id());
      if (records.putIfAbsent(record.id(), record) == null) {
        giveUpBy(record, layout);
      }
    }
    Promise.MEMBERS_AGREE.require(
        inForce.agreed().stream().allMatch(record -> keptOf(layout, record) == layout.version()),
        "node %d has a statement that its own records give up",
        node);
    Promise.MEMBERS_AGREE.require(
        lost.stream()
            .noneMatch(
                one ->
                    one.isIn(layout)
                        && inForce.agreed().stream()
                            .anyMatch(record -> record.id() == one.by().id())),
        "node %d has a change that was lost, and has the record of that loss in force",
        node);
  }

  private void giveUpBy(LossRecord record, Layout ofFirstToStart) {
    Layout before = world.layout();
    int kept = keptOf(before, record);
    if (kept < before.version()) {
      requireOnlyStatementsLost(before, kept, record);
      giveUp(new Lost(before, kept, record));
    }
    if (kept == record.changes().accepted().size() + 1 && ofFirstToStart.version() < kept) {
      if (mayLoseEndOfMove(before.history().get(kept - 1), record)) {
        perhapsLost = Optional.of(new Lost(world.layout(), kept - 1, record));
      }
    }
  }

  private static void requireOnlyStatementsLost(Layout layout, int kept, LossRecord record) {
    List<Proposal> history = layout.history();
    Promise.MEMBERS_AGREE.require(
        history.stream().skip(kept).allMatch(one -> mayFollowLostStatement(one, record)),
        "a change to the members was lost: only %d of %s are kept",
        kept,
        history);
  }

  static boolean mayFollowLostStatement(Proposal proposal, LossRecord record) {
    return isStatement(proposal) || mayLoseEndOfMove(proposal, record);
  }

  private static boolean mayLoseEndOfMove(Proposal proposal, LossRecord record) {
    return proposal.change() instanceof MemberChange.Settle
        && record.lostStatements().contains(proposal.timeMicros())
        && !record.changes().undecided().contains(proposal);
  }

  private void giveUp(Lost one) {
    lost.add(one);
    Layout before = one.layout();
    world.goOnWith(new Layout(before.founding()).upTo(before.history().subList(0, one.kept())));
  }

  private static int keptOf(Layout layout, LossRecord record) {
    return (int)
        layout.history().stream()
            .takeWhile(
                one ->
                    !isStatement(one)
                        || !record.lostStatements().contains(one.timeMicros())
                        || record.changes().accepted().contains(one))
            .count();
  }

  /** How many of a layout's changes are no statements. */
  public static int changesOfMembers(Layout layout) {
    return layout.version() - layout.schema().version();
  }

  private static boolean isStatement(Proposal proposal) {
    return proposal.change() instanceof MemberChange.Define;
  }
}
