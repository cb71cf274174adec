package io.tidemark.lane.store;

import io.tidemark.lane.LaneEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a lane's log had from a damaged entry on, before a start set that aside. Only the damaged
 * bytes have to come from another holder. So a lane goes on even if every holder has such damage,
 * as long as no entry is damaged on all that have it.
 */
final class SetAsideTail {
  /** By number, from the last one before the damage, which may be a skip. */
  private final NavigableMap<Long, JournalRecord> records;

  /** For each holder, the end of this node's log when that holder last lacked the next entry. */
  private final Map<Integer, Long> lackedAfter = new HashMap<>();

  private SetAsideTail(NavigableMap<Long, JournalRecord> records) {
    this.records = records;
  }

  /**
   * What each lane had after the first damaged entry among a segment's records. A start writes that
   * again for the other lanes, but the power may fail before it has.
   */
  static Map<Integer, SetAsideTail> byLane(List<JournalRecord> segment) {
    Map<Integer, TreeMap<Long, JournalRecord>> logs = new HashMap<>();
    for (JournalRecord record : segment) {
      RecordHeader header = record.header();
      TreeMap<Long, JournalRecord> log =
          logs.computeIfAbsent(header.lane(), any -> new TreeMap<>());
      switch (header.type()) {
        case ENTRY -> log.put(header.number(), record);
        case TRUNCATE -> log.tailMap(header.number(), false).clear();
        case SKIP -> logs.put(header.lane(), new TreeMap<>(Map.of(header.number(), record)));
        default -> {}
      }
    }
    long damagedFrom =
        segment.stream()
            .filter(JournalRecord::isDamaged)
            .mapToLong(record -> record.header().offset())
            .min()
            .orElse(Long.MAX_VALUE);
    Map<Integer, SetAsideTail> tails = new HashMap<>();
    logs.forEach(
        (lane, log) ->
            log.values().stream()
                .filter(record -> record.header().offset() >= damagedFrom)
                .findFirst()
                .map(first -> new TreeMap<>(log.tailMap(first.header().number() - 1, true)))
                .ifPresent(records -> tails.put(lane, new SetAsideTail(records))));
    return tails;
  }

  TermEnd end() {
    RecordHeader last = records.lastEntry().getValue().header();
    return new TermEnd(last.number(), last.term());
  }

  /**
   * The entry that followed the log's last one. Entries with one number and term have the same
   * past, so it is empty if a leader has since given the log another end.
   */
  Optional<JournalRecord> next(LaneLog log) {
    JournalRecord last = records.get(log.last());
    boolean fits = last == null ? log.last() == 0 : last.header().term() == log.termAt(log.last());
    return Optional.ofNullable(records.get(log.last() + 1))
        .filter(next -> fits && next.header().type() == RecordHeader.Type.ENTRY)
        .filter(next -> next.header().term() <= log.term());
  }

  /** False once all other holders lack the next entry. It was then never committed. */
  boolean offer(LaneLog log, int node, byte[] entry) {
    lackedAfter.put(node, log.last());
    restoreTo(log, entry);
    return log.otherHolders().anyMatch(other -> lackedAfter.getOrDefault(other, -1L) != log.last());
  }

  /** Appends entries up to the first damaged one that the offered bytes do not match. */
  void restoreTo(LaneLog log, byte[] offered) {
    for (var next = next(log); next.isPresent(); next = next(log)) {
      byte[] body = next.get().isDamaged() ? offered : next.get().body();
      if (!next.get().header().describes(body)) {
        return;
      }
      log.append(next.get().header().term(), new LaneEntry(body));
    }
  }
}
