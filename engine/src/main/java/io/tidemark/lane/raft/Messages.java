package io.tidemark.lane.raft;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.RaftMessage;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/** The bodies of the library's small messages. Each starts with the sender's term. */
final class Messages {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  /** Matches no request, so that the library's own sender never leaves its back-off. */
  private static final long NO_REQUEST = -1;

  private Messages() {}

  static int term(Reader in) {
    return in.below(Integer.MAX_VALUE - 1);
  }

  static long number(Reader in) {
    long number = in.varint();
    if (number < 0 || number > Micros.NEVER) {
      throw new MalformedException("Found " + number + " where an entry's number belongs.");
    }
    return number;
  }

  static RaftMessage appended(int lane, int from, int term, long last) {
    return MODELS
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setLastLogIndex(last)
        .setFlowControlSequenceNumber(NO_REQUEST)
        .build();
  }

  static RaftMessage rejected(int lane, int from, int term) {
    return MODELS
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setFlowControlSequenceNumber(NO_REQUEST)
        .build();
  }

  static RaftMessage preVote(int lane, int from, int term, Position last) {
    return MODELS
        .createPreVoteRequestBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setLastLogTerm((int) last.term())
        .setLastLogIndex(last.number())
        .build();
  }

  static RaftMessage preVoted(int lane, int from, int term, boolean granted) {
    return MODELS
        .createPreVoteResponseBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setGranted(granted)
        .build();
  }

  static RaftMessage vote(int lane, int from, int term, Position last, boolean sticky) {
    return MODELS
        .createVoteRequestBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setLastLogTerm((int) last.term())
        .setLastLogIndex(last.number())
        .setSticky(sticky)
        .build();
  }

  static RaftMessage voted(int lane, int from, int term, boolean granted) {
    return MODELS
        .createVoteResponseBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setGranted(granted)
        .build();
  }

  static RaftMessage takeOver(int lane, int from, int term, Position last) {
    return MODELS
        .createTriggerLeaderElectionRequestBuilder()
        .setGroupId(lane)
        .setSender(new Holder(from))
        .setTerm(term)
        .setLastLogTerm((int) last.term())
        .setLastLogIndex(last.number())
        .build();
  }

  static Position position(Reader in) {
    return new Position(term(in), number(in));
  }

  static Writer write(Writer out, Position position) {
    return out.varint(position.term()).varint(position.number());
  }
}
