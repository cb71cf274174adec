package io.tidemark.liveview;

import io.tidemark.host.Timing;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Partials that were made for several shares at once, kept for those that ask later. What is gone
 * by then is only made again. Used on the node's loop.
 *
 * @param <K> what tells one stretch of one view from another
 */
final class MadeRounds<K> {
  private record Made(Partials partials, BitSet shares, long atMicros) {}

  private final Map<K, Made> made = new LinkedHashMap<>();
  private final LongSupplier mostBytes;
  private final long lifeMicros;
  private final boolean isTakenOnce;
  private long bytes;

  private MadeRounds(LongSupplier mostBytes, long lifeMicros, boolean isTakenOnce) {
    this.mostBytes = mostBytes;
    this.lifeMicros = lifeMicros;
    this.isTakenOnce = isTakenOnce;
  }

  /** All shares ask for a new round within a moment. */
  static <K> MadeRounds<K> ofThePresent(ViewMemory memory) {
    return new MadeRounds<>(() -> 2 * memory.jobBytes(), Timing.SILENCE_MICROS, false);
  }

  /** Shares that catch up are some jobs apart, so a stretch waits for each of them. */
  static <K> MadeRounds<K> ofThePast(ViewMemory memory) {
    return new MadeRounds<>(memory::trailBytes, PartialSource.TRAIL_MICROS, true);
  }

  /** It takes over the set of shares. */
  void add(K stretch, Partials partials, BitSet shares, long nowMicros) {
    remove(stretch);
    made.put(stretch, new Made(partials, shares, nowMicros));
    bytes += partials.sizeBytes();
    tidy(nowMicros);
  }

  @Nullable Partials take(K stretch, int share) {
    Made found = made.get(stretch);
    if (found == null || !found.shares().get(share)) {
      return null;
    }
    found.shares().set(share, !isTakenOnce);
    if (found.shares().isEmpty()) {
      remove(stretch);
    }
    return found.partials();
  }

  private void remove(K stretch) {
    Made gone = made.remove(stretch);
    bytes -= gone == null ? 0 : gone.partials().sizeBytes();
  }

  void tidy(long nowMicros) {
    for (Iterator<Made> oldest = made.values().iterator(); oldest.hasNext(); ) {
      Made one = oldest.next();
      if (one.atMicros() >= nowMicros - lifeMicros && bytes <= mostBytes.getAsLong()) {
        break;
      }
      bytes -= one.partials().sizeBytes();
      oldest.remove();
    }
  }

  Stream<K> stretches() {
    return made.keySet().stream();
  }

  long bytes() {
    return bytes;
  }
}
