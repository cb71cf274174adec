package io.tidemark.loss;

import io.tidemark.cluster.Proposal;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.PartitionSections;
import io.tidemark.lane.fenced.LaneRemains;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.lane.store.StagedEntries;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Carries out a {@link SalvagePlan}: reads the events from the frozen nodes, and stages them here.
 */
final class Gathering {
  /** Each has about a megabyte under way. */
  private static final int READS_AT_ONCE = 8;

  private final Worker worker;
  private final Calls.Group calls;
  private final SalvagePlan plan;
  private final Map<Integer, Long> tokens;
  private final StagedEntries staged;

  /** The lane has promised to take no earlier event. */
  private final long frontierMicros;

  private final Consumer<SkipPoint> done;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int reading;

  /**
   * @param tokens each node's {@link Report#token}
   * @param done takes the last entry, once all are durable
   */
  Gathering(
      Host host,
      Worker worker,
      Calls.Group calls,
      SalvagePlan plan,
      Map<Integer, Long> tokens,
      SkipPoint kept,
      String path,
      Consumer<SkipPoint> done) {

    this.worker = worker;
    this.calls = calls;
    this.plan = plan;
    this.tokens = tokens;
    this.done = done;
    frontierMicros = kept.boundary().frontierMicros();
    staged = new StagedEntries(host.disk(), path, kept, plan.term());
  }

  void start() {
    plan.lost().ifPresent(entry -> staged.skipLostEntry(entry.untilMicros()));
    for (SalvagePlan.OwnerRead read : plan.ownerReads()) {
      waiting.add(() -> readOwner(read, SnapshotCursor.at(read.times().from())));
    }
    plan.leftovers().forEach(entries -> waiting.add(() -> readLog(entries, entries.after())));
    readMore();
  }

  private void readMore() {
    while (reading < READS_AT_ONCE && !waiting.isEmpty()) {
      reading++;
      waiting.remove().run();
    }
    if (reading == 0) {
      append(plan.resumeAtMicros(), new Entry(), () -> worker.submit(staged::sync, done));
    }
  }

  private void endRead() {
    reading--;
    readMore();
  }

  private void readOwner(SalvagePlan.OwnerRead read, SnapshotCursor cursor) {
    calls.ask(
        read.node(),
        Calls.Kind.READ_OWNER,
        out ->
            cursor
                .writeTo(token(out, read.node()).varint(read.partition()))
                .int64(read.times().until())
                .bool(read.isComplete()),
        SnapshotChunk::read,
        chunk -> {
          Entry entry = new Entry();
          entry.add(read.partition(), chunk.events(), Ranges.of(read.times()));
          stage(entry, chunk.isLast() ? this::endRead : () -> readOwner(read, chunk.next()));
        });
  }

  private void readLog(LaneRemains.Leftover leftover, long after) {
    calls.ask(
        leftover.node(),
        Calls.Kind.READ_LOG,
        out ->
            token(out, leftover.node()).varint(plan.lane()).varint(after).varint(leftover.upTo()),
        in -> in.list(one -> new LaneEntry(one.bytes())),
        found -> {
          Entry entry = new Entry();
          for (LaneEntry old : found) {
            for (PartitionSections sections = old.sections(); sections.next(entry::add); ) {
              int partition = sections.partition();
              Ranges times =
                  leftover.isCommitted() ? Ranges.of(Range.ALL) : plan.uncommitted().of(partition);
              entry.add(partition, sections.events(), times);
            }
          }
          long next = after + found.size();
          stage(entry, next >= leftover.upTo() ? this::endRead : () -> readLog(leftover, next));
        });
  }

  private WireWriter token(WireWriter out, int node) {
    return out.int64(tokens.getOrDefault(node, 0L));
  }

  private void stage(Entry entry, Runnable next) {
    if (entry.reachMicros == Micros.BEGINNING) {
      next.run();
    } else {
      append(frontierMicros, entry, next);
    }
  }

  private void append(long entryFrontierMicros, Entry entry, Runnable next) {
    byte[] sections = entry.sections();
    worker.submit(
        () -> {
          staged.append(entryFrontierMicros, entry.reachMicros, sections);
          return next;
        },
        Runnable::run);
  }

  /** The content of one new entry. */
  private final class Entry {
    private final List<Proposal> proposals = new ArrayList<>();
    private final NavigableMap<Integer, EventWriter> byPartition = new TreeMap<>();
    private long reachMicros = Micros.BEGINNING;

    void add(int partition, EventBatch events, Ranges times) {
      for (EventCursor event = events.cursor(); event.next(); ) {
        event.requireSaved();
        if (event.earliest() >= frontierMicros && times.contains(event.earliest())) {
          byPartition
              .computeIfAbsent(partition, first -> new EventWriter(events.sizeBytes()))
              .add(event);
          reachMicros = Math.max(reachMicros, event.earliest());
        }
      }
    }

    void add(Proposal proposal) {
      if (proposal.timeMicros() >= Math.max(frontierMicros, plan.proposalsFromMicros())) {
        proposals.add(proposal);
        reachMicros = Math.max(reachMicros, proposal.timeMicros());
      }
    }

    byte[] sections() {
      WireWriter out = new WireWriter();
      proposals.forEach(proposal -> PartitionSections.write(out, proposal));
      byPartition.forEach(
          (partition, events) -> PartitionSections.write(out, partition, events.batch()));
      return out.toBytes();
    }
  }
}
