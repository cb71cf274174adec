package io.tidemark.owner.ledger;

import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Seal;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.function.Consumer;

/**
 * Reads a shard's archive again and again, so that damage is found though nobody asks for it. The
 * first pass is brisk.
 */
public final class Scrubber {
  private static final long STEP_BYTES = 1 << 20;
  private static final int STEP_SEALS = 256;
  private static final long BRISK_PAUSE = 50 * Micros.MILLI;
  private static final long SLOW_PAUSE = Micros.SECOND;
  private static final long BETWEEN_PASSES = 600 * Micros.SECOND;

  private final Ledger ledger;
  private final Jobs jobs;
  private final Loop loop;
  private final Consumer<DamagedException> onDamage;
  private Cancellable timer = Cancellable.NOTHING;
  private long pause = BRISK_PAUSE;

  public Scrubber(Ledger ledger, Jobs jobs, Loop loop, Consumer<DamagedException> onDamage) {
    this.ledger = ledger;
    this.jobs = jobs;
    this.loop = loop;
    this.onDamage = onDamage;
  }

  public void beginPass() {
    step(Micros.BEGINNING, ledger.storedBefore);
  }

  public void stop() {
    timer.cancel();
  }

  private void step(long next, long end) {
    long from = ledger.gaps.skip(Math.max(next, ledger.oldest));
    if (from >= end) {
      pause = SLOW_PAUSE;
      timer = loop.schedule(BETWEEN_PASSES, this::beginPass);
      return;
    }
    long until = Math.min(end, ledger.gaps.firstFrom(from));
    jobs.tryToRead(
        Jobs.Line.SEARCH,
        archive -> verifySome(archive, from, until),
        reached -> timer = loop.schedule(pause, () -> step(reached, end)),
        damage -> {
          onDamage.accept(damage);
          timer = loop.schedule(pause, () -> step(damage.until(), end));
        },
        error -> timer = loop.schedule(SLOW_PAUSE, () -> step(from, end)));
  }

  private static long verifySome(Archive archive, long from, long end) throws DamagedException {
    long next = from;
    for (long bytes = 0, seals = 0;
        next < end && bytes < STEP_BYTES && seals < STEP_SEALS;
        seals++) {
      Seal seal = archive.covering(next);
      bytes += archive.verify(seal);
      next = seal.until();
    }
    return next;
  }
}
