package io.tidemark.membership;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Up to which stamp this node may confirm events. Use it on the node's loop.
 *
 * <p>A member <i>promises</i> a time if it had frozen for no loss by then. A time is <i>proven</i>
 * once one of the {@link LeaseQuorums} has promised it, or has committed entries that were written
 * after it. Whoever accepts a loss under this identity needs a node of that quorum, so the record's
 * fence is later than any proven time. The lease ends no further after that time than the
 * incomplete windows do after the fence. So a node that was given up confirms no event of a final
 * window, whatever its own clock says, and however long it is paused.
 *
 * <p>Proofs hold for all nodes of an epoch, so gossip passes on the latest. While frontiers move,
 * they are proof enough, and the members' promises are not sent.
 */
public final class Lease {
  /** Promises are rounded down to this, so that most take one byte of a message. */
  private static final long UNIT_MICROS = Timing.HEARTBEAT_MICROS;

  /** Promises are sent once the lanes' proof is this old. They then have time to go round. */
  private static final long STALE_MICROS = Timing.SILENCE_MICROS;

  private static final long NO_PROMISE = 0;
  private static final int MAX_NAMED = 6;

  private final Host host;
  private final LongSupplier passedMicros;
  private final BooleanSupplier isFrozen;
  private final LeaseAdmission admission;

  /** By node, in units. */
  private long[] promises = {};

  private long lanesProvenMicros = Micros.BEGINNING;
  private long provenMicros = Micros.BEGINNING;

  /**
   * @param passedMicros a time that has surely passed, or {@code BEGINNING}
   * @param isFrozen whether the node takes part in the record of a loss, or has been given up
   */
  public Lease(
      Host host, LongSupplier passedMicros, BooleanSupplier isFrozen, LeaseAdmission admission) {
    this.host = host;
    this.passedMicros = passedMicros;
    this.isFrozen = isFrozen;
    this.admission = admission;
  }

  /**
   * It depends only on settings that all nodes share for good. A clock's whole width is spent
   * between the time that it promises and the stamp that it gives.
   */
  public static long lengthMicros(Settings settings) {
    return Math.max(
        settings.horizonMicros(),
        2 * Math.max(Timing.FAILOVER_MICROS, settings.maxUncertaintyMicros()));
  }

  /** How much longer a lease is than the two horizons that are incomplete after any lost event. */
  public static long beyondHorizonsMicros(Settings settings) {
    return Math.max(0, lengthMicros(settings) - 2 * settings.horizonMicros());
  }

  /** Whether an event may be confirmed whose {@code earliest} is no later than that. */
  public boolean covers(long timeMicros) {
    return provenMicros != Micros.BEGINNING
        && timeMicros <= provenMicros + lengthMicros(host.layout().settings());
  }

  /** Whether the proof is so old that peers should be asked for a newer one at once. */
  public boolean isEnding() {
    long halfMicros = lengthMicros(host.layout().settings()) / 2;
    return !covers(passedMicros.getAsLong() + halfMicros);
  }

  /** Takes a time after which every lane has written an entry that is committed. */
  public void noteAllLanes(long timeMicros) {
    lanesProvenMicros = Math.max(lanesProvenMicros, timeMicros);
    provenMicros = Math.max(provenMicros, timeMicros);
  }

  /** Renews this node's own promise, and works out what all promises prove. */
  public void review() {
    admission.review(provenMicros, passedMicros.getAsLong());
    promise();
    if (needsPromises()) {
      provenMicros = Math.max(provenMicros, promisedByQuorumMicros());
    }
  }

  /** Why an event with that stamp can't be confirmed, in words for a producer or an operator. */
  public String describeLack(long timeMicros) {
    Layout layout = host.layout();
    long neededMicros = timeMicros - lengthMicros(layout.settings());
    List<Integer> silent =
        IntStream.of(layout.members())
            .filter(node -> promiseOf(node) * UNIT_MICROS < neededMicros)
            .boxed()
            .toList();
    String names =
        silent.stream()
            .limit(MAX_NAMED)
            .map(layout.cluster()::name)
            .collect(Collectors.joining(", "));
    return "This node has no lease, so the other members may have gone on without it. It takes events again once finals flow, or most members answer with their own data folders."
        + (silent.isEmpty() ? "" : " It lacks the word of " + names)
        + (silent.size() > MAX_NAMED ? " and " + (silent.size() - MAX_NAMED) + " more" : "")
        + (silent.isEmpty() ? "" : ".");
  }

  public void writeTo(WireWriter out) {
    promise();
    int count = needsPromises() ? promises.length : 0;
    out.int64(provenMicros).varint(count);
    for (int node = 0; node < count; node++) {
      out.zigzag(promises[node] - (node == 0 ? 0 : promises[node - 1]));
    }
  }

  /** Takes what a peer of this cluster and epoch has written. */
  public void merge(WireReader in) {
    provenMicros = Math.max(provenMicros, ChangeLog.timeMicros(in));
    int count = in.count();
    long units = 0;
    for (int node = 0; node < count; node++) {
      units += in.zigzag();
      if (node < host.layout().cluster().size() && units < Micros.NEVER / UNIT_MICROS) {
        note(node, units);
      }
    }
    if (count > 0 && isEnding()) {
      review();
    }
  }

  private boolean needsPromises() {
    return lanesProvenMicros < passedMicros.getAsLong() - STALE_MICROS
        || lanesProvenMicros == Micros.BEGINNING;
  }

  private void promise() {
    if (admission.isAdmitted() && !isFrozen.getAsBoolean()) {
      note(host.self(), Math.floorDiv(passedMicros.getAsLong(), UNIT_MICROS));
    }
  }

  private void note(int node, long units) {
    if (node >= promises.length) {
      promises = Arrays.copyOf(promises, node + 1);
    }
    promises[node] = Math.max(promises[node], units);
  }

  private long promiseOf(int node) {
    return node < promises.length ? promises[node] : NO_PROMISE;
  }

  /** An earlier time has more promises, so the latest that has a quorum is found by halving. */
  private long promisedByQuorumMicros() {
    long[] times = Arrays.stream(promises).filter(one -> one > NO_PROMISE).sorted().toArray();
    int proven = -1;
    for (int unproven = times.length; unproven - proven > 1; ) {
      int middle = (proven + unproven) / 2;
      if (LeaseQuorums.givesLease(host.layout(), node -> promiseOf(node) >= times[middle])) {
        proven = middle;
      } else {
        unproven = middle;
      }
    }
    return proven < 0 ? Micros.BEGINNING : times[proven] * UNIT_MICROS;
  }
}
