package io.tidemark.lane;

import io.tidemark.cluster.Cluster;
import io.tidemark.time.Micros;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Entries of a lane that an owner's replay waits for, and that no node which answers has.
 *
 * @param entries from the first of them to the last. Some in between may be there
 * @param awayNodes the nodes that are away and most likely have them
 */
public record UnavailableEntries(int lane, MissingEntries entries, List<Integer> awayNodes) {
  /** The part of {@link #describe} by which a command knows it. */
  public static final String NOWHERE = "which no running node has";

  /** What is missing and who should have it, in words. */
  public String describe(Cluster cluster) {
    String remedy =
        awayNodes.isEmpty()
            ? ""
            : " Start one of %s, which should have them."
                .formatted(awayNodes.stream().map(cluster::name).toList());
    return "Some finals wait for entries %d to %d of %s's lane, with events from %s to %s, %s.%s"
        .formatted(
            entries.after() + 1,
            entries.upTo(),
            cluster.name(lane),
            text(entries.fromMicros()),
            text(entries.untilMicros()),
            NOWHERE,
            remedy);
  }

  private static String text(long micros) {
    return micros == Micros.BEGINNING
        ? "the lane's start"
        : Instant.EPOCH.plus(micros, ChronoUnit.MICROS).truncatedTo(ChronoUnit.MILLIS).toString();
  }
}
