package io.tidemark.sort;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts any number of byte strings in a fixed amount of memory, by merging sorted spill files. */
public final class ExternalSorter {
  public interface Source {
    /** The next string, or null after the last. */
    byte @Nullable [] next() throws IOException;
  }

  private static final int MAX_FILES_PER_MERGE = 64;

  private final Path scratch;
  private final long budgetBytes;
  private final List<SpillFile> spills = new ArrayList<>();
  private SortBuffer held;
  private long added;

  public ExternalSorter(Path scratch, long budgetBytes) {
    this.scratch = scratch;
    this.budgetBytes = budgetBytes;
    held = new SortBuffer(budgetBytes);
  }

  public void add(byte[] bytes) throws IOException {
    add(bytes, bytes.length);
  }

  /** Copies the row, which may then be cleared and used again. */
  public void add(SortKey row) throws IOException {
    add(row.tail().array(), row.tail().size());
  }

  private void add(byte[] bytes, int length) throws IOException {
    if (!held.hasRoomFor(length)) {
      SpillFile spill = new SpillFile(scratch);
      held.moveSortedTo(spill);
      spill.endWriting();
      spills.add(spill);
    }
    held.add(bytes, length);
    added++;
  }

  /** How many strings were ever added. */
  public long added() {
    return added;
  }

  /** Takes out everything that was added, in unsigned lexical order. */
  public Source sorted() throws IOException {
    return sorted(List.of(this));
  }

  /** The same for several sorters together, with no more files open than for one. */
  public static Source sorted(List<ExternalSorter> sorters) throws IOException {
    Deque<SpillFile> files = new ArrayDeque<>();
    List<Source> sources = new ArrayList<>();
    for (ExternalSorter sorter : sorters) {
      files.addAll(sorter.spills);
      sorter.spills.clear();
      sources.add(sorter.held.sorted());
      sorter.held = new SortBuffer(sorter.budgetBytes);
    }
    while (files.size() > MAX_FILES_PER_MERGE) {
      int count = Math.min(MAX_FILES_PER_MERGE, files.size() - MAX_FILES_PER_MERGE + 1);
      files.add(sorters.get(0).record(merge(take(files, count))));
    }
    sources.addAll(take(files, files.size()));
    return merge(sources);
  }

  public static Source merge(List<Source> sources) throws IOException {
    return sources.isEmpty() ? () -> null : new LoserTree(sources);
  }

  public SpillFile record(Source source) throws IOException {
    SpillFile spill = new SpillFile(scratch);
    for (byte[] bytes = source.next(); bytes != null; bytes = source.next()) {
      spill.writeAlone(bytes, 0, bytes.length);
    }
    spill.endWriting();
    return spill;
  }

  private static List<Source> take(Deque<SpillFile> files, int count) {
    List<Source> sources = new ArrayList<>();
    while (sources.size() < count) {
      sources.add(files.remove()::read);
    }
    return sources;
  }
}
