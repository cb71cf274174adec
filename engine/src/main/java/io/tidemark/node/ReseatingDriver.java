package io.tidemark.node;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.fenced.LaneReseating;
import io.tidemark.survey.ClusterSurvey;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;

/** Surveys all members for a {@link LaneReseating}, as long as one is due. */
final class ReseatingDriver {
  private ReseatingDriver() {}

  static void start(Host host, ClusterSurvey survey, LaneReseating reseating) {
    host.loop()
        .every(
            host.layout().settings().paced(Timing.FAILOVER_MICROS),
            () -> {
              if (reseating.isDue()) {
                survey.all(
                    seen ->
                        reseating.take(
                            seen.stream().map(one -> answerOf(one, host.self())).toList()));
              }
            });
  }

  private static LaneReseating.Answer answerOf(PeerStatus peer, int lane) {
    ReplicaStatus report = peer.copies();
    return new LaneReseating.Answer(
        peer.node(),
        report.layoutVersion(),
        report.savedLayoutVersion(),
        report.lanes().stream().anyMatch(copy -> copy.lane() == lane && copy.leads()),
        report.copyOf(lane));
  }
}
