package io.tidemark.node;

import io.tidemark.clock.CheckedClock;
import io.tidemark.cluster.Settings;
import io.tidemark.history.History;
import io.tidemark.history.SeriesId;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.history.cold.StoredFrontiers;
import io.tidemark.host.Host;
import io.tidemark.host.LinkHealth;
import io.tidemark.host.Timing;
import io.tidemark.ingest.Holds;
import io.tidemark.ingest.Ingest;
import io.tidemark.lane.Frontier;
import io.tidemark.liveview.ViewOwner;
import io.tidemark.membership.ChangeLog;
import io.tidemark.owner.Owner;
import io.tidemark.route.Feeds;
import io.tidemark.survey.Symptom;
import io.tidemark.survey.Symptom.Kind;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The symptoms that leave a node ready. Only a survey asks for them. */
record Warnings(
    Host host,
    CheckedClock clock,
    Ingest ingest,
    Owner owner,
    ViewOwner views,
    History history,
    ChangeLog changes,
    Optional<StoredFrontiers> stored) {
  private static final long DAY_MICROS = 86_400 * Micros.SECOND;
  private static final int MAX_LANES_NAMED = 8;

  // docs/alerts.yml has the same three limits.
  private static final long COLD_LAG_MICROS = 300 * Micros.SECOND;
  private static final long VIEW_LAG_MICROS = 30 * Micros.SECOND;
  private static final long CERTIFICATE_NOTICE_MICROS = 14 * DAY_MICROS;

  List<Symptom> list() {
    List<Symptom> found = new ArrayList<>();
    if (isOverdue(owner.feeds().map(Feeds::frontier).orElse(Frontier.UNKNOWN).micros())) {
      int[] lanes = owner.feeds().map(Feeds::heldBackBy).orElse(new int[0]);
      found.add(
          Kind.FINALS_WAIT.of("", IntStream.of(lanes).limit(MAX_LANES_NAMED).boxed().toList()));
      oldestHold().ifPresent(found::add);
    }
    lateFinals().ifPresent(found::add);
    ingest.overload().ifPresent(cause -> found.add(Kind.OVERLOADED.of(cause + ".")));
    history.coldStatus().flatMap(Warnings::describe).map(Kind.COLD_STORE::of).ifPresent(found::add);
    if (changes.missingKeyMicros().isPresent()) {
      String text = "It refuses files and scripts until it has read which ones were sent.";
      found.add(
          stored.isPresent()
              ? Kind.COLD_STORE.of(text + " Its log names the object.")
              : Kind.KEYS_AWAITED.of(text));
    }
    stored
        .flatMap(StoredFrontiers::heir)
        .map(heir -> Kind.HEIR_FOUND.of("", "%08x".formatted(heir.identity())))
        .ifPresent(found::add);
    lostHistory().ifPresent(found::add);
    views.load().failures().stream().limit(1).map(Kind.VIEW_FAILED::of).forEach(found::add);
    slowestView().ifPresent(found::add);
    addLinks(host.linkHealth(), found);
    return found;
  }

  /** A frontier that is ahead of the clocks stands still too, until they reach it. */
  private boolean isOverdue(long frontierMicros) {
    long nowMicros = clock.estimateMicros();
    if (frontierMicros == Micros.BEGINNING || nowMicros == Micros.BEGINNING) {
      return true;
    }
    Settings settings = host.layout().settings();
    long lagMicros = nowMicros - settings.graceMicros() - frontierMicros;
    return Math.abs(lagMicros) > settings.paced(Timing.FAILOVER_MICROS);
  }

  private Optional<Symptom> lateFinals() {
    Set<Integer> caughtUp = Set.copyOf(owner.caughtUpPartitions());
    List<Integer> late =
        owner.partitions().stream()
            .filter(
                partition ->
                    isAnswerableFor(partition, caughtUp)
                        && isOverdue(owner.workedBeforeMicros(partition)))
            .boxed()
            .toList();
    long lagMicros =
        late.stream()
            .mapToLong(owner::workedBeforeMicros)
            .filter(worked -> worked > Micros.BEGINNING)
            .map(worked -> clock.estimateMicros() - worked)
            .max()
            .orElse(0);
    Settings settings = host.layout().settings();
    String text =
        lagMicros - settings.graceMicros() > settings.paced(Timing.GIVE_UP_MICROS)
            ? "Its own finals are up to %d s old.".formatted(lagMicros / Micros.SECOND)
            : owner.hasGivenFinals() && !owner.isReady()
                ? "It has fallen so far behind that it starts its partitions again."
                : "";
    return late.isEmpty() ? Optional.empty() : Optional.of(Kind.FINALS_LATE.of(text, late));
  }

  /** A stand-in that is still catching up has promised nothing yet. */
  private boolean isAnswerableFor(int partition, Set<Integer> caughtUp) {
    return caughtUp.contains(partition)
        || IntStream.of(host.layout().owners(partition)).anyMatch(node -> node == host.self());
  }

  private Optional<Symptom> oldestHold() {
    return ingest.holds().byName(ingest.promisedMicros()).entrySet().stream()
        .min(Comparator.comparingLong(hold -> hold.getValue().fromMicros()))
        .filter(hold -> hold.getValue().fromMicros() < clock.estimateMicros())
        .filter(hold -> isOverdue(hold.getValue().fromMicros() - Timing.RETRY_MICROS))
        .map(
            hold ->
                Kind.HOLD.of(
                    "The hold '%s' keeps its frontier %d s back. %s placed it."
                        .formatted(
                            hold.getKey(),
                            (clock.estimateMicros() - hold.getValue().fromMicros()) / Micros.SECOND,
                            Holds.describeCaller(hold.getValue().token())),
                    hold.getKey()));
  }

  private Optional<Symptom> lostHistory() {
    List<Integer> lanes =
        IntStream.of(host.layout().lanesHeldBy(host.self()))
            .filter(lane -> history.isPartlyNowhere(SeriesId.lane(lane)))
            .limit(MAX_LANES_NAMED)
            .boxed()
            .toList();
    String text =
        "It lacks older entries of the lanes of %s, and has found them on no node, and in no cold store."
            .formatted(names(lanes));
    return lanes.isEmpty() ? Optional.empty() : Optional.of(Kind.HISTORY_LOST.of(text, lanes));
  }

  private static Optional<String> describe(ColdStatus cold) {
    if (cold.problems().isEmpty() && cold.lagMicros() > COLD_LAG_MICROS) {
      return Optional.of(
          "Some history has waited %d s for the store."
              .formatted(cold.lagMicros() / Micros.SECOND));
    }
    return cold.problems().stream().findFirst();
  }

  private Optional<Symptom> slowestView() {
    return views.load().lagMicros().entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(view -> view.getValue() > VIEW_LAG_MICROS)
        .map(
            view ->
                Kind.VIEW_BEHIND.of(
                    "Its share of the view '%s' is %d s behind the frontier."
                        .formatted(view.getKey(), view.getValue() / Micros.SECOND)));
  }

  private String names(List<Integer> nodes) {
    return nodes.stream()
        .limit(MAX_LANES_NAMED)
        .map(host.layout().cluster()::name)
        .collect(Collectors.joining(", "));
  }

  private void addLinks(LinkHealth links, List<Symptom> found) {
    long leftMicros = links.certificateLeftMicros();
    if (leftMicros < 0) {
      found.add(Kind.CERTIFICATE_EXPIRED.of("Its certificate has expired."));
    } else if (leftMicros < CERTIFICATE_NOTICE_MICROS) {
      found.add(
          Kind.CERTIFICATE_EXPIRING.of(
              "Its certificate, or its authority's, ends in %d h."
                  .formatted(24 * leftMicros / DAY_MICROS)));
    }
    if (!links.fullLinks().isEmpty()) {
      found.add(
          Kind.LINK_FULL.of(
              "Its messages to %s have been queueing for seconds."
                  .formatted(names(links.fullLinks()))));
    }
    for (LinkHealth.DialFailure how : LinkHealth.DialFailure.values()) {
      List<Integer> peers =
          links.failures().keySet().stream().filter(n -> links.failures().get(n) == how).toList();
      if (!peers.isEmpty()) {
        found.add(new Symptom(Kind.DIAL_FAILED, "", how.name(), peers));
      }
    }
  }
}
