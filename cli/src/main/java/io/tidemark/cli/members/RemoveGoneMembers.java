package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.runtime.SetupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Goes on without lost disks, for {@code members remove --gone}, which may lose no event, and for
 * {@code recover}. It tells every node that answers, again and again until finals flow, since a
 * node may be started meanwhile. Only then can the members change, and it removes the named nodes
 * that do not answer, if enough others are left.
 */
public final class RemoveGoneMembers {
  /**
   * What would happen.
   *
   * @param removed the named nodes that would stop being members
   * @param notes sentences on the named nodes
   */
  public record Forecast(EventsAtRisk risk, List<String> removed, List<String> notes) {}

  private static final String PATH = "/v1/members/gone";

  private final MembersClient client;
  private final List<String> names;
  private final boolean acceptLoss;
  private final RetryLoop waiting;

  /** The named nodes that have answered any survey. A removal can't be undone, so they stay. */
  private final Set<String> back = new TreeSet<>();

  /** Tells this word from an earlier one with the same names. */
  private int run = newRun();

  /** What any survey has found at risk since the word was first given. */
  private final EventsAtRisk lost = new EventsAtRisk();

  /** The first frontier that was seen once nothing else was awaited, or 0. */
  private long resumedAtMicros;

  private OptionalInt identity = OptionalInt.empty();

  /** Whether the operator was shown that nothing is at risk, and so has agreed to no loss. */
  private boolean wasShownNoRisk;

  public RemoveGoneMembers(
      MembersClient client, List<String> names, boolean acceptLoss, RetryLoop waiting) {
    this.client = client;
    this.names = names;
    this.acceptLoss = acceptLoss;
    this.waiting = waiting;
  }

  /** Names the identity whose history goes on, in case the cold store has several. */
  public RemoveGoneMembers continuing(OptionalInt named) {
    identity = named;
    return this;
  }

  /** Fails by {@link SetupException} if it would be refused. It changes nothing. */
  public Forecast forecast() {
    List<String> notes = new ArrayList<>();
    EventsAtRisk risk;
    try {
      risk = requireAllowed();
    } catch (MembersClient.AlreadyRecorded refusal) {
      risk = recordedLoss(refusal, notes::add);
    }
    List<String> removed = removable(list(), notes::add);
    if (!removed.isEmpty()) {
      notes.add("These stop being members, for good: " + String.join(", ", removed) + ".");
    }
    return new Forecast(risk, removed, notes);
  }

  /** The forecast, with what the removal would move. */
  public ObjectNode dryRun() {
    Forecast forecast = forecast();
    forecast.notes().forEach(waiting::say);
    List<String> removed = forecast.removed();
    ObjectNode moved = removed.isEmpty() ? body(List.of()) : removal(removed).dryRun();
    return outcome(moved, removed, forecast.risk()).put("dry_run", true);
  }

  /** The named nodes that are no members any more, by the outcome of {@link #declare}. */
  public List<String> removedIn(ObjectNode outcome) {
    List<String> staying = MembersResponse.texts(outcome.path("stay_members"));
    return names.stream().filter(name -> !staying.contains(name)).toList();
  }

  /** As {@link #declare}. If that forecast has nothing at risk, it fails once something is. */
  public ObjectNode declareAsShown(Forecast shown) {
    wasShownNoRisk = shown.risk().isEmpty() && !shown.risk().isUnfinished();
    return declare();
  }

  /** Returns once finals flow, and the nodes that can be removed have been. */
  public ObjectNode declare() {
    EventsAtRisk first;
    try {
      first = requireAllowed();
    } catch (MembersClient.AlreadyRecorded refusal) {
      return finish(refusal);
    }
    lost.addAll(first);
    if (first.hasEvents() && !wasShownNoRisk) {
      String doubt =
          client.status().hasNonNull("cold")
              ? "unless the cold store has them"
              : "which may be lost";
      waiting.say("Going on without these saved events, " + doubt + ":" + first.describe());
    }
    waiting.until(
        () -> {
          MembersResponse members = note(client.poll());
          EventsAtRisk risk = tellAll(members, acceptLoss && !wasShownNoRisk);
          lost.addAll(risk);
          return awaited(members, risk);
        });
    waiting.say(names.isEmpty() ? "Finals flow again." : "Finals flow without those disks.");
    if (lost.losses() > first.losses()) {
      waiting.say(
          "The loss is record number %d. %s".formatted(lost.losses(), lost.describeIncomplete()));
      if (first.takesNewIdentity()) {
        sayNewIdentity(client.status());
      }
    }
    List<String> removable = removable(list(), waiting::say);
    // The loss that was accepted is over. A further one needs the operator's word again.
    ObjectNode moved =
        removable.isEmpty()
            ? body(List.of())
            : removal(removable).remove(() -> tellAll(list(), false));
    return outcome(moved, removable, lost).put("dry_run", false);
  }

  private void sayNewIdentity(JsonNode status) {
    if (status.hasNonNull("parent")) {
      String heir = status.get("identity").asText();
      String parent = status.get("parent").asText();
      waiting.say("The cluster now has the identity %s, and had %s.".formatted(heir, parent));
      if (status.hasNonNull("cold")) {
        waiting.say(
            "Unless this is a rehearsal, let its keep delete the old objects once the old machines are off for good: tidemark identities --cold URL --end %s --heir %s"
                .formatted(parent, heir));
      }
    }
  }

  /** Fails by {@link MembersClient.ChangeRejected} if the nodes refuse this run by now. */
  public void requireNotRefused(MembersResponse members) {
    assess(members, body(names).put("repeated", true).put("run", run), acceptLoss);
  }

  /** Whether a loss is recorded, and every lane has its majority, but older entries are missing. */
  public boolean hasLeftOnlyGaps() {
    EventsAtRisk risk = requireAllowed();
    return risk.losses() > 0 && !risk.isEmpty() && risk.lanesWithoutMajority().isEmpty();
  }

  /** Lets {@link #declare} make one more record. */
  public void beginAnotherRun() {
    run = newRun();
    resumedAtMicros = 0;
  }

  /** To the nodes, 0 is no run. */
  private static int newRun() {
    return ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
  }

  /**
   * What is left of a run that the nodes have finished by themselves: to remove the silent nodes.
   * It names none that answers, and accepts no loss.
   */
  private ObjectNode finish(MembersClient.AlreadyRecorded refusal) {
    EventsAtRisk recorded = recordedLoss(refusal, waiting::say);
    if (!neverAnswered().isEmpty()) {
      var rest = new RemoveGoneMembers(client, neverAnswered(), false, waiting);
      rest.back.addAll(back);
      return rest.declare();
    }
    waiting.until(() -> awaited(client.poll(), new EventsAtRisk()));
    return outcome(body(List.of()), List.of(), recorded).put("dry_run", false);
  }

  private EventsAtRisk recordedLoss(MembersClient.AlreadyRecorded refusal, Consumer<String> notes) {
    if (!acceptLoss || back.isEmpty()) {
      throw refusal;
    }
    EventsAtRisk recorded = survey(list(), body(names).put("repeated", true).put("dry_run", true));
    notes.accept(
        "The loss of those disks is complete, as record number %d. These have run since, so nothing was changed for them: %s."
            .formatted(recorded.losses(), String.join(", ", back)));
    return recorded;
  }

  private List<String> neverAnswered() {
    return names.stream().filter(name -> !back.contains(name)).toList();
  }

  private MembersResponse list() {
    return note(client.list());
  }

  private MembersResponse note(MembersResponse members) {
    names.stream().filter(members::answered).forEach(back::add);
    return members;
  }

  private EventsAtRisk requireAllowed() {
    List<EventsAtRisk> found = new ArrayList<>();
    waiting.until(
        () -> {
          found.add(requireAllowed(list()));
          return Optional.empty();
        });
    return found.get(0);
  }

  /**
   * The named nodes are asked too, since one that is cut off from its peers may still have its
   * data. Each node refuses for a named node that it hears and that has.
   */
  private EventsAtRisk requireAllowed(MembersResponse members) {
    client.postToAll(
        names.stream()
            .filter(name -> !members.answered(name))
            .flatMap(name -> members.node(name).stream())
            .map(row -> row.get("http").asText())
            .toList(),
        PATH,
        body(names).put("accept_loss", acceptLoss).put("dry_run", true));
    return assess(members, body(names), acceptLoss);
  }

  private EventsAtRisk assess(MembersResponse members, ObjectNode body, boolean lossAccepted) {
    body.put("accept_loss", lossAccepted).put("dry_run", true);
    EventsAtRisk risk = lossAccepted ? survey(members, body) : lastingRisk(members, body);
    if (risk.isUnfinished() && !lossAccepted) {
      throw new SetupException(
          "A loss has been accepted, and the nodes stand still until it is recorded. To finish that, see "
              + recoverCommand());
    }
    if (risk.isEmpty() || lossAccepted) {
      return risk;
    } else if (!risk.hasEvents()) {
      throw new SetupException(
          "No saved event is at stake, but those disks alone have some entries without events. To go on without them, see "
              + recoverCommand());
    }
    List<String> unheard = unheard(members);
    throw new SetupException(
        "Events that were confirmed as saved may be on those disks alone:%s%n%s%sIf one of those disks can be brought back, do that: it loses nothing. If not, see %s Windows from just before those times until two horizons after them may then be incomplete."
            .formatted(
                risk.describe(),
                risk.lanesWithoutMajority().isEmpty()
                    ? ""
                    : "The lanes of %s have lost a majority of their disks. "
                        .formatted(String.join(", ", risk.lanesWithoutMajority())),
                unheard.isEmpty()
                    ? ""
                    : "First start %s, which did not answer and may have them. "
                        .formatted(String.join(", ", unheard)),
                recoverCommand()));
  }

  private String recoverCommand() {
    return "`tidemark recover lost " + String.join(" ", names) + "`.";
  }

  /**
   * Nodes are not all asked at one instant. One that is catching up may lack entries which those
   * that answered before it had not yet committed. A later survey finds them.
   */
  private EventsAtRisk lastingRisk(MembersResponse members, ObjectNode body) {
    EventsAtRisk earlier = new EventsAtRisk();
    EventsAtRisk risk = survey(members, body);
    while (!risk.isEmpty() && !risk.sharesALaneWith(earlier)) {
      earlier.addAll(risk);
      risk = survey(members, body);
    }
    return risk;
  }

  /** Silence must not pass for a survey that found nothing at risk. */
  private EventsAtRisk survey(MembersResponse members, ObjectNode body) {
    List<JsonNode> answers = client.postToAll(members.answering(), PATH, body);
    if (answers.isEmpty()) {
      throw new MembersClient.Unavailable("No node has said yet which events are at risk.");
    }
    return EventsAtRisk.of(answers);
  }

  /** Asks all nodes before it tells any, so that a refusal has changed nothing. */
  private EventsAtRisk tellAll(MembersResponse members, boolean lossAccepted) {
    EventsAtRisk risk = assess(members, body(names).put("repeated", true), lossAccepted);
    ObjectNode word =
        body(names).put("repeated", true).put("run", run).put("accept_loss", lossAccepted);
    back.forEach(word.putArray("back")::add);
    identity.ifPresent(named -> word.put("identity", "%08x".formatted(named)));
    client.postToAll(members.answering(), PATH, word);
    return risk;
  }

  /** What finals still wait for, and what the operator can do about it. */
  private Optional<String> awaited(MembersResponse members, EventsAtRisk risk) {
    List<String> unheard = unheard(members);
    Optional<String> stall = members.stalls().stream().findFirst();
    if (!unheard.isEmpty() && (!risk.isEmpty() || stall.isPresent())) {
      return Optional.of(
          "Waiting to hear from %s. Start each, with its own disk or an empty one. If its disk is lost too, run this again and name it as well."
              .formatted(String.join(", ", unheard)));
    } else if (!risk.lanesWithoutMajority().isEmpty()
        && members.answering().size() < members.holdersPerLane()) {
      return Optional.of(
          "Waiting for %d nodes to run, since every lane needs that many voters. Start %s with an empty disk, on any machine."
              .formatted(members.holdersPerLane(), String.join(" or ", silent(members))));
    } else if (!risk.isEmpty() || risk.isUnfinished()) {
      return risk.waitsFor()
          .or(
              () ->
                  Optional.of(
                      "Waiting for the members to record the loss. If this lasts, see `tidemark status`."));
    } else if (stall.isPresent()) {
      return Optional.of(
          "Waiting for finals to resume. "
              + stall.get()
              + (silent(members).isEmpty()
                  ? ""
                  : " If a named node has run since this command began, and is lost again, run it again."));
    }
    long frontierMicros = client.frontierMicros();
    resumedAtMicros = resumedAtMicros > 0 ? resumedAtMicros : frontierMicros;
    return frontierMicros > resumedAtMicros
        ? Optional.empty()
        : Optional.of(
            "Waiting for the frontier to move. `tidemark status` says what holds it back.");
  }

  /** The named nodes that can be removed. It says why each of the others stays a member. */
  private List<String> removable(MembersResponse members, Consumer<String> notes) {
    for (String name : names.stream().filter(back::contains).toList()) {
      notes.accept(
          members.answered(name)
              ? name + " runs again, and stays a member."
              : name + " answered earlier, and stays a member. If it is lost, run this again.");
    }
    List<String> silent = neverAnswered();
    Optional<String> objection = silent.isEmpty() ? Optional.empty() : removal(silent).objection();
    if (objection.isEmpty()) {
      return silent;
    }
    notes.accept(
        "Not removing %s, which stays a member and keeps its seat in each lane. Start it with an empty disk, or add a node and run this again. %s"
            .formatted(String.join(" or ", silent), objection.get()));
    return List.of();
  }

  private List<String> silent(MembersResponse members) {
    return names.stream().filter(name -> !members.answered(name)).toList();
  }

  private List<String> unheard(MembersResponse members) {
    return members.silent().stream().filter(name -> !names.contains(name)).toList();
  }

  private RemoveMembers removal(List<String> nodes) {
    return new RemoveMembers(client, nodes, waiting);
  }

  private ObjectNode outcome(ObjectNode moved, List<String> removed, EventsAtRisk risk) {
    Set<String> staying = new TreeSet<>(names);
    staying.addAll(back);
    removed.forEach(staying::remove);
    staying.forEach(moved.putArray("stay_members")::add);
    return risk.addTo(moved);
  }

  private static ObjectNode body(List<String> nodes) {
    ObjectNode body = MembersClient.JSON.createObjectNode();
    nodes.forEach(body.putArray("nodes")::add);
    return body;
  }
}
