package io.tidemark.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;

/** Sorts any number of byte strings in a fixed amount of memory, by merging sorted tapes. */
final class Sorter {
  interface Source {
    /** The next string, or null after the last. */
    byte[] next() throws IOException;
  }

  private record Head(byte[] bytes, Source rest) {}

  private static final int MOST_TAPES_AT_ONCE = 64;
  private static final int OVERHEAD_BYTES = 32;

  private final Path scratch;
  private final long budgetBytes;
  private final Deque<Tape> tapes = new ArrayDeque<>();
  private final List<byte[]> held = new ArrayList<>();
  private long heldBytes;

  Sorter(Path scratch, long budgetBytes) {
    this.scratch = scratch;
    this.budgetBytes = budgetBytes;
  }

  void add(byte[] bytes) throws IOException {
    held.add(bytes);
    heldBytes += bytes.length + OVERHEAD_BYTES;
    if (heldBytes >= budgetBytes) {
      tapes.add(record(sortHeld()));
      held.clear();
      heldBytes = 0;
    }
  }

  /** Everything that was added, in unsigned lexical order. */
  Source sorted() throws IOException {
    while (tapes.size() > MOST_TAPES_AT_ONCE) {
      tapes.add(record(merge(take(MOST_TAPES_AT_ONCE))));
    }
    List<Source> sources = take(tapes.size());
    sources.add(sortHeld());
    return merge(sources);
  }

  static Source merge(List<Source> sources) throws IOException {
    PriorityQueue<Head> heads =
        new PriorityQueue<>((a, b) -> Arrays.compareUnsigned(a.bytes(), b.bytes()));
    for (Source source : sources) {
      offerNext(heads, source);
    }
    return () -> {
      Head head = heads.poll();
      if (head == null) {
        return null;
      }
      offerNext(heads, head.rest());
      return head.bytes();
    };
  }

  Tape record(Source source) throws IOException {
    Tape tape = new Tape(scratch);
    for (byte[] bytes = source.next(); bytes != null; bytes = source.next()) {
      tape.write(bytes, 0, bytes.length);
    }
    tape.endWriting();
    return tape;
  }

  private Source sortHeld() {
    held.sort(Arrays::compareUnsigned);
    Iterator<byte[]> each = held.iterator();
    return () -> each.hasNext() ? each.next() : null;
  }

  private List<Source> take(int count) {
    List<Source> sources = new ArrayList<>();
    while (sources.size() < count) {
      sources.add(tapes.remove()::read);
    }
    return sources;
  }

  private static void offerNext(PriorityQueue<Head> heads, Source source) throws IOException {
    byte[] bytes = source.next();
    if (bytes != null) {
      heads.add(new Head(bytes, source));
    }
  }
}
