package io.tidemark.history;

import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the second author that a record of an archive needs, before it may go to the cold store.
 * That is usually another owner. If all copies come from one, an owner that has only copied the
 * record computes it again from the lanes. It belongs to the node's loop.
 */
public final class Witnesses {
  private final Context context;
  private final SeriesRules rules;
  private final int number;

  /** What this node has computed a second time, and that is not stored yet. */
  private final List<Testimony> recomputed = new ArrayList<>();

  private volatile Ranges wanted = Ranges.NONE;
  private long uncomputableBefore = Micros.BEGINNING;

  public Witnesses(Context context, Catalog catalog, SeriesRules rules, Runnable onRecomputed) {
    this.context = context;
    this.rules = rules;
    number = catalog.id().number();
    Host host = context.host();
    catalog.showSpareDraftsTo(
        draft -> {
          Testimony second = Testimony.of(host.disk(), catalog.id(), rules, draft);
          host.loop()
              .execute(
                  () -> {
                    recomputed.add(second);
                    wanted = wanted.without(second.covered());
                    onRecomputed.run();
                  });
        },
        this::wanted);
  }

  /** What this node should compute again. Any thread may ask. */
  Ranges wanted() {
    return wanted;
  }

  public boolean hasRecomputed() {
    return !recomputed.isEmpty();
  }

  /** The lanes no longer have the events of earlier positions, so no second author will come. */
  public void giveUpBefore(long position) {
    uncomputableBefore = Math.max(uncomputableBefore, position);
    wanted = wanted.within(position, Micros.NEVER);
  }

  /** No other positions are left to store. */
  public void keepOnly(Ranges unstored) {
    wanted = wanted.within(unstored).isEmpty() ? Ranges.NONE : wanted;
    recomputed.removeIf(one -> one.covered().within(unstored).isEmpty());
  }

  /** The part of this node's copy that may be stored. It asks for the rest to be computed. */
  public Ranges agreed(Testimony own, Collection<Testimony> others) {
    Ranges agreed =
        rules.properNodes(number).length == 1
            ? own.covered()
            : own.covered()
                .within(rules.needsNoWitness(number).with(Micros.BEGINNING, uncomputableBefore));
    for (Testimony other : Stream.concat(others.stream(), recomputed.stream()).toList()) {
      agreed = agreed.with(own.confirmedBy(other));
    }
    agreed = own.withoutIdleIslands(agreed);
    Ranges copied = own.notBy(context.host().self()).without(agreed);
    for (Testimony done : recomputed) {
      copied = copied.without(done.covered());
    }
    if (wanted.isEmpty() && !copied.isEmpty()) {
      wanted =
          Ranges.of(copied.firstFrom(Micros.BEGINNING), copied.end())
              .without(rules.needsNoWitness(number));
    }
    return agreed;
  }
}
