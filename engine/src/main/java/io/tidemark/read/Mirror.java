package io.tidemark.read;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Timing;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Follow;
import io.tidemark.query.NodeBackoff;
import io.tidemark.query.Push;
import io.tidemark.query.PushInbox;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.query.SharedReads;
import io.tidemark.time.Alarm;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Serves the {@link Follow}s that reach this node. It follows each owner once, for the union of its
 * readers' keys, and pushes each reader its own. The owner may be this node's.
 *
 * <p>Nothing here is needed for a right answer. Each push names its position, and a reader whose
 * follow ends or falls silent sends a new one, to any node.
 */
final class Mirror {
  /**
   * A follow ends at the first of these limits, or with an answer from a backlog, and its reader
   * sends a new one. That is all the flow control there is: it bounds what a reader that is slow or
   * gone is sent.
   */
  private static final long FOLLOW_BYTES = 1 << 20;

  private static final long FOLLOW_MICROS = 30 * Micros.SECOND;

  /** Longer than any owner is quiet, and shorter than a reader waits before it asks again. */
  private static final long SILENCE_MICROS = Timing.FAILOVER_MICROS + Timing.RETRY_MICROS;

  /** So large a share is cut out sooner by its partition's own thread, which has the hashes. */
  private static final int MOST_SHARES_CUT_BY_OWNER = 8;

  private static final Answer NO_WAY =
      new Answer.Unavailable("The node that was asked does not hear that owner. Ask another.");

  private final Host host;
  private final Loop loop;
  private final Function<String, QuerySender> senders;
  private final SharedReads shared;
  private final NodeBackoff silentOwners;
  private final Set<Pusher> ofOtherRegions = new LinkedHashSet<>();
  private final Alarm fitnessCheck;
  private BooleanSupplier isCutOff = () -> false;
  private BooleanSupplier isCatchingUp = () -> false;

  /** {@code senders} gives the way to the owners for each token. */
  Mirror(Host host, Function<String, QuerySender> senders) {
    this.host = host;
    this.loop = host.loop();
    this.senders = senders;
    this.silentOwners = new NodeBackoff(loop);
    this.fitnessCheck = new Alarm(loop, this::sendReadersAwayIfUnfit);
    MemoryBudget.Account memory = host.memory().open(MemoryBudget.Use.WORK);
    this.shared =
        new SharedReads(
            loop,
            host.layout().settings().windowMicros(),
            OwnerSource::new,
            bytes -> {
              boolean fits = bytes <= host.memory().reserveBytes(MemoryBudget.Use.WORK) / 4;
              memory.set(fits ? bytes : memory.bytes());
              return fits;
            });
  }

  /** A client may still reach the other regions when this node does not. */
  void refuseWhile(BooleanSupplier isCutOff) {
    this.isCutOff = isCutOff;
  }

  void sendReadersOnWhile(BooleanSupplier isCatchingUp) {
    this.isCatchingUp = isCatchingUp;
  }

  /** {@code reader} is the node that sent the follow, or this one for its clients. */
  Cancellable serve(int reader, Follow follow, String token, Consumer<Push> pushes) {
    int owner = follow.owner();
    if (!host.layout().isMember(owner)
        || (isInOtherRegion(owner) && isCutOff.getAsBoolean())
        || (silentOwners.contains(owner) && !senders.apply(token).isReachable(owner))) {
      return loop.schedule(0, () -> pushes.accept(Push.refusal(NO_WAY)));
    }
    if (isInOtherRegion(owner) && isCatchingUp.getAsBoolean()) {
      return loop.schedule(0, () -> pushes.accept(Push.refusal(Push.CATCHING_UP)));
    }
    int shares = follow.query().keys().shares();
    // Another region's mirror has merged its readers already.
    boolean isAlone =
        owner == host.self()
            && (isInOtherRegion(reader) || (shares > 1 && shares <= MOST_SHARES_CUT_BY_OWNER));
    Pusher pusher = new Pusher(follow, token, isAlone, pushes);
    if (isInOtherRegion(owner)) {
      ofOtherRegions.add(pusher);
      fitnessCheck.ringBy(loop.nowMicros() + Timing.HEARTBEAT_MICROS);
    }
    pusher.ask();
    return pusher;
  }

  boolean isInOtherRegion(int node) {
    Cluster cluster = host.layout().cluster();
    return cluster.region(node) != cluster.region(host.self());
  }

  private void sendReadersAwayIfUnfit() {
    if (isCutOff.getAsBoolean()) {
      List.copyOf(ofOtherRegions).forEach(pusher -> pusher.refuse(NO_WAY));
    } else if (isCatchingUp.getAsBoolean()) {
      List.copyOf(ofOtherRegions).forEach(pusher -> pusher.refuse(Push.CATCHING_UP));
    } else if (!ofOtherRegions.isEmpty()) {
      fitnessCheck.ringBy(loop.nowMicros() + Timing.HEARTBEAT_MICROS);
    }
  }

  /**
   * The owner may reply before it returns, and nothing here expects that. Any other reply goes on
   * at once, since even a timer of no length waits until the loop has read all of its sockets.
   */
  private Cancellable askOwnOwner(String token, Query.Chained query, Consumer<Answer> reply) {
    Cancellable[] replying = {Cancellable.NOTHING};
    boolean[] hasReturned = {false};
    Consumer<Answer> later =
        answer -> {
          if (hasReturned[0]) {
            reply.accept(answer);
          } else {
            replying[0] = loop.schedule(0, () -> reply.accept(answer));
          }
        };
    Cancellable asked = senders.apply(token).ask(host.self(), query, query.quietMicros(), later);
    hasReturned[0] = true;
    return () -> {
      asked.cancel();
      replying[0].cancel();
    };
  }

  /** Walks one follow's chain of queries. */
  private final class Pusher implements Cancellable {
    private final Follow follow;
    private final String token;
    private final boolean isAlone;
    private final Consumer<Push> pushes;
    private final long endMicros = loop.nowMicros() + FOLLOW_MICROS;
    private Query.Chained query;
    private Cancellable asking = Cancellable.NOTHING;
    private boolean isOver;

    /** Where the reader stands. {@link #query} is further on if nothing has changed for it. */
    private long position;

    private long pushedAtMicros = loop.nowMicros();
    private long pushedBytes;

    Pusher(Follow follow, String token, boolean isAlone, Consumer<Push> pushes) {
      this.follow = follow;
      this.token = token;
      this.isAlone = isAlone;
      this.pushes = pushes;
      this.query = follow.query();
      this.position = query.position();
    }

    void ask() {
      if (isAlone) {
        asking = askOwnOwner(token, query, this::onAnswer);
      } else if (asking instanceof SharedReads.Reader answered) {
        asking = answered.askAgainFrom(query.position());
      } else {
        asking = shared.ask(new SharedReads.Ask(follow.owner(), query, token, 0), this::onAnswer);
      }
    }

    private void onAnswer(Answer answer) {
      if (NO_WAY.equals(answer)) {
        refuse(NO_WAY);
        return;
      }
      Optional<Query.Chained> next = query.after(answer);
      query = next.orElse(query);
      if (!isOnlyNewsForOthers(answer)) {
        push(answer, next.isPresent());
      }
      if (!isOver) {
        ask();
      }
    }

    private boolean isOnlyNewsForOthers(Answer answer) {
      return answer instanceof Answer.Changes changes
          && changes.blocks().isEmpty()
          && !query.keys().isAll()
          && loop.nowMicros() - pushedAtMicros < query.quietMicros();
    }

    private void push(Answer answer, boolean canGoOn) {
      pushedAtMicros = loop.nowMicros();
      pushedBytes += AnswerCodec.capacityFor(answer);
      boolean isBacklog =
          answer instanceof Answer.Blocks blocks
              && blocks.nextMicros() - position
                  > Math.max(Micros.SECOND, host.layout().settings().windowMicros());
      boolean goesOn =
          canGoOn
              && !isBacklog
              && follow.standing()
              && pushedBytes < FOLLOW_BYTES
              && pushedAtMicros < endMicros;
      Push push = new Push(goesOn ? Push.Kind.MORE_FOLLOW : Push.Kind.LAST, position, answer);
      position = query.position();
      if (!goesOn) {
        cancel();
      }
      pushes.accept(push);
    }

    void refuse(Answer why) {
      if (!isOver) {
        cancel();
        pushes.accept(Push.refusal(why));
      }
    }

    @Override
    public void cancel() {
      isOver = true;
      asking.cancel();
      ofOtherRegions.remove(this);
    }
  }

  /** Gets one group's answers from the owner that its readers have chosen. */
  private final class OwnerSource implements SharedReads.Source {
    private String token = "";
    private final PushInbox inbox =
        new PushInbox(
            loop, (follow, pushes) -> senders.apply(token).follow(follow.owner(), follow, pushes));

    @Override
    public Cancellable ask(SharedReads.Ask ask, Consumer<Answer> reply) {
      token = ask.token();
      return ask.owner() == host.self()
          ? askOwnOwner(token, ask.query(), reply)
          : new TimedAsk(inbox, ask, reply);
    }

    @Override
    public void cancel() {
      inbox.cancel();
    }
  }

  /** An ask to another node, which ends with {@link #NO_WAY} if that stays silent. */
  private final class TimedAsk implements Cancellable {
    private final int owner;
    private final Consumer<Answer> reply;
    private final Cancellable timer;
    private final Cancellable asked;

    TimedAsk(PushInbox inbox, SharedReads.Ask ask, Consumer<Answer> reply) {
      this.owner = ask.owner();
      this.reply = reply;
      this.timer = loop.schedule(SILENCE_MICROS, this::onSilence);
      this.asked = inbox.ask(owner, ask.query(), this::end);
    }

    private void onSilence() {
      silentOwners.failed(owner);
      end(NO_WAY);
    }

    private void end(Answer answer) {
      cancel();
      reply.accept(answer);
    }

    @Override
    public void cancel() {
      timer.cancel();
      asked.cancel();
    }
  }
}
