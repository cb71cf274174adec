package io.tidemark.diagnosis;

import io.tidemark.diagnosis.Incident.Risk;
import io.tidemark.diagnosis.Incident.Step;
import io.tidemark.survey.Symptom.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Nodes that run, but on folders that are empty, copied or old. Only an operator knows why. */
record MissingData(Evidence evidence, Commands commands) {
  private static final Step PUT_BACK =
      new Step(
          "If a node's latest disk is left, stop the node, put that back, and start it. That loses nothing.");

  Incident unfounded() {
    String code = " --code " + evidence.symptom(evidence.self, Kind.UNFOUNDED).subject();
    List<Integer> silent = evidence.silent();
    List<Step> steps = new ArrayList<>();
    steps.add(
        new Step("If this cluster has run before, stop the nodes, and mount their data volumes."));
    if (!silent.isEmpty()) {
      steps.add(new Step("Start " + evidence.some(silent) + ": every node must answer."));
    }
    steps.add(new Step("If it is new, run once, by hand:", commands.tidemark("found") + code));
    steps.add(
        new Step(
            "If all its disks are lost, and a backup or a cold store is left:",
            Commands.RECOVER_HELP));
    return new Incident(
        "unfounded",
        silent,
        "no cluster has been founded",
        "The data folders of the nodes that answer belong to no cluster. They are new, or not mounted.",
        Risk.UNKNOWN,
        steps);
  }

  List<Incident> incidents() {
    if (!evidence.with(Kind.LOSS_UNFINISHED).isEmpty()) {
      return List.of(
          reported(
              "loss-unfinished",
              Kind.LOSS_UNFINISHED,
              "an accepted loss is being recorded",
              new Step("If this lasts, name the same plan again:", commands.tidemark("recover"))));
    }
    List<Incident> incidents = new ArrayList<>();
    if (!evidence.with(Kind.LANE_STRANDED).isEmpty()) {
      incidents.add(evidence.with(Kind.COPIED_FOLDER).isEmpty() ? lostDisks() : copies());
    } else {
      lostEntries().ifPresent(incidents::add);
    }
    List<Integer> goneBack = evidence.with(Kind.LANE_GONE_BACK);
    if (!goneBack.isEmpty() && !evidence.with(Kind.HEIR_FOUND).isEmpty()) {
      incidents.add(leftBehind(goneBack));
    } else if (!goneBack.isEmpty()) {
      incidents.add(
          reported(
              "lane-gone-back",
              Kind.LANE_GONE_BACK,
              "disks were reverted among " + evidence.some(goneBack),
              new Step("If a newer disk is left, put it back first, so that its events are kept."),
              acceptLoss("Then", "reverted", goneBack)));
    }
    if (!evidence.with(Kind.ENTRIES_UNAVAILABLE).isEmpty()) {
      incidents.add(
          new Incident(
              "entries-unavailable",
              evidence.with(Kind.ENTRIES_UNAVAILABLE),
              "some finals need entries that no running node has",
              evidence.quoteAboutEach(Kind.ENTRIES_UNAVAILABLE),
              Risk.AT_RISK,
              List.of(
                  new Step("Start the nodes that have them, or put a backup in a holder's place."),
                  new Step("If no disk has them:", commands.tidemark("recover")))));
    }
    List<Integer> lacking = evidence.withLostHistory();
    if (!lacking.isEmpty()) {
      incidents.add(lostHistory(lacking));
    }
    return incidents;
  }

  private Incident lostHistory(List<Integer> nodes) {
    return new Incident(
        "lost-history",
        nodes,
        "older history is on no disk",
        evidence.quote(nodes.get(0), Kind.HISTORY_LOST),
        Risk.AT_RISK,
        List.of(
            new Step(
                "If a cold store has it, set cold to that, or put its objects back. If a backup has it, restore one holder from that. Neither loses anything."),
            new Step(
                "If nothing has it, see what the loss costs, and accept it. Some windows may become incomplete for good:",
                commands.tidemark("recover backup"))));
  }

  /** These disks may be just as they were left, and the heir may be running elsewhere. */
  private Incident leftBehind(List<Integer> nodes) {
    String heir =
        evidence.symptom(evidence.with(Kind.HEIR_FOUND).get(0), Kind.HEIR_FOUND).subject();
    return new Incident(
        "lane-gone-back",
        nodes,
        "the cluster has gone on as %s, without %s".formatted(heir, evidence.some(nodes)),
        evidence.quote(nodes.get(0), Kind.LANE_GONE_BACK)
            + " The cold store has that heir of these folders' identity. They were reverted, or switched off while it gave them up, and lack its events.",
        Risk.AT_RISK,
        List.of(
            new Step(
                "If a node of %s is left, start it, and let these nodes reach it.".formatted(heir)),
            new Step(
                "If none is, stop these nodes, mark their folders with 'recover reverted', start them, and run 'recover backup --identity %s'. See:"
                    .formatted(heir),
                Commands.RECOVER_HELP)));
  }

  private Incident reported(String code, Kind kind, String problem, Step... steps) {
    List<Integer> nodes = evidence.with(kind);
    return new Incident(
        code, nodes, problem, evidence.quote(nodes.get(0), kind), Risk.AT_RISK, List.of(steps));
  }

  private Incident lostDisks() {
    List<Integer> stranded = evidence.with(Kind.LANE_STRANDED);
    List<Integer> emptied =
        evidence.namedBy(Kind.LANE_STRANDED).stream()
            .flatMap(
                lane ->
                    evidence.redundancy.holders(lane).stream()
                        .filter(
                            node -> evidence.answered(node) && !evidence.vouchesFor(node, lane)))
            .distinct()
            .sorted()
            .toList();
    List<Integer> nodes = emptied.isEmpty() ? stranded : emptied;
    return new Incident(
        "lost-disks",
        nodes,
        "empty or damaged disks: " + evidence.some(nodes),
        evidence.symptom(stranded.get(0), Kind.LANE_STRANDED).text(),
        Risk.AT_RISK,
        List.of(PUT_BACK, acceptLoss("If none is left,", "lost", nodes)));
  }

  /** While a holder is silent, it may have them, and starting it is the advice. */
  private Optional<Incident> lostEntries() {
    for (int lane : evidence.layout.members()) {
      List<Integer> holders = evidence.redundancy.holders(lane).stream().sorted().toList();
      List<Integer> damaged =
          holders.stream().filter(node -> evidence.lacksWhatNoneHas(node, lane)).toList();
      if (evidence.isStalled()
          && !damaged.isEmpty()
          && holders.stream().allMatch(evidence::answered)) {
        List<Integer> nodes =
            holders.stream().filter(node -> !evidence.vouchesFor(node, lane)).toList();
        String name = evidence.name(damaged.get(0));
        if (nodes.size() > 1) {
          return Optional.of(
              new Incident(
                  "lost-disks",
                  nodes,
                  "empty or damaged disks: " + evidence.some(nodes),
                  "%s's journal has lost entries of %s's lane that may have had receipts, and no other holder has them."
                      .formatted(name, evidence.name(lane)),
                  Risk.AT_RISK,
                  List.of(PUT_BACK, acceptLoss("If none is left,", "lost", nodes))));
        }
      }
    }
    return Optional.empty();
  }

  private Step acceptLoss(String when, String plan, List<Integer> nodes) {
    return new Step(
        when
            + " see what the loss costs, and accept it. Some windows become incomplete for good. Restart no other node before:",
        commands.recover(plan, evidence.names(nodes)));
  }

  private Incident copies() {
    List<Integer> nodes = evidence.with(Kind.COPIED_FOLDER);
    List<Integer> movable = nodes.stream().filter(node -> !adoptCode(node).isEmpty()).toList();
    int worst = nodes.stream().filter(n -> !movable.contains(n)).findFirst().orElse(nodes.get(0));
    List<Step> steps = new ArrayList<>();
    if (!movable.isEmpty()) {
      steps.add(
          new Step(
              "Only if the folders were moved, or got another owner or mode, after their nodes had last stopped:",
              commands.tidemark("recover moved")));
    }
    steps.add(PUT_BACK);
    steps.add(
        new Step(
            "If they are backups, and nothing newer is left, give up what was saved since:",
            commands.tidemark("recover backup")));
    return new Incident(
        "copied-folders",
        nodes,
        "copied data folders: " + evidence.some(nodes),
        evidence.quote(worst, Kind.COPIED_FOLDER),
        Risk.AT_RISK,
        steps);
  }

  private String adoptCode(int node) {
    return evidence.symptom(node, Kind.COPIED_FOLDER).subject();
  }
}
