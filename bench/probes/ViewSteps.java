package io.tidemark.liveview;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.IdSpelling;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedFields;
import io.tidemark.history.Ranges;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.TableHash;
import io.tidemark.host.Tuning;
import io.tidemark.host.Worker;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.FreshKey;
import io.tidemark.result.ViewKey;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.views.LiveViews;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import io.tidemark.views.sql.SqlScript;
import io.tidemark.views.sql.ViewLimits;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Runs views on one partition of eight, with traffic like that of rules.json at 500,000 events a
 * second, as fast as one thread can. For each 120 simulated seconds it prints each phase's CPU and
 * garbage for an authorization, its slowest round, and a digest of the alerts.
 *
 * <p>Compile it with javac, since it uses the package's own classes. Arguments: a file of SQL, a
 * folder with 3 GB of room, the seconds. In the last seconds it also times the stored part of fresh
 * reads, with and without kept keys.
 */
public final class ViewSteps {
  private static final long SECOND = 1_000_000;
  private static final long START = 1_800_000_000 * SECOND;
  private static final int PARTITIONS = 8;
  private static final int PAGES = 61;
  private static final int REPORT_SECONDS = 120;
  private static final int READ_SECONDS = 12;

  /** Of 20,000 a second, spread over the three owners of each partition. */
  private static final int READS = 833;

  private static final List<String> PHASES = List.of("make", "step", "prepare", "merge");
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private final ViewContext context;
  private final ViewPlan plan;
  private final Stepper stepper;
  private final long[] nanos = new long[PHASES.size()];
  private final long[] worstNanos = new long[PHASES.size()];
  private final long[] garbageBytes = new long[PHASES.size()];
  private final KeptKeys keptKeys;
  private final long[][] readNanos = new long[2][READ_SECONDS * READS];
  private int reads;
  private int digest;

  private ViewSteps(ViewContext context, View view, ViewCatalog catalog) {
    this.context = context;
    var revision = new Schema.Revision(1, START, ViewCodec.encode(view));
    var saved = new Schema.SavedView(catalog.views().indexOf(view), START, START, List.of(revision));
    var schema = new Schema(1, catalog.fields(), List.of(saved), saved.id(), 0);
    plan = new ViewPlan(saved, new LiveViews().decode(saved), schema, Settings.DEFAULTS);
    long firstEnd = plan.outline.firstEndMicros();
    stepper = new Stepper(context, plan, plan.neededFromMicros(firstEnd), firstEnd);
    keptKeys = new KeptKeys(stepper.store, context.memory);
  }

  public static void main(String[] args) throws IOException {
    ViewCatalog catalog =
        SqlScript.apply(
            Files.readString(Path.of(args[0])),
            ViewCatalog.EMPTY,
            new ViewLimits(SECOND, 86_400 * SECOND));
    Host host = host(Path.of(args[1]));
    var context = new ViewContext(host, () -> 0, partition -> List.of(), () -> IncompleteWindows.NONE);
    var views = catalog.views().stream().map(one -> new ViewSteps(context, one, catalog)).toList();
    var windows = new TreeMap<Long, KeptPages.InMemory>();
    var kept = new KeptPages(KeptPages.NONE.archived(), List.of(), windows);
    for (int second = 0; second < Integer.parseInt(args[2]); ) {
      long from = START + second++ * SECOND;
      windows.put(from, new KeptPages.InMemory(from, pages(from), new long[0]));
      windows.headMap(from - SECOND).clear();
      for (ViewSteps view : views) {
        view.round(new PageScope(from - SECOND, from - SECOND, from + SECOND, kept), from);
        if (second > Integer.parseInt(args[2]) - READ_SECONDS && !view.plan.view.isPerEvent()) {
          view.readFresh(windows.get(from).pages(), from);
        }
      }
      if (second % REPORT_SECONDS == 0) {
        System.out.printf(
            "%d s: %.0f ns, %.0f bytes of garbage, %d MB held, %d keys loaded, %d alerts%n",
            second,
            each(views.stream().flatMapToLong(view -> Arrays.stream(view.nanos)).sum()),
            each(views.stream().flatMapToLong(view -> Arrays.stream(view.garbageBytes)).sum()),
            host.memory().heldBytes() >> 20,
            host.counters().get(Counter.VIEW_KEYS_LOADED),
            host.counters().get(Counter.VIEW_ALERTS));
        views.forEach(ViewSteps::report);
      }
    }
    views.stream().filter(view -> view.reads > 0).forEach(ViewSteps::reportReads);
    ScratchFile.deleteAll(host.disk());
  }

  /** It has a quarter of the memory of a node that owns four partitions in a heap of 2.5 GB. */
  private static Host host(Path folder) {
    long heapBytes = 640L << 20;
    Tuning tuning = Tuning.forHeap(4 * heapBytes);
    Map<String, Object> parts =
        Map.of(
            "layout", new Layout(Cluster.standard(12, Settings.DEFAULTS)),
            "disk", new FolderDisk(folder),
            "random", new SplittableRandom(2),
            "tableHash", new TableHash(3),
            "counters", new Counters(),
            "tuning", tuning,
            "memory", new MemoryBudget(heapBytes / 3 * 2, heapBytes / 2, tuning));
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (proxy, method, arguments) -> parts.get(method.getName()));
  }

  private void round(PageScope scope, long from) throws IOException {
    int shares = plan.outline.followsEvents() ? 1 : PARTITIONS;
    long end = from + SECOND;
    BitSet all = new BitSet();
    all.set(0, shares);
    Partials partials =
        time(
            "make",
            () ->
                new PartialMaker(context, plan, null, all, shares, 4 * context.memory.jobBytes())
                    .make(Archive.none(TableHash.UNSEEDED), scope, from, end));
    for (Partials.Piece piece : partials.pieces()) {
      stepper.pending.computeIfAbsent(piece.step(), step -> new ArrayList<>()).add(piece);
    }
    time("step", () -> stepper.advance(plan, end, Ranges.NONE));
    time("prepare", stepper::prepare);
    while (stepper.needsTidying()) {
      time("merge", () -> stepper.tidy(plan, () -> {}));
    }
    stepper
        .alerts
        .page(plan.live, AlertPosition.before(end), AlertPosition.before(end + 1), Long.MAX_VALUE)
        .ifPresent(page -> digest = 31 * digest + page.toString().hashCode());
  }

  /** Reads the keys of some of that second's payments, with empty tails. */
  private void readFresh(List<PageView> pages, long from) throws IOException {
    long end = from + SECOND;
    var positions = new SourcePositions(new int[1], new long[] {end});
    stepper.store.publish(positions);
    EventRow row = new EventRow(plan);
    for (int until = reads + READS; reads < until; ) {
      row.turnTo(pages.get(RANDOM.nextInt(PAGES)).page().events);
      int index = RANDOM.nextInt(EventPage.MAX_EVENTS);
      if (row.mayTake(index) && row.moveTo(index)) {
        WireWriter key = new WireWriter();
        row.writeKey(key);
        var wanted = new FreshKey(0, new ViewKey(key.array(), 0, key.size()), null);
        Tails tails = new Tails(plan, positions);
        Tails.Place place = tails.add(wanted, 0);
        tails.take(0, new TailMessages.Outcome(0, 0, null, end, List.of(Optional.of(List.of())), List.of()));
        for (int way = 0; way < 2; way++) {
          long before = THREADS.getCurrentThreadCpuTime();
          FreshCount.of(context, stepper.store, tails, way == 0 ? null : keptKeys, end).get().result(wanted, place);
          readNanos[way][reads] = THREADS.getCurrentThreadCpuTime() - before;
        }
        reads++;
      }
    }
  }

  /** Leaves out the first half, in which keys are loaded. */
  private void reportReads() {
    System.out.printf("  %-17s", plan.outline.name());
    for (int way = 0; way < 2; way++) {
      long[] sorted = Arrays.stream(readNanos[way]).skip(reads / 2).sorted().toArray();
      System.out.printf(
          " | %s mean %5d us, p99 %6d us",
          way == 0 ? "afresh" : "kept",
          Arrays.stream(sorted).sum() / sorted.length / 1_000,
          sorted[sorted.length * 99 / 100] / 1_000);
    }
    System.out.println();
  }

  private <T> T time(String name, Worker.Job<T> job) throws IOException {
    int phase = PHASES.indexOf(name);
    garbageBytes[phase] -= THREADS.getCurrentThreadAllocatedBytes();
    long before = THREADS.getCurrentThreadCpuTime();
    T result = context.scratch.during(job);
    long used = THREADS.getCurrentThreadCpuTime() - before;
    garbageBytes[phase] += THREADS.getCurrentThreadAllocatedBytes();
    nanos[phase] += used;
    worstNanos[phase] = Math.max(worstNanos[phase], used);
    return result;
  }

  private void report() {
    System.out.printf("  %-17s %08x", plan.outline.name(), digest);
    for (int i = 0; i < PHASES.size(); i++) {
      System.out.printf(
          " | %s %4.0f ns %3.0f B %4d ms",
          PHASES.get(i), each(nanos[i]), each(garbageBytes[i]), worstNanos[i] / 1_000_000);
      nanos[i] = garbageBytes[i] = worstNanos[i] = 0;
    }
    System.out.println();
  }

  private static double each(long sum) {
    return sum / (REPORT_SECONDS * PAGES * EventPage.MAX_EVENTS / 2.0);
  }

  private static List<PageView> pages(long window) {
    List<PageView> pages = new ArrayList<>();
    WireWriter fields = new WireWriter();
    for (int number = 0; number < PAGES; number++) {
      EventPage page = new EventPage();
      while (page.count() < EventPage.MAX_EVENTS) {
        addEvent(window + (number * SECOND + RANDOM.nextLong(SECOND)) / PAGES, fields, page.events);
      }
      pages.add(PageView.of(window, number, page));
    }
    return pages;
  }

  private static void addEvent(long earliest, WireWriter fields, EventColumns events) {
    int signal = RANDOM.nextInt(2);
    fields.clear();
    if (signal == 0) {
      double root = RANDOM.nextDouble();
      AddedFields.writeText(name((int) (root * root * 20_000_000 / PARTITIONS)), 0, 8, fields);
      AddedFields.writeText(name(Math.max(0, RANDOM.nextInt(-38, 40))), 0, 2, fields);
    }
    events.fields().add(fields.array(), 0, fields.size());
    events.keys().add(name((int) Math.pow(1_000_000 / PARTITIONS, RANDOM.nextDouble())));
    events.ids().add(IdSpelling.of("evt_" + Long.toHexString(RANDOM.nextLong())));
    events.devices().add(name(RANDOM.nextInt(100_000)));
    int size = 1 + RANDOM.nextInt(RANDOM.nextInt(1000) == 0 ? 1_000_000_000 : 20_000);
    int amount = signal == 1 ? 0 : RANDOM.nextInt(50) == 0 ? -size : size;
    events.endRow(0, signal, earliest, earliest + RANDOM.nextLong(2_000, 200_000), amount);
  }

  private static byte[] name(int number) {
    byte[] name = new byte[8];
    for (int i = 0; i < name.length; i++) {
      name[i] = (byte) ('a' + (number >>> 4 * i & 15));
    }
    return name;
  }
}
