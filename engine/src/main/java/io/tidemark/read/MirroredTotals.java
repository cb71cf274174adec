package io.tidemark.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Mirrors;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Timing;
import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.query.Turns;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of recent totals in a region that has no owner of their partition. While such reads
 * come, the partition's {@linkplain Mirrors mirror} follows all its keys, as one more subscriber,
 * and keeps a {@link TotalsCopy}. A read that the copy can't answer is sent on to the owners.
 */
public final class MirroredTotals implements QueryTransport.Local {
  /** An owner speaks at least every heartbeat, so after two the copy may be behind. */
  private static final long CURRENT_MICROS = 2 * Timing.HEARTBEAT_MICROS;

  /** Finals are kept for so many more windows than were asked for, since clocks differ. */
  private static final int SPARE_WINDOWS = 2;

  private final Host host;
  private final Loop loop;
  private final Settings settings;
  private final Supplier<QuerySender> sender;
  private final ClusterProgress progress;
  private final IntPredicate computes;
  private final QueryTransport.Local owner;
  private final Turns turns;
  private final MemoryBudget.Account account;
  private final Map<Integer, Follower> followers = new TreeMap<>();

  public MirroredTotals(
      Host host,
      Supplier<QuerySender> sender,
      ClusterProgress progress,
      IntPredicate computes,
      QueryTransport.Local owner) {
    this.host = host;
    this.loop = host.loop();
    this.settings = host.layout().settings();
    this.sender = sender;
    this.progress = progress;
    this.computes = computes;
    this.owner = owner;
    this.turns = new Turns(loop);
    this.account = host.memory().open(MemoryBudget.Use.WORK);
  }

  @Override
  public Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.RecentTotals totals) || !isForCopy(totals)) {
      return owner.ask(query, token, waitMicros, reply);
    }
    Read read = new Read(totals, token, reply);
    turns.add(token, read::answer);
    return read;
  }

  private boolean isForCopy(Query.RecentTotals query) {
    long frontier = progress.frontier();
    long oldest = frontier - settings.horizonMicros() - SPARE_WINDOWS * settings.windowMicros();
    return !computes.test(query.partition())
        && frontier > Micros.BEGINNING
        && query.window() > oldest
        && query.window() < Micros.NEVER
        && query.window() == settings.windowOf(query.window())
        && query.firstWindow(settings) > oldest
        && (followers.containsKey(query.partition()) || isMirrorOf(query.partition()));
  }

  private boolean isMirrorOf(int partition) {
    Layout layout = host.layout();
    return IntStream.of(
            Mirrors.withoutOwner(layout, layout.cluster().region(host.self()), partition))
        .anyMatch(node -> node == host.self());
  }

  private long heardSinceMicros() {
    return loop.nowMicros() - settings.paced(CURRENT_MICROS);
  }

  private final class Read implements Cancellable {
    private final Query.RecentTotals query;
    private final String token;
    private final Consumer<Answer> reply;
    private Cancellable sentOn = Cancellable.NOTHING;
    private boolean cancelled;

    Read(Query.RecentTotals query, String token, Consumer<Answer> reply) {
      this.query = query;
      this.token = token;
      this.reply = reply;
    }

    void answer() {
      if (!cancelled) {
        followers
            .computeIfAbsent(query.partition(), Follower::new)
            .answer(query)
            .ifPresentOrElse(reply, () -> sentOn = owner.ask(query, token, 0, reply));
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      sentOn.cancel();
    }
  }

  /** Keeps one partition's copy current, until nobody reads it. */
  private final class Follower {
    private final int partition;
    private final HedgedReads reads = HedgedReads.at(host.self(), host::layout, sender.get(), loop);
    private final Cancellable reviews = loop.every(Timing.EXPIRY_MICROS / 2, this::review);
    private final List<FinalsChain> chains = new ArrayList<>();
    private Cancellable changes = Cancellable.NOTHING;

    /**
     * Null once it has stopped. One that has failed stays a while, so that it is not tried at once.
     */
    private @Nullable TotalsCopy copy;

    private long readAtMicros;
    private long chargedBytes;
    private int mostWindows;
    private long finalsFromMicros = Micros.NEVER;

    Follower(int partition) {
      this.partition = partition;
      this.copy = new TotalsCopy(partition, settings, host.tableHash());
      followChanges(0);
    }

    Optional<Answer> answer(Query.RecentTotals query) {
      if (copy == null) {
        return Optional.empty();
      }
      readAtMicros = loop.nowMicros();
      long first = Math.min(query.firstWindow(settings), settings.windowOf(progress.frontier()));
      // Readers of the open window alone need no finals.
      if (query.last() > Math.max(1, mostWindows)) {
        long until =
            chains.isEmpty()
                ? Micros.NEVER
                : Math.max(
                    finalsFromMicros,
                    chains.get(0).fromMicros - mostWindows * settings.windowMicros());
        chains.removeIf(chain -> chain.fromMicros >= chain.untilMicros);
        chains.add(new FinalsChain(first, until));
        finalsFromMicros = Math.min(finalsFromMicros, first);
        mostWindows = query.last();
      }
      // An owner that is catching up sends changes too, and only it knows what those lack.
      long levelMicros = progress.frontier() - settings.paced(Timing.FAILOVER_MICROS);
      return copy.answer(query, heardSinceMicros())
          .filter(answer -> CompleteBefore.of(answer) >= levelMicros);
    }

    private void followChanges(long token) {
      var query = new Query.Changes(partition, token, KeyFilter.ALL, false);
      changes =
          reads.follow(
              query,
              query.quietMicros(),
              answer -> {
                if (answer instanceof Answer.Changes news && news.fromMicros() < Micros.NEVER) {
                  followChanges(news.token());
                  boolean follows = query.isComparableTo(query.with(news.token(), KeyFilter.ALL));
                  change(kept -> kept.take(news, follows, loop.nowMicros()));
                } else {
                  stop();
                }
              });
    }

    private void change(Consumer<TotalsCopy> change) {
      TotalsCopy kept = requireNonNull(copy);
      change.accept(kept);
      kept.trim(mostWindows + SPARE_WINDOWS, heardSinceMicros());
      charge(kept.memoryBytes());
      if (account.bytes() > host.memory().ceilingBytes(MemoryBudget.Use.WORK) / 2) {
        stop();
      }
    }

    private void charge(long bytes) {
      account.add(bytes - chargedBytes);
      chargedBytes = bytes;
    }

    private void review() {
      long patienceMicros = copy == null ? 3 * Timing.GIVE_UP_MICROS : Timing.EXPIRY_MICROS;
      if (loop.nowMicros() - readAtMicros >= patienceMicros || !isMirrorOf(partition)) {
        stop();
        reviews.cancel();
        followers.remove(partition);
      }
    }

    private void stop() {
      copy = null;
      changes.cancel();
      chains.forEach(chain -> chain.asking.cancel());
      charge(0);
    }

    /** The first has no end. Any other fetches the older windows that a later read wants. */
    private final class FinalsChain {
      final long untilMicros;
      long fromMicros;
      Cancellable asking = Cancellable.NOTHING;

      FinalsChain(long fromMicros, long untilMicros) {
        this.fromMicros = fromMicros;
        this.untilMicros = untilMicros;
        ask();
      }

      private void ask() {
        if (fromMicros < untilMicros) {
          var query = new Query.Finals(partition, fromMicros, Stage.TOTALS_FINAL, KeyFilter.ALL);
          long dueInMicros = fromMicros + settings.windowMicros() - progress.frontier();
          asking = reads.follow(query, Math.max(Timing.RETRY_MICROS, dueInMicros), this::take);
        }
      }

      private void take(Answer answer) {
        if (answer instanceof Answer.Blocks blocks) {
          long from = fromMicros;
          fromMicros = blocks.nextMicros();
          ask();
          change(kept -> kept.take(from, blocks));
        } else {
          stop();
        }
      }
    }
  }
}
