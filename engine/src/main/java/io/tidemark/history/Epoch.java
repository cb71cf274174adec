package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What accepted losses have done to one series. Each has cut it, and the positions from there on
 * were then used again. So two epochs mean the same by a position only before the cuts that they do
 * not share.
 *
 * @param cuts oldest first
 */
public record Epoch(List<Cut> cuts) {
  public static final Epoch FIRST = new Epoch(List.of());

  /** A loss that was accepted at that time gave up all from that position on. */
  public record Cut(long atMicros, long position) {}

  public static Epoch read(WireReader in) {
    return new Epoch(in.list(one -> new Cut(one.int64(), Micros.read(one))));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(cuts, (to, cut) -> to.int64(cut.atMicros).int64(cut.position));
  }

  /** The first position that may have another record in the other epoch, or {@code NEVER}. */
  public long partsFrom(Epoch other) {
    int shared = sharedCuts(other);
    return Stream.concat(cuts.stream().skip(shared), other.cuts.stream().skip(shared))
        .mapToLong(Cut::position)
        .min()
        .orElse(Micros.NEVER);
  }

  /** When the first loss that the other epoch lacks was accepted, or {@code NEVER}. */
  public long partsAtMicros(Epoch other) {
    int shared = sharedCuts(other);
    return shared < cuts.size() ? cuts.get(shared).atMicros : Micros.NEVER;
  }

  /**
   * Whether this is the other epoch, or has taken its place. Each has cuts of its own if the
   * cluster was restored from backups that were older than a loss. The later cut then decides.
   */
  public boolean follows(Epoch other) {
    int shared = sharedCuts(other);
    return shared == other.cuts.size()
        || (shared < cuts.size() && sinceMicros() > other.sinceMicros());
  }

  /** When the last loss was accepted, or {@code BEGINNING}. */
  public long sinceMicros() {
    return cuts.isEmpty() ? Micros.BEGINNING : cuts.get(cuts.size() - 1).atMicros;
  }

  /** The store has nothing from before the last loss beyond this, or {@code BEGINNING}. */
  public long lastCut() {
    return cuts.isEmpty() ? Micros.BEGINNING : cuts.get(cuts.size() - 1).position;
  }

  private int sharedCuts(Epoch other) {
    int shared = 0;
    while (shared < Math.min(cuts.size(), other.cuts.size())
        && cuts.get(shared).equals(other.cuts.get(shared))) {
      shared++;
    }
    return shared;
  }
}
