package io.tidemark.recovery.loss;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.TableHash;
import io.tidemark.host.Worker;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.lane.store.StagedEntries;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Carries out a {@link SalvagePlan}: reads the events from the frozen nodes and the cold store, and
 * stages them here.
 */
final class Gathering {
  /** Each has about a megabyte under way, or that much from each owner of its partition. */
  private static final int READS_AT_ONCE = 8;

  private final Host host;
  private final Worker worker;
  private final Calls.Group calls;
  private final ColdSalvage cold;
  private final SalvagePlan plan;
  private final Map<Integer, Long> tokens;
  private final StagedEntries staged;
  private final int partitions;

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
      ColdSalvage cold,
      SalvagePlan plan,
      Map<Integer, Long> tokens,
      SkipPoint kept,
      String path,
      Consumer<SkipPoint> done) {
    this.host = host;
    this.worker = worker;
    this.calls = calls;
    this.cold = cold;
    this.plan = plan;
    this.tokens = tokens;
    this.done = done;
    partitions = host.layout().partitions();
    frontierMicros = kept.boundary().frontierMicros();
    staged = new StagedEntries(host.disk(), path, kept, plan.term());
  }

  void start() {
    plan.lost().forEach(entry -> staged.skipLostEntry(entry.untilMicros()));
    Map<Integer, List<SalvagePlan.OwnerRead>> byPartition = new TreeMap<>();
    for (SalvagePlan.OwnerRead read : plan.ownerReads()) {
      if (read.node() == LaneRemains.COLD_STORE) {
        waiting.add(
            () ->
                cold.lastCopies(
                    read.partition(), read.times(), pages -> stageAll(read, pages.iterator())));
      } else {
        byPartition.computeIfAbsent(read.partition(), unused -> new ArrayList<>()).add(read);
      }
    }
    byPartition.forEach((partition, reads) -> waiting.add(() -> readOwners(partition, reads)));
    plan.leftovers().forEach(entries -> waiting.add(() -> readLog(entries, entries.after())));
    if (!plan.dumped().byPartition().isEmpty()) {
      tokens.keySet().stream().sorted().forEach(node -> waiting.add(() -> readDump(node, 0)));
    }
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

  private void readOwners(int partition, List<SalvagePlan.OwnerRead> reads) {
    var seen =
        new SeenCopies(
            new TableHash(host.random().nextLong()),
            new TableHash(host.random().nextLong()),
            host.memory().ceilingBytes(MemoryBudget.Use.WORK)
                / Math.min(READS_AT_ONCE, partitions));
    new OwnersInStep(
            reads,
            this::fetch,
            seen,
            (events, next) -> stage(entryOf(partition, events, Ranges.of(Range.ALL)), next),
            this::endRead)
        .readMore();
  }

  private void fetch(
      SalvagePlan.OwnerRead read, SnapshotCursor cursor, Consumer<SnapshotChunk> taker) {
    calls.ask(
        read.node(),
        Calls.Kind.READ_OWNER,
        out ->
            cursor
                .writeTo(token(out, read.node()).varint(read.partition()))
                .int64(read.times().until())
                .bool(read.isComplete()),
        SnapshotChunk::read,
        taker);
  }

  private void stageAll(SalvagePlan.OwnerRead read, Iterator<EventColumns> pages) {
    if (pages.hasNext()) {
      stage(
          entryOf(read.partition(), pages.next(), Ranges.of(read.times())),
          () -> stageAll(read, pages));
    } else {
      endRead();
    }
  }

  private void readDump(int node, int index) {
    calls.ask(
        node,
        Calls.Kind.READ_DUMP,
        out -> token(out, node).varint(index),
        in -> in.list(OwnedEvents::read).stream().findFirst(),
        found ->
            found.ifPresentOrElse(
                owned ->
                    stage(
                        entryOf(
                            owned.partition(),
                            owned.events().toColumns(),
                            plan.dumped().of(owned.partition())),
                        () -> readDump(node, index + 1)),
                this::endRead));
  }

  private Entry entryOf(int partition, EventColumns events, Ranges times) {
    Entry entry = new Entry();
    for (int row = 0; row < events.count(); row++) {
      entry.add(partition, events, row, times);
    }
    return entry;
  }

  private void readLog(LaneRemains.Leftover leftover, long after) {
    if (leftover.node() == LaneRemains.COLD_STORE) {
      cold.next(after, leftover.upTo(), (found, next) -> take(leftover, found, next));
      return;
    }
    calls.ask(
        leftover.node(),
        Calls.Kind.READ_LOG,
        out ->
            token(out, leftover.node()).varint(plan.lane()).varint(after).varint(leftover.upTo()),
        in -> in.list(one -> new LaneEntry(one.bytes())),
        found -> take(leftover, found, after + found.size()));
  }

  private void take(LaneRemains.Leftover leftover, List<LaneEntry> found, long next) {
    Entry entry = new Entry();
    for (LaneEntry old : found) {
      EventColumns events = old.events(entry::add);
      for (int row = 0; row < events.count(); row++) {
        int partition = events.partition(row);
        Ranges times =
            leftover.isCommitted() ? Ranges.of(Range.ALL) : plan.uncommitted().of(partition);
        entry.add(partition, events, row, times);
      }
    }
    stage(entry, next >= leftover.upTo() ? this::endRead : () -> readLog(leftover, next));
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
    private final EntryContent content = new EntryContent(partitions);
    private long reachMicros = Micros.BEGINNING;

    void add(int partition, EventColumns events, int row, Ranges times) {
      if (partition >= partitions) {
        throw new MalformedException("An entry has events of partition " + partition + ".");
      }
      long earliest = events.earliest()[row];
      if (earliest >= frontierMicros && times.contains(earliest)) {
        content.events().add(partition, events, row);
        reachMicros = Math.max(reachMicros, earliest);
      }
    }

    void add(Proposal proposal) {
      if (proposal.timeMicros() >= Math.max(frontierMicros, plan.proposalsFromMicros())) {
        content.add(proposal);
        reachMicros = Math.max(reachMicros, proposal.timeMicros());
      }
    }

    byte[] sections() {
      return content.writeTo(new WireWriter()).toBytes();
    }
  }
}
