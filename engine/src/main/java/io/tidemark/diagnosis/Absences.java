package io.tidemark.diagnosis;

import io.tidemark.cluster.MemberState;
import io.tidemark.diagnosis.Incident.Risk;
import io.tidemark.diagnosis.Incident.Step;
import io.tidemark.host.LinkHealth.DialFailure;
import io.tidemark.survey.Symptom.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Why nodes do not answer. Silence looks the same from both sides, so this goes by how attempts to
 * connect have ended. It offers to give up only nodes of which nothing shows that they run, and
 * never while the asking node may itself be at fault.
 */
final class Absences {
  private final Evidence evidence;
  private final Commands commands;
  private final Set<Integer> expired = new TreeSet<>();
  private final Set<Integer> refused = new TreeSet<>();
  private final List<Integer> cutOff;
  private final List<Integer> notAdmitted;

  /** The silent nodes for which no reason has been found yet. */
  private final List<Integer> unexplained;

  Absences(Evidence evidence, Commands commands, Set<Integer> reached) {
    this.evidence = evidence;
    this.commands = commands;
    unexplained = new ArrayList<>(evidence.silent());
    expired.addAll(evidence.with(Kind.CERTIFICATE_EXPIRED));
    expired.addAll(explain(evidence.failedDials(DialFailure.ITS_CERTIFICATE_EXPIRED)));
    boolean inMinority = evidence.hearsMinority();
    for (int node : evidence.with(Kind.DIAL_FAILED)) {
      for (int peer : evidence.failedDials(node, DialFailure.ITS_CERTIFICATE_REFUSED)) {
        blame(node, peer, peer, inMinority);
      }
      for (int peer : evidence.failedDials(node, DialFailure.OWN_CERTIFICATE_REFUSED)) {
        blame(node, peer, node, inMinority);
      }
    }
    if (expired.contains(evidence.self) || refused.contains(evidence.self)) {
      unexplained.clear();
    }
    notAdmitted = explain(evidence.failedDials(DialFailure.NOT_ADMITTED));
    cutOff = explain(reached);
  }

  /** Two sides with different authorities refuse each other. The smaller has the wrong files. */
  private void blame(int node, int peer, int owner, boolean inMinority) {
    unexplained.remove(Integer.valueOf(peer));
    if (!expired.contains(owner)) {
      refused.add(evidence.answered(peer) ? owner : inMinority ? node : peer);
    }
  }

  private List<Integer> explain(Collection<Integer> nodes) {
    List<Integer> explained = unexplained.stream().filter(nodes::contains).toList();
    unexplained.removeAll(nodes);
    return explained;
  }

  List<Incident> ofRunningNodes() {
    List<Incident> incidents = new ArrayList<>();
    if (!expired.isEmpty()) {
      incidents.add(
          certificate(
              expired,
              "expired certificate: ",
              "Peers and clients refuse new connections with it. Those that are open go on."));
    }
    if (!refused.isEmpty()) {
      incidents.add(
          certificate(
              refused,
              "certificate refused: ",
              "Its certificate or its ca.pem is from another authority than its peers', or a machine's date is wrong."));
    }
    if (!cutOff.isEmpty()) {
      incidents.add(
          new Incident(
              "cut-off",
              cutOff,
              "cut off from the other nodes: " + evidence.some(cutOff),
              "Clients get an answer there, and peers don't.",
              Risk.NONE,
              List.of(new Step("Repair the network, or the firewall before the peer port."))));
    }
    if (!notAdmitted.isEmpty()) {
      incidents.add(
          new Incident(
              "not-admitted",
              notAdmitted,
              "connected, but no answer from " + evidence.some(notAdmitted),
              "A process runs there. It is paused or hangs, or one side turns the other away for its cluster file, its data folder or the name in its certificate.",
              Risk.NONE,
              List.of(
                  new Step("Look for 'Turned away' in the logs of both sides, and mend that."),
                  new Step("If there is no such line, restart what does not answer."))));
    }
    return incidents;
  }

  private Incident certificate(Set<Integer> culprits, String problem, String cause) {
    List<Integer> nodes = List.copyOf(culprits);
    return new Incident(
        "certificate",
        nodes,
        problem + evidence.some(nodes),
        cause,
        Risk.NONE,
        List.of(LocalTroubles.renewal(evidence.name(nodes.get(0)))));
  }

  List<Incident> ofOtherNodes() {
    List<Incident> incidents = new ArrayList<>();
    if (!unexplained.isEmpty()) {
      boolean stopped = evidence.failedDials(DialFailure.NOT_LISTENING).containsAll(unexplained);
      incidents.add(evidence.hearsMinority() && !stopped ? maybeCutOff() : noAnswer(stopped));
    }
    List<Integer> awaited =
        IntStream.of(evidence.layout.nodes(MemberState.JOINING))
            .filter(node -> !evidence.answered(node))
            .boxed()
            .toList();
    if (!awaited.isEmpty()) {
      incidents.add(
          new Incident(
              "not-started",
              awaited,
              "joining, with no answer yet: " + evidence.some(awaited),
              "A node was added, and has not been started. Finals don't wait for it.",
              Risk.NONE,
              List.of(new Step("Start it with an empty data folder, or remove it."))));
    }
    return incidents;
  }

  private Incident maybeCutOff() {
    List<Integer> side = evidence.answering(any -> true);
    List<Integer> stopped = evidence.failedDials(DialFailure.NOT_LISTENING);
    int other = unexplained.stream().filter(n -> !stopped.contains(n)).findFirst().orElseThrow();
    return new Incident(
        "cut-off",
        side,
        "cut off from most nodes: " + evidence.some(side),
        "There is no answer from %s. They may be well, and giving finals."
            .formatted(evidence.some(unexplained)),
        Risk.UNKNOWN,
        List.of(
            new Step("Ask the other side, from a machine there:", commands.statusAt(other)),
            new Step("If it answers, repair the network. If those nodes are down, start them."),
            new Step(
                "If you have seen that their machines are destroyed, start new ones under their names, with empty folders, and ask again.")));
  }

  private Incident noAnswer(boolean stopped) {
    List<Integer> nodes = List.copyOf(unexplained);
    List<Integer> needed = nodes.stream().filter(evidence.redundancy.awaited()::contains).toList();
    Risk risk = mayHoldOnlyCopies() ? Risk.AT_RISK : Risk.FEWER_COPIES;
    List<Step> steps = new ArrayList<>();
    steps.add(
        new Step(
            "Start %s%s%s."
                .formatted(
                    evidence.some(needed.isEmpty() ? nodes : needed),
                    needed.isEmpty() || needed.equals(nodes) ? "" : ", and then the others",
                    stopped ? "" : ", or repair the network")));
    steps.add(
        risk == Risk.AT_RISK
            ? new Step(
                "Only if those disks are lost for good, see what it costs to go on without them:",
                commands.recover("lost", evidence.names(nodes)))
            : new Step(
                "A node whose disk is lost may start with an empty folder. Only if every disk named here is lost for good:",
                commands.gone(evidence.names(nodes))));
    return new Incident(
        "no-answer",
        nodes,
        "no answer from " + evidence.some(nodes),
        (stopped ? "No process listens there. " : "A process, a machine or the network is down. ")
            + consequence(),
        risk,
        steps);
  }

  private String consequence() {
    if (!evidence.isStalled()) {
      return evidence.redundancy.singlePointsOfFailure().isEmpty()
          ? "Other nodes do the work."
          : "One more failure or restart could stop finals.";
    } else if (!evidence.with(Kind.FOUNDING).isEmpty()) {
      return "A new cluster's lanes begin only once all their holders have answered.";
    } else if (lanes().anyMatch(lane -> isMostly(holders(lane), n -> !evidence.answered(n)))) {
      return "A lane has lost most of its holders, and every final needs every lane.";
    }
    return evidence.redundancy.awaited().isEmpty()
        ? evidence.redundancy.stalls().stream().findFirst().orElse("Every lane has its majority.")
        : "Nodes that have started, as after a power cut, wait to hear from the other holders of their lanes. No timeout ends that wait.";
  }

  /** The present holders have a lane's newest entries, and the usual ones its history. */
  private boolean mayHoldOnlyCopies() {
    List<Integer> notBegun = evidence.with(Kind.FOUNDING);
    return lanes()
        .anyMatch(
            lane -> {
              // While a cluster is being founded, holders that answer are blank and have lost
              // nothing.
              IntPredicate lacks =
                  notBegun.isEmpty()
                      ? node -> !evidence.vouchesFor(node, lane)
                      : node -> !evidence.answered(node);
              int[] usual = evidence.layout.holders(lane);
              return isMostly(holders(lane), lacks)
                  || isMostly(usual, lacks)
                  || IntStream.of(usual).allMatch(lacks.or(node -> evidence.hasGap(node, lane)));
            });
  }

  private IntStream lanes() {
    return IntStream.of(evidence.layout.members())
        .filter(lane -> evidence.layout.state(lane) != MemberState.JOINING);
  }

  private int[] holders(int lane) {
    return evidence.redundancy.holders(lane).stream().mapToInt(node -> node).toArray();
  }

  private static boolean isMostly(int[] holders, IntPredicate test) {
    return 2 * IntStream.of(holders).filter(test).count() >= holders.length;
  }
}
