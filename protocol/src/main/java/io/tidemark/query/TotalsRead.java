package io.tidemark.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Names;
import io.tidemark.result.KeyTotals;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Totals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One read of some keys' recent totals. A {@link TotalsReader} fills it in. The work for each key,
 * before and after that, is done on whichever thread makes it or takes its results.
 */
public final class TotalsRead {
  /** One partition's answer, which several reads may share. It is decoded when first needed. */
  static final class Reply {
    final Answer.Blocks answer;
    private @Nullable Map<String, Totals[]> byKey;

    Reply(Answer.Blocks answer) {
      this.answer = answer;
    }

    long newestWindow() {
      return answer.blocks().get(answer.blocks().size() - 1).window();
    }

    /** By window. It is null, or has nulls, where the key was idle. */
    synchronized Totals @Nullable [] of(String key) {
      if (byKey == null) {
        List<ResultBlock> blocks = answer.blocks();
        byKey = new HashMap<>();
        for (int i = 0; i < blocks.size(); i++) {
          for (ResultCursor result = blocks.get(i).cursor(); result.next(); ) {
            byKey.computeIfAbsent(result.key(), first -> new Totals[blocks.size()])[i] =
                result.totals();
          }
        }
      }
      return byKey.get(key);
    }
  }

  /** The read's keys in one partition. */
  static final class Part {
    final TotalsRead read;
    final int partition;
    final List<String> keys = new ArrayList<>(1);
    @Nullable Reply reply;

    Part(TotalsRead read, int partition) {
      this.read = read;
      this.partition = partition;
    }

    Reply reply() {
      return requireNonNull(reply);
    }
  }

  /** About what a result takes on the heap, as bytes and decoded. */
  private static final long RESULT_BYTES = 160;

  final int last;
  boolean allowsStale;
  final Collection<Part> parts;
  long startedAtMicros;
  int unansweredParts;
  @Nullable Answer failure;

  /** Null unless the read is under way. */
  @Nullable Runnable done;

  private final List<String> keys;
  private final Part[] partOfKey;

  /**
   * A key that is named twice is read once.
   *
   * @throws IllegalArgumentException if a key is malformed, or the read is past a limit
   */
  public TotalsRead(Layout layout, Collection<String> named, int last) {
    refuseIf(Query.RecentTotals.keysFault(named.size()));
    refuseIf(Query.RecentTotals.lastFault(last, named.size(), layout.settings()));
    named.forEach(key -> refuseIf(Names.keyFault("key", key)));
    keys = List.copyOf(named.size() == 1 ? named : new LinkedHashSet<>(named));
    partOfKey = new Part[keys.size()];
    Map<Integer, Part> byPartition = new HashMap<>(2);
    for (int i = 0; i < partOfKey.length; i++) {
      String key = keys.get(i);
      Part part =
          byPartition.computeIfAbsent(
              layout.partitionOf(key), partition -> new Part(this, partition));
      partOfKey[i] = part;
      part.keys.add(key);
    }
    this.last = last;
    this.parts = List.copyOf(byPartition.values());
  }

  /** Takes totals even from an owner that is cut off. Their {@code completeBeforeMicros} is old. */
  public TotalsRead allowStale() {
    allowsStale = true;
    return this;
  }

  private static void refuseIf(@Nullable String fault) {
    if (fault != null) {
      throw new IllegalArgumentException(fault);
    }
  }

  public int partitions() {
    return parts.size();
  }

  /** How many results it has. */
  public int size() {
    return keys.size() * last;
  }

  /** About the most that its answers and {@link #results} take on the heap. */
  public long memoryBytes() {
    long keyBytes = 0;
    for (String key : keys) {
      keyBytes += key.length();
    }
    return RESULT_BYTES * size() + keyBytes * last;
  }

  /** The answer that has ended it without results, if any. */
  public @Nullable Answer failure() {
    return failure;
  }

  /** By key, in the order in which they were named, and then by window, the oldest first. */
  public List<KeyTotals> results() {
    List<KeyTotals> results = new ArrayList<>(size());
    for (int place = 0; place < partOfKey.length; place++) {
      String key = keys.get(place);
      Part part = partOfKey[place];
      Answer.Blocks answer = part.reply().answer;
      Totals[] found = part.reply().of(key);
      for (int i = 0; i < last; i++) {
        ResultBlock block = answer.blocks().get(i);
        Totals totals = found == null || found[i] == null ? Totals.ZERO : found[i];
        results.add(
            new KeyTotals(
                key,
                block.window(),
                block.totalsStatus(),
                totals,
                block.completeBeforeMicros(),
                answer.owner()));
      }
    }
    return results;
  }
}
