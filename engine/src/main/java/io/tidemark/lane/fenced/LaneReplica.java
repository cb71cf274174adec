package io.tidemark.lane.fenced;

import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.Sighting;
import io.tidemark.lane.store.IncarnationNotes.Note;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.Standing;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** This node's copy of a lane: what it holds, and how much of that is on its disk. */
@SuppressWarnings("ReferenceEquality") // An unchanged membership is the same object.
final class LaneReplica {
  /**
   * The copy at some moment.
   *
   * @param matched how much of the log is known to be the same as that of the term's leader
   * @param caughtUp whether it had all that this leader had committed
   */
  record State(
      long term, boolean blank, long matched, boolean caughtUp, LaneMembership membership) {
    /** See {@link HolderReport#installed}. */
    long installed() {
      LaneConfiguration configuration = membership.configuration();
      return configuration.term() == term ? configuration.version() : 0;
    }

    State with(LaneMembership more) {
      LaneMembership merged = membership.merge(more);
      return merged == membership ? this : new State(term, blank, matched, caughtUp, merged);
    }
  }

  final LaneLog log;
  final int lane;
  private final Journal store;
  private final AwakeClock clock;
  private final Runnable onSaved;
  private final List<Runnable> commitListeners = new ArrayList<>();
  private LaneMembership membership;
  private long membershipSavedAtMicros;
  private State saved;

  /** The newest state that is on the disk or on its way there. */
  private State saving;

  /** The incarnations that were saved beside the journal, while that had no room. */
  private LaneMembership noted = LaneMembership.NONE;

  private boolean isNoting;
  private long matched;

  private boolean behind;
  private boolean caughtUp;
  private boolean gap;
  private boolean declining;
  private long syncTimeMicros;

  LaneReplica(Journal store, int lane, AwakeClock clock, Runnable onSaved) {
    this.lane = lane;
    this.store = store;
    this.clock = clock;
    this.onSaved = onSaved;
    log = store.log(lane);
    matched = log.committed();
    membership = LaneMembership.savedIn(log);
    saved = state();
    saving = saved;
    List<Note> notes = store.incarnationNotes().foundAtStart(lane);
    if (!notes.isEmpty()) {
      takeAsSaved(notes);
    }
  }

  LogPosition end() {
    return new LogPosition(log.termAt(log.last()), log.last());
  }

  Optional<CommitPoint> newestCommitted() {
    long number = log.committed();
    int generation = membership.configuration().generation();
    return number == 0
        ? Optional.empty()
        : Optional.of(
            new CommitPoint(generation, number, log.termAt(number), log.frontierAt(number)));
  }

  /** The same, with its fingerprint if the entry is in memory. */
  Optional<Sighting> sightNewest() {
    return newestCommitted()
        .map(entry -> new Sighting(entry, log.reader().fingerprintInMemory(entry.number())));
  }

  /** The frontier after the last entry, which may not be committed. */
  long frontier() {
    return log.frontierAt(log.last());
  }

  State state() {
    return new State(log.term(), log.standing().isBlank(), matched, caughtUp, membership);
  }

  State saved() {
    return saved;
  }

  LaneMembership membership() {
    return membership;
  }

  /** The clock's stamp when the membership on the disk last changed. */
  long membershipSavedAtMicros() {
    return membershipSavedAtMicros;
  }

  void save(LaneMembership newer) {
    membership = newer;

    log.saveState(newer.writeTo(new WireWriter()).toBytes());
    save();
  }

  /** Saves the processes' claims beside the journal, in which they wait for room. */
  void noteIncarnations() {
    List<Note> notes = new ArrayList<>();
    membership
        .incarnations()
        .forEach(
            (node, newest) -> {
              if (!newest.isGone()
                  && !newest.isFenced()
                  && newest.supersedes(saved.membership().incarnationOf(node))) {
                notes.add(new Note(lane, node, newest.number(), newest.nonce()));
              }
            });
    // A start opens only the lanes that its journal has.
    if (!isNoting && !notes.isEmpty() && saved.membership().configuration().exists()) {
      isNoting = true;
      store
          .incarnationNotes()
          .write(
              notes,
              isWritten -> {
                isNoting = false;
                if (isWritten) {
                  takeAsSaved(notes);
                  onSaved.run();
                }
              });
    }
  }

  private void takeAsSaved(List<Note> notes) {
    for (Note note : notes) {
      noted = noted.with(note.node(), new Incarnation(note.number(), note.nonce()));
    }
    saved = saved.with(noted);
    membershipSavedAtMicros = clock.stamp();
    save(membership.merge(noted));
    store.sync(() -> store.incarnationNotes().delete(notes));
  }

  boolean hasGap() {
    return gap;
  }

  /** How long the latest sync took. */
  long syncTimeMicros() {
    return syncTimeMicros;
  }

  /** From now on, nothing is taken from a leader of an earlier term. */
  void fence(long term) {
    if (term < log.term()) {
      throw new IllegalStateException(
          "Lane %d would go back from term %s to %s."
              .formatted(lane, Terms.text(log.term()), Terms.text(term)));
    }
    log.vote(term, log.votedFor());
    matched = log.committed();

    caughtUp = false;
    gap = false;
    save();
  }

  void markWhole() {
    log.setStanding(Standing.CURRENT);
    save();
  }

  /** As the leader. The write may be put off for that long. */
  void append(LaneEntry entry, long syncWithinMicros) {
    checkNext(entry);
    log.append(log.term(), entry);
    declining = false;
    matched = log.last();
    saveWithin(syncWithinMicros);
  }

  /**
   * Only a leader's own entries are checked. Once disks have gone back, a follower may get one that
   * does not fit its log, and {@link RollbackCheck} needs it alive to find that out.
   */
  private void checkNext(LaneEntry entry) {
    long before = frontier();
    long reachMicros = log.reachAt(log.last());
    if (entry.frontier() < before || entry.reachMicros() < reachMicros) {
      throw new IllegalStateException(
          "Entry %d would take lane %d back from the frontier %d and the reach %d, to %d and %d."
              .formatted(
                  log.last() + 1,
                  lane,
                  before,
                  reachMicros,
                  entry.frontier(),
                  entry.reachMicros()));
    }
  }

  /** Drops a message of the leader's, and asks for nothing again. */
  void decline() {
    gap = false;
    behind = true;
    declining = true;
  }

  /** Whether it has declined entries, and not made up for that since. */
  boolean isDeclining() {
    return declining;
  }

  /** As a follower, from the leader of the current term. */
  void accept(AppendEntries append) {
    // While this node was no holder, its store may have committed or dropped its last entries.
    matched = Math.max(Math.min(matched, log.last()), log.committed());
    LogPosition after = append.after();
    boolean fits = after.number() <= matched || has(after.number(), after.term());
    if (!fits && append.skipTo().isPresent()) {
      log.committed(matched);
      log.skipTo(append.skipTo().get());
      fits = true;
    }
    gap = !fits;
    behind = true;
    if (gap) {
      return;
    }
    long number = after.number();
    for (int i = 0; i < append.terms().length; i++) {
      if (++number > matched && !has(number, append.terms()[i])) {
        log.truncateAfter(number - 1);
        if (log.last() != number - 1) {
          throw new IllegalStateException("Entry " + number + " would follow " + log.last() + ".");
        }
        log.append(append.terms()[i], append.entries().get(i));
      }
    }
    matched = Math.max(matched, number);
    behind = matched < append.committed();
    declining = false;

    commit(append.committed());
    if (append.entries().isEmpty() && append.skipTo().isEmpty() && state().equals(saving)) {
      // A notice must not hurry the writes that other lanes have put off.
      onSaved.run();
    } else {
      saveWithin(append.syncWithinMicros());
    }
  }

  /** As the leader, which has counted the copies of an entry of its own term. */
  void commitOwn(long number) {
    long upTo = Math.min(number, Math.min(matched, log.last()));
    if (upTo > log.committed() && log.termAt(upTo) != log.term()) {
      throw new IllegalStateException(
          "Lane %d's leader in term %s would commit entry %d, of term %s, by counting its copies."
              .formatted(lane, Terms.text(log.term()), upTo, Terms.text(log.termAt(upTo))));
    }
    commit(number);
  }

  /** Takes the leader's committed number. */
  private void commit(long number) {
    commitUpTo(Math.min(number, matched));
    if (!caughtUp && number <= matched && log.termAt(log.committed()) == log.term()) {
      caughtUp = true;
      // The leader of a closed lane has no later entry whose sync would bring this about.
      save();
    }
  }

  /** How much of the present term's leader's log is on this disk. */
  long synced() {
    return saved.term() == log.term() ? Math.min(matched, saved.matched()) : 0;
  }

  /**
   * For a follower that knows a quorum to have synced so much of the leader's log. As for the
   * leader, only an entry of this term counts.
   */
  void commitSynced(long byQuorum) {
    long number = Math.min(byQuorum, Math.min(matched, log.last()));
    if (number > log.committed() && log.termAt(number) == log.term()) {
      commitUpTo(number);
    }
  }

  /** Whether the leader had committed entries that its last message did not bring this copy to. */
  boolean isBehind() {
    return behind;
  }

  private void commitUpTo(long number) {
    long before = log.committed();
    log.committed(number);
    if (log.committed() > before) {
      commitListeners.forEach(Runnable::run);
    }
  }

  void onCommit(Runnable listener) {
    commitListeners.add(listener);
  }

  /** Of a time that included a wait of up to that long, the rest that is nearest to a guess. */
  static long withoutWait(long tookMicros, long mostWaitMicros, long guessMicros) {
    return Math.max(tookMicros - mostWaitMicros, Math.min(tookMicros, guessMicros));
  }

  private boolean has(long number, long term) {
    return number <= log.last() && log.termAt(number) == term;
  }

  private void save() {
    saveWithin(0);
  }

  private void saveWithin(long micros) {
    State state = state();
    saving = state;
    long start = clock.nowMicros();
    store.syncWithin(
        micros,
        () -> {
          if (state.membership() != saved.membership()) {
            membershipSavedAtMicros = clock.stamp();
          }
          saved = noted == LaneMembership.NONE ? state : state.with(noted);
          syncTimeMicros = withoutWait(clock.nowMicros() - start, micros, syncTimeMicros);
          onSaved.run();
        });
  }
}
