package io.tidemark.liveview;

import io.tidemark.history.Message.Part;
import io.tidemark.history.Ranges;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.ThresholdWaiters;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes one partition's share of a view's keys, from some window on. It begins one window's size
 * before that, with partials from the archives, and goes on in the same way into the present. That
 * is enough for a new view, a restarted owner, a stand-in and a reader of old windows. Where
 * another owner has those steps, a {@link StepCopy} spares it the archives.
 *
 * <p>It lives on the node's loop, where it only passes what its {@link PartialFeed} brings to jobs
 * of its {@link Stepper}.
 */
final class ViewShard {
  private static final Logger LOG = LoggerFactory.getLogger(ViewShard.class);

  private static final long STRANDED_MICROS = 6 * Timing.GIVE_UP_MICROS;

  final int partition;
  final Overtaking overtaking;
  final RaisedLists lists;

  /** If not null, it has only this key, and no alerts. */
  final @Nullable ViewKey onlyKey;

  /** Rises with {@link #reachedMicros}, and to the top when the shard is closed. */
  final ThresholdWaiters lastEnd =
      new ThresholdWaiters(() -> isClosed() ? Long.MAX_VALUE : reachedMicros());

  private final ViewContext context;
  private final PartialFeed feed;
  private final StepCopy copy;
  private final Stepper stepper;
  private final ViewMemory.Holding holding;
  private final PartialBacklog.Part backlog;
  private final Alarm upkeep;

  private ViewPlan plan;
  private long wantedBeforeMicros = Micros.NEVER;

  /** The stepper has been given all partials before this, and has stored those before the next. */
  private long takenBeforeMicros;

  private long storedBeforeMicros;

  /** How far each partition's have been given to it. Null if that is of no use to fresh reads. */
  private @Nullable SourcePositions takenPositions;

  /** What the stepper has been given, and has not stored. */
  private long takenBytes;

  private long lastReplyBytes;
  private long lastEndMicros;
  private long retryAtMicros = Long.MIN_VALUE;
  private @Nullable Exception failure;
  private boolean isStepping;
  private boolean isMerging;
  private boolean isClosed;
  private boolean hasListedRaised;

  ViewShard(
      ViewContext context,
      ViewPlan plan,
      int partition,
      @Nullable ViewKey onlyKey,
      long firstEndMicros,
      List<Integer> copiesFrom) {
    this.context = context;
    this.plan = plan;
    this.partition = partition;
    this.onlyKey = onlyKey;
    storedBeforeMicros =
        plan.neededFromMicros(firstEndMicros + (onlyKey == null ? 0 : plan.outline.stepMicros()));
    takenBeforeMicros = storedBeforeMicros;
    lastEndMicros = plan.startOf(plan.stepOf(storedBeforeMicros));
    feed = new PartialFeed(context, plan, partition, onlyKey, storedBeforeMicros);
    copy = new StepCopy(context, plan, partition, feed, copiesFrom);
    overtaking = new Overtaking(context, plan, partition, feed.id);
    stepper =
        new Stepper(
            context, plan, storedBeforeMicros, onlyKey == null ? firstEndMicros : Micros.NEVER);
    stepper.store.publish(feed.positionsUpTo(plan.stepOf(storedBeforeMicros)));
    lists = new RaisedLists(context, this, stepper.scratch);
    holding = context.memory.open();
    backlog = context.backlog.new Part();
    upkeep = new Alarm(context.host.loop(), this::doUpkeep);
  }

  ViewPlan plan() {
    return plan;
  }

  /** Takes a newer plan. Returns false if what it has does not fit that. */
  boolean follow(ViewPlan newer) {
    boolean fits = newer.generation() == plan.generation() && feed.follow(newer);
    plan = fits ? newer : plan;
    return fits;
  }

  PartialFeed feed() {
    return feed;
  }

  StepCopy copy() {
    return copy;
  }

  StepStore store() {
    return stepper.store;
  }

  AlertLog alerts() {
    return stepper.alerts;
  }

  /** The end of the last step that is whole and graded. */
  long lastEndMicros() {
    return lastEndMicros;
  }

  /** The same, and 1 µs more once it has {@link #raised}. */
  long reachedMicros() {
    return lastEndMicros + (hasListedRaised ? 1 : 0);
  }

  /** The keys that are raised in an ended view's last window. */
  AlertLog raised() {
    return stepper.raised;
  }

  /** Its store has every event with a lower {@code earliest}. */
  long storedBeforeMicros() {
    return storedBeforeMicros;
  }

  /** Whether it has all steps of the window with that end, or will have. */
  boolean covers(long endMicros) {
    return stepper.store.keeps(plan.stepOf(endMicros) - plan.stepsInWindow());
  }

  /** Whether it has all that the alerts of the window with that end need, or will have. */
  boolean keepsAlerts(long endMicros) {
    return alerts().keeps(endMicros) && (!plan.takesOverAt(endMicros) || covers(endMicros));
  }

  boolean isCurrent() {
    return plan.isCurrent(storedBeforeMicros, context.frontierMicros());
  }

  /** Whether its tails are short enough for fresh reads. */
  boolean keepsPace() {
    return plan.isCurrent(storedBeforeMicros, context.steadyFrontierMicros());
  }

  boolean isClosed() {
    return isClosed;
  }

  /**
   * Whether its state can't be read, completed or trusted, so that a new shard must take its place.
   */
  boolean isDamaged() {
    return failure instanceof DamagedException || bug() != null || copy.isTorn();
  }

  /** What has left its state unknown, or null. */
  @Nullable ContainedFailure bug() {
    return failure instanceof ContainedFailure bug ? bug : null;
  }

  /**
   * Whether it waits for events that no owner gives, and that the present has long stopped needing.
   */
  boolean isStranded() {
    long presentMicros = Math.min(context.frontierMicros(), plan.stopMicros());
    long neededFrom = plan.neededFromMicros(presentMicros - plan.outline.stepMicros());
    return !feed.trouble().isEmpty() && neededFrom - storedBeforeMicros > STRANDED_MICROS;
  }

  /** For a reader that it can't answer yet. */
  String whyBehind() {
    return "This owner has computed the view %s up to %d, which is %d s behind.%s"
        .formatted(
            plan.outline.name(),
            storedBeforeMicros,
            Math.max(0, context.frontierMicros() - storedBeforeMicros) / Micros.SECOND,
            failure == null ? feed.trouble() : " " + failure.getMessage());
  }

  /** It goes no further than that time. */
  void limitTo(long timeMicros) {
    wantedBeforeMicros = timeMicros;
  }

  long diskBytes() {
    return stepper.scratch.diskBytes();
  }

  long listingBytes() {
    return stepper.scratch.heapBytes();
  }

  void take(int node, Exchange.Reply reply) {
    lastReplyBytes = reply.sizeBytes();
    if (lastReplyBytes == 0 || backlog.hasRoomFor(lastReplyBytes)) {
      feed.take(node, reply);
    } else {
      feed.drop(reply);
    }
    goOn();
  }

  void take(int node, StepMessages.Reply reply) {
    lastReplyBytes = reply.sizeBytes();
    overtaking.take(reply);
    copy.take(node, reply, lastReplyBytes == 0 || backlog.hasRoomFor(lastReplyBytes));
    goOn();
  }

  /** Starts whatever can be started now. */
  void goOn() {
    try {
      if (!isClosed && !isDamaged()) {
        startWhatIsDue();
      }
    } catch (RuntimeException | StackOverflowError bug) {
      fail(ContainedFailure.report(context.host, "A view", bug));
    }
  }

  private void startWhatIsDue() {
    // Beyond the frontier, a change of HAVING may still be unknown here.
    long wantedBefore = Math.min(wantedBeforeMicros, plan.stopMicros());
    long limit = Math.min(context.frontierMicros(), wantedBefore);
    long complete = Math.max(takenBeforeMicros, Math.min(feed.completeBeforeMicros(), limit));
    charge();
    boolean isCrowded = !backlog.hasRoomFor(lastReplyBytes);
    if (isCrowded && copy.owners().isEmpty()) {
      // Those wait for other replies, which may find no room until they are gone.
      feed.forgetAfter(plan.stepOf(complete));
    }
    boolean isDue =
        complete >= plan.roundEnd(storedBeforeMicros)
            || ((isCrowded || feed.isFull()) && feed.hasAnyUpTo(plan.stepOf(complete)));
    if (!isStepping && context.host.loop().nowMicros() >= retryAtMicros) {
      if (failure == null && isDue) {
        takenBytes += feed.heldBytes();
        feed.moveUpTo(plan.stepOf(complete), stepper.pending);
        takenBytes -= feed.heldBytes();
        takenBeforeMicros = complete;
        takenPositions =
            plan.isCurrent(complete, context.steadyFrontierMicros())
                    && !copy.isWithinStep()
                    && !feed.isWithinInstant(plan.stepOf(complete))
                ? feed.positionsUpTo(plan.stepOf(complete))
                : null;
      }
      if (failure != null || isDue) {
        ViewPlan present = plan;
        long taken = takenBeforeMicros;
        Ranges incomplete = context.incompleteTotals(plan, partition);
        SourcePositions reached = takenPositions;
        step(() -> stepper.advance(present, taken, incomplete, reached), taken, false);
        upkeep.ringBy(
            context.host.loop().nowMicros() + Math.min(plan.roundMicros(), Micros.SECOND) / 3);
      } else if (owesRaised()) {
        ViewPlan present = plan;
        step(() -> stepper.listRaised(present), storedBeforeMicros, true);
      }
    }
    charge();
    if (backlog.hasRoomFor(lastReplyBytes) && copy.ask()) {
      feed.ask(wantedBefore);
    }
  }

  private boolean owesRaised() {
    return plan.heir != null
        && !hasListedRaised
        && lastEndMicros == plan.lastEdgeMicros
        && alerts().keeps(lastEndMicros);
  }

  private void charge() {
    backlog.set(feed.heldBytes() + takenBytes);
    holding.set(feed.heldBytes() + takenBytes + listingBytes());
  }

  private void step(Worker.Job<Long> job, long completeBeforeMicros, boolean listsRaised) {
    isStepping = true;
    context.jobs.run(
        isCurrent() ? ViewJobs.Line.CURRENT : ViewJobs.Line.BEHIND,
        plan.outline.name(),
        job,
        openStep -> {
          failure = isDamaged() ? failure : null;
          storedBeforeMicros = completeBeforeMicros;
          takenBytes = 0;
          hasListedRaised |= listsRaised;
          lastEndMicros = plan.startOf(openStep);
          lastEnd.release();
          stepped();
        },
        error -> {
          fail(error);
          stepped();
        });
  }

  private void stepped() {
    isStepping = false;
    if (isClosed) {
      clear();
    }
    goOn();
  }

  /** Comes a while after a round, when that round's alerts have left. */
  private void doUpkeep() {
    if (!isStepping && failure == null && isCurrent()) {
      step(stepper::prepare, storedBeforeMicros, false);
    }
    merge();
  }

  private void merge() {
    if (!isMerging && !isClosed && !isDamaged() && stepper.needsTidying()) {
      isMerging = true;
      ViewPlan present = plan;
      context.jobs.<Boolean>runInSteps(
          ViewJobs.Line.MERGE,
          plan.outline.name(),
          pace -> () -> stepper.tidy(present, pace),
          merged -> {
            isMerging = false;
            merge();
          },
          error -> {
            isMerging = false;
            if (!(error instanceof DiskUnavailableException)) {
              fail(error);
            }
          });
    }
  }

  /**
   * A job that reads its runs has failed. Only damage matters, since nothing waits for that job.
   */
  void readFailed(Exception error) {
    if (error instanceof DamagedException) {
      fail(error);
    }
  }

  private void fail(Exception error) {
    if (failure == null && !(error instanceof ContainedFailure)) {
      LOG.warn(
          "The view {} waits in partition {}: {}",
          plan.outline.name(),
          partition,
          error.getMessage());
    }
    failure = isDamaged() ? failure : error;
    retryAtMicros = context.host.loop().nowMicros() + Timing.RETRY_MICROS;
  }

  void close() {
    isClosed = true;
    upkeep.cancel();
    feed.close();
    lists.clear();
    holding.close();
    backlog.close();
    if (!isStepping) {
      clear();
    }
    context.host.loop().execute(lastEnd::release);
  }

  private void clear() {
    context.jobs.run(
        ViewJobs.Line.BEHIND, plan.outline.name(), stepper::clear, done -> {}, error -> {});
  }
}
