package io.tidemark.sort;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted sources by a tournament, with one comparison for each of its rounds. */
final class LoserTree implements ExternalSorter.Source {
  private final ExternalSorter.Source[] sources;

  /** Each source's next string, or null after its last. */
  private final byte[][] heads;

  private final long[] prefixes;

  /** Match m is between the winners of 2m and 2m + 1. Source s starts at {@code length + s}. */
  private final int[] losers;

  private int winner;

  LoserTree(List<ExternalSorter.Source> sources) throws IOException {
    this.sources = sources.toArray(ExternalSorter.Source[]::new);
    heads = new byte[sources.size()][];
    prefixes = new long[sources.size()];
    losers = new int[sources.size()];
    for (int source = 0; source < sources.size(); source++) {
      advance(source);
    }
    winner = play(1);
  }

  @Override
  public byte @Nullable [] next() throws IOException {
    byte[] least = heads[winner];
    if (least != null) {
      advance(winner);
      for (int match = (winner + sources.length) / 2; match > 0; match /= 2) {
        int other = losers[match];
        if (beats(other, winner)) {
          losers[match] = winner;
          winner = other;
        }
      }
    }
    return least;
  }

  private int play(int match) {
    if (match >= sources.length) {
      return match - sources.length;
    }
    int left = play(2 * match);
    int right = play(2 * match + 1);
    boolean leftWins = beats(left, right);
    losers[match] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  private void advance(int source) throws IOException {
    byte[] head = sources[source].next();
    heads[source] = head;
    prefixes[source] = head == null ? Long.MAX_VALUE : SortBuffer.prefix(head, 0, head.length);
  }

  private boolean beats(int a, int b) {
    if (prefixes[a] != prefixes[b]) {
      return prefixes[a] < prefixes[b];
    }
    return heads[a] != null && (heads[b] == null || Arrays.compareUnsigned(heads[a], heads[b]) < 0);
  }
}
