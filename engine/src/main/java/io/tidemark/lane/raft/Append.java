package io.tidemark.lane.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.message.RaftMessage;
import io.tidemark.lane.Entry;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * A leader's request to append, as a follower reads it.
 *
 * @param round echoed in a rejection, so that the leader rewinds once for all that were in flight
 * @param base if {@code keep} has removed the leader's log up to {@code previous}, that entry's
 *     frontier and reach; else null
 */
record Append(long round, long committed, Position previous, Entry base, List<LogEntry> entries) {
  /** Writes what follows the term: {@code entries}, which come after entry {@code after}. */
  static void write(
      Writer out, long round, long committed, LaneLog log, long after, List<Entry> entries) {
    Messages.write(out.varint(round).varint(committed), Position.of(log, after));
    boolean removed = after > 0 && after == log.removed();
    out.bool(removed);
    if (removed) {
      out.bytes(Entry.header(log.frontierAt(after), log.reachAt(after), 0).toBytes());
    }
    out.varint(entries.size());
    long number = after;
    for (Entry entry : entries) {
      out.varint(log.termAt(++number)).bytes(entry.bytes());
    }
  }

  static Append read(Reader in) {
    long round = Messages.number(in);
    long committed = Messages.number(in);
    Position previous = Messages.position(in);
    Entry base = in.bool() ? entry(in) : null;
    int count = in.below(Pipeline.BATCH_ENTRIES + 1);
    List<LogEntry> entries = new ArrayList<>(count);
    for (int i = 1; i <= count; i++) {
      entries.add(Storage.handle(Messages.term(in), previous.number() + i, entry(in)));
    }
    return new Append(round, committed, previous, base, entries);
  }

  /** The library ignores a whole request that starts before its commit, so cut that part off. */
  RaftMessage toRequest(int lane, int from, int term, long committedHere) {
    int known = (int) Math.max(0, Math.min(entries.size(), committedHere - previous.number()));
    return Messages.MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setPreviousLogTerm(known == 0 ? (int) previous.term() : entries.get(known - 1).getTerm())
        .setPreviousLogIndex(previous.number() + known)
        .setLogEntries(entries.subList(known, entries.size()))
        .setCommitIndex(committed)
        .setFlowControlSequenceNumber(round)
        .build();
  }

  private static Entry entry(Reader in) {
    byte[] bytes = in.bytes();
    if (bytes.length < Entry.HEADER_BYTES) {
      throw new MalformedException("An entry of " + bytes.length + " bytes has no header.");
    }
    return new Entry(bytes);
  }
}
