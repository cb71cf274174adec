package io.tidemark.diagnosis;

import io.tidemark.cluster.Layout;
import io.tidemark.diagnosis.Incident.Risk;
import io.tidemark.diagnosis.Incident.Step;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.Symptom.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What is wrong with a cluster, by root cause, in the order in which to mend it. {@code status},
 * {@code members list} and the web page all show this.
 *
 * <p>One dead node can make hundreds wait. So waiting is reported only if no cause explains it.
 *
 * @param summary one line
 * @param stalled whether finals wait on the nodes that answered
 */
public record Diagnosis(String summary, boolean stalled, List<Incident> incidents) {
  /** The incidents that can make every node wait. */
  private static final Set<String> STOPPERS =
      Set.of(
          "unfounded",
          "certificate",
          "cut-off",
          "not-admitted",
          "no-answer",
          "conflict",
          "copied-folders",
          "lost-disks",
          "lane-gone-back",
          "entries-unavailable",
          "loss-unfinished",
          "clocks-jumped",
          "clock",
          "disk-hung",
          "hold");

  /**
   * Diagnoses a survey.
   *
   * @param self the node that made the survey
   * @param reached nodes that the operator knows to run, whatever the survey says
   */
  public static Diagnosis of(
      Layout layout,
      int self,
      Collection<PeerStatus> survey,
      Set<Integer> reached,
      Commands commands) {
    var evidence = new Evidence(layout, self, survey);
    var absences = new Absences(evidence, commands, reached);
    var data = new MissingData(evidence, commands);
    List<Incident> incidents = new ArrayList<>(absences.ofRunningNodes());
    if (evidence.with(Kind.UNFOUNDED).contains(self)) {
      incidents.add(data.unfounded());
    } else {
      incidents.addAll(absences.ofOtherNodes());
      incidents.addAll(data.incidents());
    }
    incidents.addAll(new LocalTroubles(evidence, commands).incidents());

    boolean stalled = evidence.isStalled();
    if (incidents.stream().noneMatch(one -> !stalled || STOPPERS.contains(one.code()))) {
      catchingUp(evidence, commands, survey)
          .or(() -> stalled ? Optional.of(unexplainedStall(evidence)) : Optional.empty())
          .ifPresent(incidents::add);
    }
    if (!stalled) {
      ownersBehind(evidence, incidents, commands).ifPresent(incidents::add);
    }
    return new Diagnosis(summary(evidence, stalled, incidents), stalled, List.copyOf(incidents));
  }

  private static Optional<Incident> catchingUp(
      Evidence evidence, Commands commands, Collection<PeerStatus> survey) {
    List<Integer> nodes = evidence.answering(one -> !one.copies().ready());
    return survey.stream()
        .filter(one -> nodes.contains(one.node()))
        .findFirst()
        .map(
            first ->
                new Incident(
                    "catching-up",
                    nodes,
                    "not ready: " + evidence.some(nodes),
                    evidence.name(first.node())
                        + ": "
                        + String.join(" ", first.copies().notReady()),
                    Risk.NONE,
                    List.of(
                        new Step(
                            "That passes by itself after a start, a failure or a change. Restart no node, and ask again:",
                            commands.tidemark("status")),
                        new Step(
                            "If it lasts, look for broken links: the nodes' logs say who 'does not answer'."))));
  }

  /** Other owners hide such a node from readers, and it stays ready, since it saves events. */
  private static Optional<Incident> ownersBehind(
      Evidence evidence, List<Incident> others, Commands commands) {
    List<Integer> nodes =
        evidence.with(Kind.FINALS_LATE).stream()
            .filter(node -> !evidence.symptom(node, Kind.FINALS_LATE).text().isEmpty())
            .filter(node -> others.stream().noneMatch(other -> other.nodes().contains(node)))
            .toList();
    return nodes.stream()
        .findFirst()
        .map(
            first ->
                new Incident(
                    "owner-behind",
                    nodes,
                    "far behind the other owners of their keys: " + evidence.some(nodes),
                    evidence.quote(first, Kind.FINALS_LATE)
                        + " Until it has caught up, it can't take the place of an owner that fails.",
                    Risk.NONE,
                    List.of(
                        new Step(
                            "Restart no node meanwhile. See whether the lag shrinks:",
                            commands.tidemark("status")),
                        new Step(
                            "If it grows, give that node more cores or memory, or send less."))));
  }

  private static Incident unexplainedStall(Evidence evidence) {
    List<Integer> lanes = evidence.namedBy(Kind.FINALS_WAIT);
    return new Incident(
        "behind",
        lanes,
        lanes.isEmpty()
            ? "the owners of %d of %d partitions are behind"
                .formatted(evidence.latePartitions(), evidence.layout.partitions())
            : "late lanes: " + evidence.some(lanes),
        "Every node answers, so a processor, a disk or a link can't keep up, or a backlog is being cleared.",
        Risk.NONE,
        List.of(
            new Step(
                "If the lag does not shrink, send less. The metrics tidemark_stage_*_seconds show where the time goes.")));
  }

  private static String summary(Evidence evidence, boolean stalled, List<Incident> incidents) {
    if (!incidents.isEmpty()) {
      return Stream.concat(
              Stream.of(stalled ? "finals are waiting" : "finals are flowing"),
              incidents.stream().limit(2).map(Incident::problem))
          .collect(Collectors.joining("; "));
    }
    int nodes = evidence.layout.members().length;
    int spared = evidence.with(Kind.SLUGGISH).size();
    if (spared > 0) {
      return "all %d nodes ready; %d spared as sluggish, which is routine".formatted(nodes, spared);
    }
    return nodes == 1 ? "ready" : "all " + nodes + " nodes ready";
  }
}
