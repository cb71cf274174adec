package io.tidemark.owner.state;

import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Seal;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.function.Consumer;

/**
 * Reads a shard's archive again and again, so that damage is found though nobody asks for it. The
 * first pass is fast.
 */
public final class ArchiveScrubber {
  private static final long STEP_BYTES = 1 << 20;
  private static final int STEP_SEALS = 256;
  private static final long FAST_PAUSE_MICROS = 50 * Micros.MILLI;
  private static final long SLOW_PAUSE_MICROS = Micros.SECOND;
  private static final long BETWEEN_PASSES_MICROS = 600 * Micros.SECOND;

  private final PartitionState state;
  private final ShardJobs jobs;
  private final Loop loop;
  private final Consumer<DamagedException> onDamage;
  private Cancellable timer = Cancellable.NOTHING;
  private long pauseMicros = FAST_PAUSE_MICROS;

  public ArchiveScrubber(
      PartitionState state, ShardJobs jobs, Loop loop, Consumer<DamagedException> onDamage) {
    this.state = state;
    this.jobs = jobs;
    this.loop = loop;
    this.onDamage = onDamage;
  }

  public void beginPass() {
    step(Micros.BEGINNING, state.storedBeforeMicros);
  }

  public void stop() {
    timer.cancel();
  }

  private void step(long nextMicros, long endMicros) {
    long from = state.gaps.skip(Math.max(nextMicros, state.oldestMicros));
    if (from >= endMicros) {
      pauseMicros = SLOW_PAUSE_MICROS;
      timer = loop.schedule(BETWEEN_PASSES_MICROS, this::beginPass);
      return;
    }
    long until = Math.min(endMicros, state.gaps.firstFrom(from));
    jobs.tryToRead(
        ShardJobs.Line.SEARCH,
        archive -> verifySome(archive, from, until),
        reached -> timer = loop.schedule(pauseMicros, () -> step(reached, endMicros)),
        damage -> {
          onDamage.accept(damage);
          timer = loop.schedule(pauseMicros, () -> step(damage.untilMicros(), endMicros));
        },
        error -> timer = loop.schedule(SLOW_PAUSE_MICROS, () -> step(from, endMicros)));
  }

  private static long verifySome(Archive archive, long fromMicros, long endMicros)
      throws DamagedException {
    long next = fromMicros;
    for (long bytes = 0, seals = 0;
        next < endMicros && bytes < STEP_BYTES && seals < STEP_SEALS;
        seals++) {
      Seal seal = archive.covering(next);
      bytes += archive.verify(seal);
      next = seal.untilMicros();
    }
    return next;
  }
}
