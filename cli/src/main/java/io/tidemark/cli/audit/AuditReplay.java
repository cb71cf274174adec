package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.Result;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns saved copies, in any order, into results. One sort brings each event's copies together, a
 * second the events of a key that may pair, and a third all that decides one key's result in one
 * window.
 */
final class AuditReplay {
  /** Windows come in order, each with its copies and then its results, by key. */
  interface Sink {
    /** Each distinct copy comes once, counted or not, in the window of its {@code earliest}. */
    default void copy(Event copy) throws IOException {}

    /** Each copy that counts comes once, before all else, whatever its window. */
    default void counted(Event copy) {}

    /** Comes once for each distinct copy, if it or the one that counts is filed in the span. */
    default void conflict(Conflict conflict) throws IOException {}

    void result(Result result) throws IOException;
  }

  private record PairingGroup(long stretch, String key, String device) {}

  private final Settings settings;
  private final WindowSpan span;
  private final Path scratch;
  private final int stampsAtOnce;

  /** How far from an authorization's midpoint a signal can be that pairs with it. */
  private final long reachMicros;

  /**
   * Pairs are counted for so much time at once. It is longer than the reach, so that a signal is
   * filed only a few times, however many windows it can pair into.
   */
  private final long stretchMicros;

  private final ExternalSorter byIdentity;
  private final ExternalSorter byStretch;
  private final ExternalSorter byWindow;
  private final ExternalSorter copiesByWindow;

  AuditReplay(Settings settings, WindowSpan span, Path scratch, long budgetBytes) {
    this.settings = settings;
    this.span = span;
    this.scratch = scratch;
    stampsAtOnce = (int) Math.max(1, budgetBytes / 3 / SignalPairs.STAMP_BYTES);
    reachMicros = settings.maxUncertaintyMicros() / 2 + 1 + settings.withinMicros();
    stretchMicros = settings.windowOf(reachMicros) + settings.windowMicros();
    byIdentity = new ExternalSorter(scratch, budgetBytes / 4);
    byStretch = new ExternalSorter(scratch, budgetBytes / 4);
    byWindow = new ExternalSorter(scratch, budgetBytes / 4);
    copiesByWindow = new ExternalSorter(scratch, budgetBytes / 4);
  }

  void add(Event copy) throws IOException {
    byIdentity.add(write(copy, new SortKey()).toBytes());
  }

  /** Appends every field that is saved of a copy. */
  static SortKey write(Event copy, SortKey row) {
    return row.text(copy.key())
        .flag(copy.kind() == Kind.SIGNAL)
        .text(copy.id())
        .number(copy.savedStamp().earliest())
        .number(copy.savedStamp().latest())
        .number(copy.amount())
        .text(Objects.requireNonNullElse(copy.device(), ""));
  }

  /** Returns how many of the copies count. */
  long run(Sink sink) throws IOException {
    long counted = dropRepeats(sink);
    countPairs();
    recount(sink);
    return counted;
  }

  private long dropRepeats(Sink sink) throws IOException {
    long counted = 0;
    Event before = null;
    Event counting = null;
    ExternalSorter.Source rows = byIdentity.sorted();
    for (byte[] row = rows.next(); row != null; row = rows.next()) {
      Event copy = read(new SortKey.Fields(row));
      if (before == null || counting == null || !repeats(copy, before)) {
        counted++;
        sink.counted(copy);
        file(copy);
        counting = copy;
      } else if (Conflict.isBetween(counting, copy)
          && !copy.equals(before)
          && (isFiledInSpan(counting) || isFiledInSpan(copy))) {
        sink.conflict(
            new Conflict(
                copy.key(),
                settings.nameOf(copy.kind()),
                copy.id(),
                Conflict.Content.of(counting),
                Conflict.Content.of(copy)));
      }
      long window = settings.windowOf(copy.savedStamp().earliest());
      if (!copy.equals(before) && span.contains(window)) {
        copiesByWindow.add(write(copy, new SortKey().number(window)).toBytes());
      }
      before = copy;
    }
    return counted;
  }

  private boolean isFiledInSpan(Event copy) {
    return span.contains(settings.windowOf(ResultCalculator.midpointMicros(copy.savedStamp())));
  }

  static Event read(SortKey.Fields fields) {
    String key = fields.text();
    Kind kind = fields.flag() ? Kind.SIGNAL : Kind.AUTHORIZATION;
    String id = fields.text();
    Stamp stamp = new Stamp(fields.number(), fields.number());
    long amount = fields.number();
    String device = fields.text();
    return new Event(id, key, kind, amount, device.isEmpty() ? null : device, null, stamp);
  }

  private boolean repeats(Event copy, Event before) {
    return copy.id().equals(before.id())
        && copy.kind() == before.kind()
        && copy.key().equals(before.key())
        && copy.savedStamp().earliest() - before.savedStamp().earliest()
            <= 2 * settings.horizonMicros();
  }

  private void file(Event event) throws IOException {
    boolean signal = event.kind() == Kind.SIGNAL;
    Stamp stamp = event.savedStamp();
    for (long window = settings.windowOf(stamp.earliest());
        window <= stamp.latest();
        window += settings.windowMicros()) {
      if (span.contains(window)) {
        byWindow.add(
            windowRow(window, event.key(), false)
                .flag(signal)
                .number(stamp.earliest())
                .number(stamp.latest())
                .number(event.amount())
                .toBytes());
      }
    }
    long midpoint = ResultCalculator.midpointMicros(stamp);
    long first = Math.floorDiv(signal ? stamp.earliest() - reachMicros : midpoint, stretchMicros);
    long last = Math.floorDiv(signal ? stamp.latest() + reachMicros : midpoint, stretchMicros);
    for (long stretch = first; stretch <= last; stretch++) {
      byStretch.add(
          new SortKey()
              .number(stretch)
              .text(event.key())
              .text(settings.matchDevice() && event.device() != null ? event.device() : "")
              .flag(signal)
              .number(stamp.earliest())
              .number(stamp.latest())
              .toBytes());
    }
  }

  private static SortKey windowRow(long window, String key, boolean isOfPairs) {
    return new SortKey().number(window).text(key).flag(isOfPairs);
  }

  private void countPairs() throws IOException {
    PairingGroup group = new PairingGroup(0, "", "");
    SignalPairs pairs = new SignalPairs(settings, scratch, stampsAtOnce);
    ExternalSorter.Source rows = byStretch.sorted();
    for (byte[] row = rows.next(); row != null; row = rows.next()) {
      SortKey.Fields fields = new SortKey.Fields(row);
      PairingGroup next = new PairingGroup(fields.number(), fields.text(), fields.text());
      if (!next.equals(group)) {
        filePairs(group.key(), pairs);
        group = next;
        pairs = new SignalPairs(settings, scratch, stampsAtOnce);
      }
      pairs.add(fields.flag(), new Stamp(fields.number(), fields.number()));
    }
    filePairs(group.key(), pairs);
  }

  private void filePairs(String key, SignalPairs pairs) throws IOException {
    for (Map.Entry<Long, SignalPairs.Counts> window : pairs.finish().entrySet()) {
      SignalPairs.Counts counts = window.getValue();
      if (span.contains(window.getKey())) {
        byWindow.add(
            windowRow(window.getKey(), key, true)
                .number(counts.certain)
                .number(counts.likely)
                .number(counts.possible)
                .toBytes());
      }
    }
  }

  private void recount(Sink sink) throws IOException {
    ResultCalculator recount = null;
    ExternalSorter.Source rows = byWindow.sorted();
    ExternalSorter.Source copies = copiesByWindow.sorted();
    byte[] copy = copies.next();
    for (byte[] row = rows.next(); row != null; row = rows.next()) {
      SortKey.Fields fields = new SortKey.Fields(row);
      long window = fields.number();
      String key = fields.text();
      if (recount == null || !recount.isFor(key, window)) {
        finish(recount, sink);
        copy = giveCopiesUpTo(window, copy, copies, sink);
        recount = new ResultCalculator(settings, key, window);
      }
      if (fields.flag()) {
        recount.addPairs(fields.number(), fields.number(), fields.number());
      } else {
        boolean signal = fields.flag();
        Stamp stamp = new Stamp(fields.number(), fields.number());
        recount.add(signal, fields.number(), stamp);
      }
    }
    finish(recount, sink);
    giveCopiesUpTo(Micros.NEVER, copy, copies, sink);
  }

  /** Returns the first row of a later window, or null. */
  private static byte @Nullable [] giveCopiesUpTo(
      long window, byte @Nullable [] first, ExternalSorter.Source rest, Sink sink)
      throws IOException {
    for (byte[] row = first; row != null; row = rest.next()) {
      SortKey.Fields fields = new SortKey.Fields(row);
      if (fields.number() > window) {
        return row;
      }
      sink.copy(read(fields));
    }
    return null;
  }

  private static void finish(@Nullable ResultCalculator recount, Sink sink) throws IOException {
    Optional<Result> result = recount == null ? Optional.empty() : recount.finish();
    if (result.isPresent()) {
      sink.result(result.get());
    }
  }
}
