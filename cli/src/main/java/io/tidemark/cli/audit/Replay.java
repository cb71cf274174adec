package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/**
 * Turns saved copies, in any order, into results. One sort brings each event's copies together, and
 * a second brings together all that decides one key's result in one window.
 */
final class Replay {
  /** Windows come in order, each with its copies and then its results, by key. */
  interface Sink {
    /** Each distinct copy comes once, counted or not, in the window of its {@code earliest}. */
    default void copy(Event copy) {}

    /** Each copy that counts comes once, before all else, whatever its window. */
    default void counted(Event copy) {}

    void result(Result result) throws IOException;
  }

  private final Settings settings;
  private final Span span;
  private final Sorter byIdentity;
  private final Sorter byWindow;
  private final Sorter copiesByWindow;

  Replay(Settings settings, Span span, Path scratch, long budgetBytes) {
    this.settings = settings;
    this.span = span;
    byIdentity = new Sorter(scratch, budgetBytes / 3);
    byWindow = new Sorter(scratch, budgetBytes / 3);
    copiesByWindow = new Sorter(scratch, budgetBytes / 3);
  }

  void add(Event copy) throws IOException {
    byIdentity.add(write(copy, new Row()).toBytes());
  }

  /** Appends every field that is saved of a copy. */
  static Row write(Event copy, Row row) {
    return row.text(copy.key())
        .flag(copy.kind() == Kind.SIGNAL)
        .text(copy.id())
        .number(copy.stamp().earliest())
        .number(copy.stamp().latest())
        .number(copy.amount())
        .text(Objects.requireNonNullElse(copy.device(), ""));
  }

  /** Returns how many of the copies count. */
  long run(Sink sink) throws IOException {
    long counted = dropRepeats(sink);
    recount(sink);
    return counted;
  }

  private long dropRepeats(Sink sink) throws IOException {
    long counted = 0;
    Event before = null;
    Sorter.Source rows = byIdentity.sorted();
    for (byte[] row = rows.next(); row != null; row = rows.next()) {
      Event copy = read(new Row.Fields(row));
      if (before == null || !repeats(copy, before)) {
        counted++;
        sink.counted(copy);
        file(copy);
      }
      long window = settings.windowOf(copy.stamp().earliest());
      if (!copy.equals(before) && span.contains(window)) {
        copiesByWindow.add(write(copy, new Row().number(window)).toBytes());
      }
      before = copy;
    }
    return counted;
  }

  private static Event read(Row.Fields fields) {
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
        && copy.stamp().earliest() - before.stamp().earliest() <= 2 * settings.horizon();
  }

  /** A signal also goes to the windows whose authorizations can reach out to it. */
  private void file(Event event) throws IOException {
    boolean signal = event.kind() == Kind.SIGNAL;
    long margin = signal ? settings.maxUncertainty() / 2 + 1 + settings.within() : 0;
    Stamp stamp = event.stamp();
    for (long window = settings.windowOf(stamp.earliest() - margin);
        window <= stamp.latest() + margin;
        window += settings.window()) {
      if (span.contains(window)) {
        byWindow.add(
            new Row()
                .number(window)
                .text(event.key())
                .text(settings.matchDevice() && event.device() != null ? event.device() : "")
                .flag(signal)
                .number(stamp.earliest())
                .number(stamp.latest())
                .number(event.amount())
                .toBytes());
      }
    }
  }

  private void recount(Sink sink) throws IOException {
    Recount recount = null;
    Sorter.Source rows = byWindow.sorted();
    Sorter.Source copies = copiesByWindow.sorted();
    byte[] copy = copies.next();
    for (byte[] row = rows.next(); row != null; row = rows.next()) {
      Row.Fields fields = new Row.Fields(row);
      long window = fields.number();
      String key = fields.text();
      if (recount == null || !recount.isFor(key, window)) {
        finish(recount, sink);
        copy = giveCopiesUpTo(window, copy, copies, sink);
        recount = new Recount(settings, key, window);
      }
      String device = fields.text();
      boolean signal = fields.flag();
      Stamp stamp = new Stamp(fields.number(), fields.number());
      recount.add(device, signal, fields.number(), stamp);
    }
    finish(recount, sink);
    giveCopiesUpTo(Micros.NEVER, copy, copies, sink);
  }

  /** Returns the first row of a later window, or null. */
  private static byte[] giveCopiesUpTo(long window, byte[] first, Sorter.Source rest, Sink sink)
      throws IOException {
    for (byte[] row = first; row != null; row = rest.next()) {
      Row.Fields fields = new Row.Fields(row);
      if (fields.number() > window) {
        return row;
      }
      sink.copy(read(fields));
    }
    return null;
  }

  private static void finish(Recount recount, Sink sink) throws IOException {
    Optional<Result> result = recount == null ? Optional.empty() : recount.finish();
    if (result.isPresent()) {
      sink.result(result.get());
    }
  }
}
