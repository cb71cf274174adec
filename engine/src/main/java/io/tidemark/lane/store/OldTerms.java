package io.tidemark.lane.store;

import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.MissingEntries;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Where a lane's old terms ended: which of them a copy must learn, and which it may forget. */
final class OldTerms {
  private final LaneLog log;
  private final LaneState state;
  private final Host host;

  /**
   * While there are terms to forget: what each usual holder last gave as its {@link #wholeUpTo}.
   */
  private final Map<Integer, Long> wholeOnPeer = new TreeMap<>();

  /** The nodes whose terms this process has taken over, if it {@link #startedWithGaps}. */
  private final Set<Integer> gaveTerms = new HashSet<>();

  private boolean startedWithGaps;

  OldTerms(LaneLog log, LaneState state, Host host) {
    this.log = log;
    this.state = state;
    this.host = host;
  }

  /** For a start, once the log and the chunks agree. It blocks. */
  void recover() throws IOException {
    startedWithGaps = !log.missing().isEmpty();
    if (startedWithGaps) {
      takeOldTerms(Chunks.termsOfLastSkip(host.disk(), log.catalog()));
    }
  }

  /** A start that has lost the journal finds the terms in the chunks, but not those of a gap. */
  boolean needsTermsOf(int node) {
    return startedWithGaps
        && log.isHeldHere()
        && !gaveTerms.contains(node)
        && !log.missing().isEmpty();
  }

  void takeTermsOf(int node, List<TermEnd> ends) {
    if (needsTermsOf(node) && !log.chunks().isTruncating()) {
      gaveTerms.add(node);
      takeOldTerms(ends);
    }
  }

  private void takeOldTerms(List<TermEnd> ends) {
    for (TermEnd end : ends) {
      if (state.isUnknownOldTerm(end)) {
        log.record(RecordHeader.Type.TERM_END, end.number(), end.term(), JournalRecord.NO_BODY);
      }
    }
  }

  boolean hasTermsToForget() {
    return state.rememberedTerms() > host.tuning().get(SizeLimit.REMEMBERED_TERMS);
  }

  /** The chunks have every entry up to this one, but for those removed or accepted as lost. */
  long wholeUpTo() {
    long end = Math.min(log.chunks().written().position(), log.committed());
    Ranges lacking =
        log.missing().with(log.catalog().doubtful()).without(MissingEntries.ranges(log.lost()));
    return Math.min(end, lacking.firstFrom(log.removed()));
  }

  void noteWholeOn(int node, long upTo) {
    if (hasTermsToForget() && !log.chunks().isTruncating()) {
      wholeOnPeer.put(node, upTo);
    }
  }

  /**
   * Only its term's end tells an absent node that an entry which it acknowledged was committed. So
   * that is remembered until all the usual holders have the entry, and can do without that node's
   * copy. This is not saved before the next checkpoint, so a start may remember more.
   */
  void forgetTermsOnAllOf(int[] usualHolders) {
    long upTo = log.chunks().written().position();
    for (int node : usualHolders) {
      boolean isSelf = node == host.self();
      upTo = Math.min(upTo, isSelf ? wholeUpTo() : wholeOnPeer.getOrDefault(node, 0L));
    }
    state.forgetTermsBefore(upTo, host.tuning().get(SizeLimit.REMEMBERED_TERMS));
    if (!hasTermsToForget()) {
      wholeOnPeer.clear();
    }
  }
}
