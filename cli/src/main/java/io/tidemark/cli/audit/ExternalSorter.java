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
import org.jspecify.annotations.Nullable;

/** Sorts any number of byte strings in a fixed amount of memory, by merging sorted spill files. */
final class ExternalSorter {
  interface Source {
    /** The next string, or null after the last. */
    byte @Nullable [] next() throws IOException;
  }

  private record Head(byte[] bytes, Source rest) {}

  private static final int MAX_FILES_PER_MERGE = 64;
  private static final int OVERHEAD_BYTES = 32;

  private final Path scratch;
  private final long budgetBytes;
  private final Deque<SpillFile> spills = new ArrayDeque<>();
  private final List<byte[]> held = new ArrayList<>();
  private long heldBytes;

  ExternalSorter(Path scratch, long budgetBytes) {
    this.scratch = scratch;
    this.budgetBytes = budgetBytes;
  }

  void add(byte[] bytes) throws IOException {
    held.add(bytes);
    heldBytes += bytes.length + OVERHEAD_BYTES;
    if (heldBytes >= budgetBytes) {
      spills.add(record(sortHeld()));
      held.clear();
      heldBytes = 0;
    }
  }

  /** Everything that was added, in unsigned lexical order. */
  Source sorted() throws IOException {
    while (spills.size() > MAX_FILES_PER_MERGE) {
      spills.add(record(merge(take(MAX_FILES_PER_MERGE))));
    }
    List<Source> sources = take(spills.size());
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

  SpillFile record(Source source) throws IOException {
    SpillFile spill = new SpillFile(scratch);
    for (byte[] bytes = source.next(); bytes != null; bytes = source.next()) {
      spill.write(bytes, 0, bytes.length);
    }
    spill.endWriting();
    return spill;
  }

  private Source sortHeld() {
    held.sort(Arrays::compareUnsigned);
    Iterator<byte[]> each = held.iterator();
    return () -> each.hasNext() ? each.next() : null;
  }

  private List<Source> take(int count) {
    List<Source> sources = new ArrayList<>();
    while (sources.size() < count) {
      sources.add(spills.remove()::read);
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
