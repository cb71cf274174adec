package io.tidemark.lane.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.tidemark.lane.Entry;
import io.tidemark.lane.store.LaneLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Shows a {@link LaneLog} to the library as its store and its state machine. Nothing here waits for
 * the disk: replies wait instead. Snapshots are empty, and only free the library's handles.
 */
final class Storage implements RaftStore, StateMachine {
  /**
   * The library keeps every operation on the heap, so this one lets go of its entry once stored.
   */
  static final class Handle {
    private Entry entry;

    Handle(Entry entry) {
      this.entry = entry;
    }
  }

  private final LaneLog log;

  Storage(LaneLog log) {
    this.log = log;
  }

  static LogEntry handle(long term, long number, Entry entry) {
    return Messages.MODELS
        .createLogEntryBuilder()
        .setTerm((int) term)
        .setIndex(number)
        .setOperation(new Handle(entry))
        .build();
  }

  /** The log as a snapshot up to {@code committed}, and a handle for each entry after it. */
  RestoredRaftState restore(int self, int[] holders, long committed) {
    List<RaftEndpoint> members = Holder.group(holders);
    RaftGroupMembersView group =
        Messages.MODELS
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(members)
            .setVotingMembers(members)
            .build();
    List<LogEntry> tail = new ArrayList<>();
    for (long number = committed + 1; number <= log.last(); number++) {
      tail.add(handle(log.termAt(number), number, null));
    }
    return new RestoredRaftState(
        Messages.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Holder(self))
            .setVoting(true)
            .build(),
        group,
        Messages.MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm((int) log.term())
            .setVotedFor(log.votedFor() < 0 ? null : new Holder(log.votedFor()))
            .build(),
        Messages.MODELS
            .createSnapshotEntryBuilder()
            .setIndex(committed)
            .setTerm((int) log.termAt(committed))
            .setSnapshotChunks(List.of())
            .setGroupMembersView(group)
            .build(),
        tail);
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    log.vote(state.getTerm(), state.getVotedFor() instanceof Holder holder ? holder.node() : -1);
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      Handle handle = (Handle) entry.getOperation();
      log.append(entry.getTerm(), handle.entry);
      handle.entry = null;
    }
  }

  @Override
  public void truncateLogEntriesFrom(long number) {
    log.truncateAfter(number - 1);
  }

  /** A new leader's first entry repeats the promise so far. */
  @Override
  public Object getNewTermOperation() {
    return new Handle(
        new Entry(Entry.header(log.frontierAt(log.last()), log.reachAt(log.last()), 0).toBytes()));
  }

  @Override
  public Object runOperation(long number, Object operation) {
    return null;
  }

  @Override
  public void takeSnapshot(long number, Consumer<Object> chunks) {}

  @Override
  public void installSnapshot(long number, List<Object> chunks) {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long number) {}

  @Override
  public void deleteSnapshotChunks(long number, int chunks) {}

  @Override
  public void flush() {}
}
