package io.tidemark.cli.audit;

import io.tidemark.cli.audit.Checkpoint.Statements;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Boundary;
import io.tidemark.history.Range;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/**
 * Holds the entries that an audit reads to a {@link Checkpoint}. It believes no hash and no time
 * that the source states: each counts only once the chain from it has led to the checkpoint.
 *
 * <p>Parts with slices of the time share the chain. Each must come to the very hash from which the
 * next one starts, and the last goes on to the marks. So only all of them together prove anything.
 */
final class CheckpointCheck {

  private final Checkpoint checkpoint;
  private final AuditSource source;
  private final AuditFindings findings;

  /** The logs must hold every event whose {@code earliest} is this or later. */
  private final long fromMicros;

  private final boolean isFirstSlice;

  /** Where the next slice begins, if that is to go on with the chain. */
  private final OptionalLong nextSliceMicros;

  private final Map<Integer, Lane> lanes = new ConcurrentSkipListMap<>();

  /** The statements in the entries that have been hashed, whether they were accepted or not. */
  private final Queue<Proposal> sent = new ConcurrentLinkedQueue<>();

  private final boolean hasUncountedStatements;
  private final List<String> whyUnproven = new ArrayList<>();

  private CheckpointCheck(
      Checkpoint checkpoint,
      AuditSource source,
      WindowSpan whole,
      WindowSpan slice,
      AuditFindings findings) {
    this.checkpoint = checkpoint;
    this.source = source;
    this.findings = findings;
    fromMicros = Math.max(whole.fromMicros(), Micros.BEGINNING + 1);
    hasUncountedStatements =
        Statements.before(checkpoint.frontierMicros(), source.layout()).size()
            > checkpoint.statements().count();
    isFirstSlice = slice.fromMicros() == whole.fromMicros();
    nextSliceMicros =
        slice.toMicros() < Math.min(whole.toMicros(), checkpoint.frontierMicros())
            ? OptionalLong.of(slice.toMicros())
            : OptionalLong.empty();
  }

  /** Empty for a slice that lies beyond the checkpoint. */
  static Optional<CheckpointCheck> of(
      Checkpoint checkpoint,
      AuditSource source,
      WindowSpan whole,
      WindowSpan slice,
      AuditFindings findings) {
    if (whole.fromMicros() >= checkpoint.frontierMicros()) {
      throw new SetupException(
          "The checkpoint ends at %d, so it says nothing of the time from --from on."
              .formatted(checkpoint.frontierMicros()));
    } else if (slice.fromMicros() >= checkpoint.frontierMicros()) {
      findings.note("The checkpoint ends before this part begins.");
      return Optional.empty();
    }
    return Optional.of(new CheckpointCheck(checkpoint, source, whole, slice, findings));
  }

  HistoryReplay.LaneWatcher watch(int number, LaneEntries entries) throws IOException {
    Lane lane = new Lane(number, entries);
    lanes.put(number, lane);
    return lane;
  }

  /** Comes after the replay, and reads on if that has ended early. */
  void finish(ParallelJobs jobs) throws IOException {
    boolean hasOtherId = !checkpoint.clusterId().equals(source.clusterId());
    // A restore with a new cluster file changes the id, so there the hashes alone decide.
    if (hasOtherId && source.losses().forks().isEmpty()) {
      findings.checkpointMismatch(
          "it is of the cluster %s, and this history is of %s"
              .formatted(checkpoint.clusterId(), source.clusterId()));
      return;
    } else if (hasOtherId) {
      findings.note(
          "The checkpoint names the cluster %s, and this restored history has the id %s."
              .formatted(checkpoint.clusterId(), source.clusterId()));
    }
    if (checkpoint.removedReachMicros() >= fromMicros) {
      reportRemoved("a removed member's lane", checkpoint.removedReachMicros());
    }
    for (Checkpoint.ChainEnd end : checkpoint.ends()) {
      if (!lanes.containsKey(end.lane())) {
        findings.checkpointMismatch(
            "it has a lane %d, which is no member's here".formatted(end.lane()));
      }
    }

    List<Lane> all = List.copyOf(lanes.values());
    List<Optional<Boundary>> found = jobs.run(all.size(), index -> all.get(index).finish());
    compareStatements();
    SortedMap<Integer, Boundary> marks = new TreeMap<>();
    IntStream.range(0, all.size())
        .forEach(i -> found.get(i).ifPresent(mark -> marks.put(all.get(i).number, mark)));
    if (nextSliceMicros.isEmpty()) {
      compare(
          Checkpoint.of(
              checkpoint.clusterId(),
              source.layout().settings(),
              checkpoint.frontierMicros(),
              marks,
              checkpoint.ends(),
              checkpoint.removedReachMicros(),
              checkpoint.statements()));
    }
  }

  /** After {@link #finish}: why it proves nothing, though the history may be honest. */
  Optional<String> whyUnproven() {
    return whyUnproven.stream().findFirst();
  }

  /** For an audit that has passed. */
  String describeMatch() {
    return isFirstSlice && nextSliceMicros.isEmpty()
        ? "The logs match the checkpoint, which covers the events before %d."
            .formatted(checkpoint.frontierMicros())
        : "This part's share of the hashes is sound. The logs match the checkpoint only if all parts pass.";
  }

  /**
   * The checkpoint's source may have had an entry a moment before it had accepted a statement in
   * it. So one that it does not count must be in an entry that its hashes cover, and no earlier one
   * may have taken its place.
   */
  private void compareStatements() throws IOException {
    List<Proposal> stated = Statements.before(checkpoint.frontierMicros(), source.layout());
    int covered = Math.min(checkpoint.statements().count(), stated.size());
    if (!Statements.of(stated.subList(0, covered)).equals(checkpoint.statements())) {
      findings.checkpointMismatch("the fields or the views are not those that it commits to");
    }
    for (Proposal other : stated.subList(covered, stated.size())) {
      int place = stated.indexOf(other);
      long rivalsFromMicros =
          place == 0 ? Micros.BEGINNING + 1 : stated.get(place - 1).timeMicros();
      String what =
          "the statements of %d (%s)"
              .formatted(other.timeMicros(), other.change().describe(source.layout().cluster()));
      if (wasOvertaken(other)) {
        findings.checkpointMismatch(what + " were rejected, since others in the logs came first");
      } else if (other.timeMicros() < fromMicros || !isInALane(other)) {
        findings.checkpointMismatch(
            "it does not commit to " + what + ", and the audited logs lack them");
      } else if (fromMicros > rivalsFromMicros) {
        whyUnproven.add(
            "The audit found no change, but the checkpoint can't be judged. It does not commit to %s, and others from before --from may have come first. Use a later checkpoint, or %s."
                .formatted(
                    what,
                    rivalsFromMicros > Micros.BEGINNING + 1
                        ? "--from " + rivalsFromMicros
                        : "no --from"));
      } else {
        findings.note(
            "The checkpoint shows that "
                + what
                + " were sent, and no audited entry overtakes them.");
      }
    }
  }

  /** Judges what was sent since the statement before it, as the nodes' {@code ChangeLog} has. */
  private boolean wasOvertaken(Proposal statement) {
    List<Proposal> history = source.layout().history();
    Layout before =
        new Layout(source.layout().founding()).upTo(history.subList(0, history.indexOf(statement)));
    List<Proposal> earlier = Statements.before(Micros.NEVER, before);
    return sent.stream()
        .filter(one -> Proposal.ORDER.compare(one, statement) < 0)
        .filter(one -> earlier.stream().allMatch(old -> Proposal.ORDER.compare(old, one) < 0))
        .filter(one -> !source.losses().lostStatements().times().contains(one.timeMicros()))
        .anyMatch(one -> before.objection(one.change()).isEmpty());
  }

  /** A proposal has the time of its lane's frontier. */
  private boolean isInALane(Proposal wanted) throws IOException {
    List<Proposal> found = new ArrayList<>();
    for (int lane : source.countedLanes()) {
      LaneEntries entries = source.openLane(lane, findings);
      entries.skipTo(entries.startFor(wanted.timeMicros()));
      for (long frontier = Micros.BEGINNING;
          frontier <= wanted.timeMicros() && entries.hasNext(); ) {
        Optional<StoredEntry> stored = entries.next();
        if (stored.isPresent()) {
          stored.get().entry().events(found::add);
          frontier = stored.get().entry().frontier();
        }
      }
    }
    return found.contains(wanted);
  }

  private void compare(Checkpoint found) {
    if (!found.equals(checkpoint)) {
      List<String> suspects =
          lanes.keySet().stream()
              .filter(lane -> !groupOf(found, lane).equals(groupOf(checkpoint, lane)))
              .map(source::name)
              .toList();
      findings.checkpointMismatch(
          "the logs up to %d are not those that it commits to. %s"
              .formatted(
                  checkpoint.frontierMicros(),
                  suspects.isEmpty()
                      ? "The settings, the members or its own text may have been changed"
                      : "Look at the lanes of " + String.join(", ", suspects)));
    }
  }

  private static String groupOf(Checkpoint checkpoint, int lane) {
    int group = lane % Checkpoint.GROUPS;
    return group < checkpoint.groups().size() ? checkpoint.groups().get(group) : "";
  }

  private void reportRemoved(String what, long reachMicros) {
    findings.checkpointMismatch(
        "the start of %s is gone, with events up to %d. If keep has removed it, give a later time as --from"
            .formatted(what, reachMicros));
  }

  private final class Lane implements HistoryReplay.LaneWatcher, LaneChain.Listener {
    private final int number;
    private final LaneEntries entries;
    private final LaneChain chain;
    private final List<Checkpoint.ChainEnd> ends;
    private final boolean joinedLater;

    /** The position from which the next slice starts, and what the source will tell it there. */
    private final long handOverAt;

    private final Optional<Boundary> handedOver;
    private boolean hasHandedOver;
    private long reachMicros = Micros.BEGINNING;
    private long lowestEarliest = Micros.NEVER;

    Lane(int number, LaneEntries entries) throws IOException {
      this.number = number;
      this.entries = entries;
      chain = new LaneChain(entries, checkpoint.frontierMicros(), this);
      ends = checkpoint.ends().stream().filter(end -> end.lane() == number).toList();
      // The list of members is the source's word too.
      joinedLater =
          ends.isEmpty() && source.layout().countedFrom(number) >= checkpoint.frontierMicros();
      long lookBackMicros = WindowSpan.lookBackMicros(source.layout().settings());
      handOverAt =
          nextSliceMicros.isEmpty()
              ? Micros.NEVER
              : entries.startFor(nextSliceMicros.getAsLong() - lookBackMicros);
      handedOver = nextSliceMicros.isEmpty() ? Optional.empty() : entries.boundaryAt(handOverAt);
      hasHandedOver = handOverAt == entries.number;
    }

    @Override
    public void entry(StoredEntry entry) throws IOException {
      if (!joinedLater) {
        chain.take(entry);
      }
    }

    @Override
    public void takes(StoredEntry entry) {
      if (hasUncountedStatements) {
        entry.entry().events(this::noteSent);
      }
    }

    private void noteSent(Proposal proposal) {
      if (proposal.change() instanceof MemberChange.Define
          && proposal.timeMicros() >= source.layout().countedFrom(number)) {
        sent.add(proposal);
      }
    }

    @Override
    public void copies(byte[] rows, int from, int until) {
      if (joinedLater) {
        for (CopyRow copy = new CopyRow().over(rows, from, until); copy.next(); ) {
          lowestEarliest = Math.min(lowestEarliest, copy.earliest());
        }
      }
    }

    @Override
    public void resumes(Optional<Boundary> last, StoredEntry next) {
      long position = next.number() - 1;
      reachMicros = Math.max(reachMicros, next.entry().reachMicros());
      Optional<Checkpoint.ChainEnd> known =
          ends.stream()
              .filter(
                  end ->
                      !end.closesLane()
                          && end.position() <= position
                          && position <= end.resumesAt())
              .findAny();
      if (reachMicros < fromMicros || (last.isEmpty() && (position == 0 || !isFirstSlice))) {
        return;
      }
      if (last.isEmpty() && known.filter(end -> end.reachMicros() < fromMicros).isEmpty()) {
        reportRemoved("lane " + entries.name, reachMicros);
      } else if (last.isPresent() && known.filter(end -> end.isAt(last.get())).isEmpty()) {
        findings.checkpointMismatch(
            "lane %s lacks %s, or the entries before are not those that it commits to"
                .formatted(
                    entries.name,
                    MissingEntries.describe(new Range(last.get().position(), position))));
      }
    }

    @Override
    public void passes(Boundary boundary) {
      reachMicros = Math.max(reachMicros, boundary.reachMicros());
      hasHandedOver |=
          boundary.position() == handOverAt
              && boundary.frontierMicros() < checkpoint.frontierMicros()
              && handedOver.equals(Optional.of(boundary));
    }

    /** Returns its mark, if the checkpoint should have that. */
    Optional<Boundary> finish() throws IOException {
      if (joinedLater) {
        if (lowestEarliest < checkpoint.frontierMicros()) {
          findings.checkpointMismatch(
              "it has nothing of lane %s, which has an event at %d"
                  .formatted(entries.name, lowestEarliest));
        }
        return Optional.empty();
      }
      // One entry more shows a hole that begins where the next slice starts.
      chain.readTo(handOverAt);
      if (nextSliceMicros.isPresent()) {
        if (!hasHandedOver) {
          findings.checkpointMismatch(
              "the entries of lane %s do not lead to the hash from which the next part starts"
                  .formatted(entries.name));
        }
        return Optional.empty();
      }

      Optional<Boundary> mark = chain.mark();
      Optional<Checkpoint.ChainEnd> closing =
          ends.stream().filter(Checkpoint.ChainEnd::closesLane).findAny();
      if (closing.isEmpty()
          && mark.filter(found -> found.frontierMicros() < Micros.NEVER).isPresent()) {
        return mark;
      }
      boolean matches = closing.isPresent() && mark.filter(closing.get()::isAt).isPresent();
      long latestMicros =
          Math.max(
              reachMicros, closing.map(Checkpoint.ChainEnd::reachMicros).orElse(Micros.BEGINNING));
      if (!matches && latestMicros >= fromMicros) {
        findings.checkpointMismatch(
            mark.isEmpty()
                ? "lane %s does not reach its frontier %d"
                    .formatted(entries.name, checkpoint.frontierMicros())
                : "the closed lane %s is not one that it commits to".formatted(entries.name));
      }
      return Optional.empty();
    }
  }
}
