package io.tidemark.cli.recover;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.EventsAtRisk;
import io.tidemark.cli.members.RemoveGoneMembers;
import io.tidemark.server.runtime.SetupException;
import java.util.ArrayList;
import java.util.List;

/** The plan {@code lost}: running nodes accept the loss of some disks. */
final class LostDisks {
  static final String INCOMPLETE =
      "The windows from just before then until two horizons after this command may become incomplete, for good.";

  static final String NEW_IDENTITY =
      "The cluster goes on under a new identity. If the old one still runs somewhere, they are two clusters.";

  private LostDisks() {}

  static Plan plan(Situation situation, PlanKind kind, List<String> nodes) {
    if (nodes.isEmpty()) {
      throw new SetupException("Name the nodes whose disks are lost.");
    }
    // Finds the other nodes before the first one leaves.
    situation.members();
    BackupRestore.requireSomeCluster(situation.client(), situation.members());
    var loss = situation.lossOf(nodes);
    RemoveGoneMembers.Forecast forecast = loss.forecast();
    return new Plan(
        kind,
        nodes,
        situation.identityOption(),
        costOf(situation, forecast),
        () -> {
          ObjectNode outcome = loss.declareAsShown(forecast);
          situation.local().ifPresent(local -> local.forget(loss.removedIn(outcome)));
          return outcome;
        });
  }

  /**
   * The times at risk move as nodes learn from each other, so the code has only their hour. That
   * and the addresses keep the code of a drill from fitting a real loss.
   */
  static Plan.Cost costOf(Situation situation, RemoveGoneMembers.Forecast forecast) {
    EventsAtRisk risk = forecast.risk();
    List<String> lines = new ArrayList<>();
    if (risk.hasEvents()) {
      boolean hasStore = situation.client().status().hasNonNull("cold");
      lines.add(
          "These saved events may be lost%s:%s"
              .formatted(hasStore ? ", unless the cold store has them" : "", risk.describe()));
      lines.add(INCOMPLETE);
    } else if (risk.isUnfinished()) {
      lines.add("It finishes the record of a loss that has been accepted already.");
    } else {
      lines.add("No saved event is at stake, if all other members have their disks.");
    }
    if (risk.takesNewIdentity()) {
      lines.add(NEW_IDENTITY);
    }
    lines.addAll(forecast.notes());
    return new Plan.Cost(
        String.join("\n", lines),
        risk.hasEvents() || risk.isUnfinished(),
        List.of(
            "at " + situation.members().urls(),
            "losses " + risk.losses(),
            "at risk " + risk.lanes() + risk.firstHour(),
            "removes " + forecast.removed()));
  }
}
