package io.tidemark.recovery.loss;

import io.tidemark.cluster.Settings;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.history.cold.ColdWitness;
import io.tidemark.host.Host;
import io.tidemark.host.Markers;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.survey.ClusterSurvey;
import io.tidemark.survey.PeerStatus;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A loss that the cold store has shown, and of which this node has no record. Either silent members
 * have gone on without this node, or a rehearsal has taken the store. Use it on the node's loop.
 *
 * <p>The next start may not reach the store, so the loss's time is saved as one of the {@link
 * Markers}. That counts until all members have answered, the node has a record that is as late, or
 * it starts without a store.
 */
public final class UnknownLoss {
  private static final String FOLDER = "losses";
  private static final String PREFIX = "in-cold-store-";

  private final Host host;
  private final ColdWitness store;
  private final FailureDetector detector;
  private final ClusterSurvey survey;
  private @Nullable Worker worker;

  /** The latest that this process has read itself. */
  private long shownMicros = Micros.BEGINNING;

  /** Whether an earlier process has saved one, and some member has yet to answer. */
  private boolean isRecalled;

  private UnknownLoss(
      Host host, ColdWitness store, FailureDetector detector, ClusterSurvey survey) {
    this.host = host;
    this.store = store;
    this.detector = detector;
    this.survey = survey;
  }

  /**
   * Blocks. Empty without a cold store.
   *
   * @param knownMicros when a lane was last cut by this node's own records
   */
  public static Optional<UnknownLoss> watch(
      Host host,
      Optional<ColdWitness> store,
      long knownMicros,
      FailureDetector detector,
      ClusterSurvey survey)
      throws IOException {
    boolean isRecalled = forgetUpTo(host, store.isPresent() ? knownMicros : Long.MAX_VALUE);
    if (store.isEmpty()) {
      return Optional.empty();
    }
    var loss = new UnknownLoss(host, store.get(), detector, survey);
    loss.isRecalled = isRecalled;
    store.get().onUnknownLoss(micros -> host.loop().execute(() -> loss.note(micros)));
    loss.tellLanes();
    loss.askMembersSoon();
    return Optional.of(loss);
  }

  /** Why the node must take no events. A member that has gone on would answer with its record. */
  public Optional<String> blocker() {
    return isRecalled || (isShown() && members().anyMatch(this::isSilent))
        ? Optional.of(
            "The cold store has shown a loss that this node has not heard of, so the members that are silent may have given it up. It takes no events until they answer or are declared gone. If a rehearsal has taken that store, restart the nodes without the setting cold.")
        : Optional.empty();
  }

  private boolean isShown() {
    return shownMicros > Micros.BEGINNING;
  }

  private IntStream members() {
    return IntStream.of(host.layout().members()).filter(node -> !detector.isGone(node));
  }

  /** A node that hears few members counts none as away. */
  private boolean isSilent(int node) {
    Settings settings = host.layout().settings();
    return detector.isAway(node)
        || detector.silenceMicros(node) > settings.paced(settings.awayAfterMicros());
  }

  private void note(long lossMicros) {
    if (lossMicros > shownMicros) {
      shownMicros = lossMicros;
      tellLanes();
      onDisk(
          () -> {
            Markers.add(host.disk(), FOLDER + "/" + PREFIX + lossMicros);
            return forgetUpTo(host, lossMicros - 1);
          });
    }
  }

  private void tellLanes() {
    store.setHasShownUnknownLoss(isRecalled || isShown());
  }

  private void askMembersSoon() {
    if (isRecalled) {
      host.loop().schedule(Timing.REFRESH_MICROS, this::askMembers);
    }
  }

  private void askMembers() {
    if (members().anyMatch(this::isSilent)) {
      askMembersSoon();
    } else {
      survey.all(this::takeAnswers);
    }
  }

  /** Only members with this node's records can answer, but a frozen one may have saved the next. */
  private void takeAnswers(List<PeerStatus> seen) {
    Set<Integer> unaware =
        seen.stream()
            .filter(one -> !one.copies().holdings().frozen())
            .map(PeerStatus::node)
            .collect(Collectors.toSet());
    isRecalled = !members().allMatch(unaware::contains);
    tellLanes();
    askMembersSoon();
    if (!isRecalled && !isShown()) {
      onDisk(() -> forgetUpTo(host, Long.MAX_VALUE));
    }
  }

  private void onDisk(Worker.Job<Boolean> job) {
    if (worker == null) {
      worker = host.worker("unknown-loss", host.loop());
    }
    worker.submit(job, done -> {});
  }

  /** Blocks. Returns whether a later loss stays saved. */
  private static boolean forgetUpTo(Host host, long lossMicros) throws IOException {
    boolean hasLater = false;
    for (String name : Markers.list(host.disk(), FOLDER)) {
      if (!name.matches(PREFIX + "\\d{1,18}")) {
        continue;
      }
      if (Long.parseLong(name.substring(PREFIX.length())) > lossMicros) {
        hasLater = true;
      } else {
        Markers.remove(host.disk(), FOLDER + "/" + name);
      }
    }
    return hasLater;
  }
}
