package io.tidemark.server.http.call;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.node.KeyOutcome;
import io.tidemark.node.NodeService;
import io.tidemark.node.NodeStatus;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerRanking;
import io.tidemark.query.FreshRead;
import io.tidemark.query.FreshReader;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.query.TotalsRead;
import io.tidemark.query.TotalsReader;
import io.tidemark.recovery.identity.FoundOutcome;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ViewResult;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.survey.PeerStatus;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The way from any thread onto the node's loop, with the answers as futures. */
public final class EngineGateway implements EventIntake {
  /** Of one token whose reads are late. More would only wait, and delay this node's events. */
  private static final int MOST_FRESH_KEYS = (int) (1_024 * Math.max(2, SharedThreads.cores()));

  public static final ChangeOutcome OVERTAKEN =
      new ChangeOutcome.Rejected("Another change came first.");

  /** A question to our own owner goes to no other, so it needs an end of its own. */
  private static final long LOCAL_TIMEOUT_MICROS = 5 * Micros.SECOND;

  private final NodeContext node;
  private final Host host;
  private final Map<Caller, HedgedReads> reads = new HashMap<>();
  private final Map<Caller, HedgedReads> viewReads = new HashMap<>();
  private final Map<Caller, SharedWindows> windows = new HashMap<>();
  private final Map<Caller, TotalsReader> totalsReaders = new HashMap<>();
  private final Map<Caller, FreshReader> freshReaders = new HashMap<>();

  public EngineGateway(NodeContext node) {
    this.node = node;
    this.host = node.host();
  }

  public static boolean isKnown(long timeMicros) {
    return timeMicros > Micros.BEGINNING / 2;
  }

  @Override
  public Layout layout() {
    return host.layout();
  }

  public Settings settings() {
    return layout().settings();
  }

  @Override
  public Counters counters() {
    return host.counters();
  }

  public Loop loop() {
    return host.loop();
  }

  public int self() {
    return host.self();
  }

  public String name(int number) {
    return layout().cluster().name(number);
  }

  /** Only on the loop. */
  public HedgedReads reads(Caller caller) {
    return reads.computeIfAbsent(caller, this::newReads);
  }

  /** The same for views, so that one that is late makes no node a suspect for other reads. */
  public HedgedReads viewReads(Caller caller) {
    return viewReads.computeIfAbsent(caller, this::newReads);
  }

  private HedgedReads newReads(Caller caller) {
    return HedgedReads.at(self(), this::layout, askerOf(caller), loop())
        .withWallClock(() -> System.currentTimeMillis() * Micros.MILLI);
  }

  private QuerySender askerOf(Caller caller) {
    return node.service().querySender(caller.name());
  }

  /** Only on the loop. */
  public SharedWindows windows(Caller caller) {
    return windows.computeIfAbsent(caller, key -> new SharedWindows(askerOf(caller)));
  }

  /** Only on the loop. */
  public NodeStatus status() {
    return node.service().status();
  }

  /** Only on the loop. See {@link NodeService#whyBehind}. */
  public @Nullable String whyBehind(long window, long waitedMicros) {
    return node.service().whyBehind(window, waitedMicros);
  }

  /** For a task that changes nothing in the engine. If it throws, only its own call fails. */
  public <T> CompletableFuture<T> call(Function<NodeService, T> task) {
    return CompletableFuture.supplyAsync(() -> task.apply(node.service()), loop()::execute);
  }

  /** If the task throws, it may have done half of its work, so the loop stops the node. */
  public <T> CompletableFuture<T> change(Function<NodeService, T> task) {
    return await((service, done) -> done.accept(task.apply(service)));
  }

  /**
   * {@code readBy} needs no check here. It is an earlier schema of this very node, whose layout
   * only grows while its engine runs, and no statement moves a field.
   */
  @Override
  public CompletableFuture<Receipts> submit(EventWriter run, Schema readBy, HttpCall call) {
    return await((service, done) -> service.submit(run.batch(), done));
  }

  /** See {@link NodeService#holdDurably}. */
  public CompletableFuture<Optional<Receipt.Refused>> hold(String name, long from, Caller caller) {
    return await((service, done) -> service.holdDurably(name, from, caller.name(), done));
  }

  public CompletableFuture<ChangeOutcome> propose(MemberChange change) {
    return await((service, done) -> service.propose(change, done));
  }

  @Override
  public CompletableFuture<Boolean> confirmNewest(Schema schema) {
    return await((service, done) -> service.confirmNewest(schema, done));
  }

  /**
   * For a request that changes nothing in that layout. It gives {@link #OVERTAKEN} if the layout
   * has changed meanwhile.
   */
  public CompletableFuture<ChangeOutcome> confirmUnchanged(Layout seen) {
    return this.<Boolean>await(NodeService::confirmNonePending)
        .thenApply(
            isSure -> {
              if (!isSure) {
                return new ChangeOutcome.Unknown(
                    "An earlier change may still take effect, once finals go on. Ask again.");
              }
              return layout().version() == seen.version()
                  ? new ChangeOutcome.Accepted(seen)
                  : OVERTAKEN;
            });
  }

  /** Fails with a problem if this node can't know all of the key's uses. */
  public CompletableFuture<KeyOutcome.Known> readKey(MemberChange.Operation operation, String key) {
    return this.<KeyOutcome>await((service, done) -> service.readKey(operation, key, done))
        .thenApply(EngineGateway::requireKnown);
  }

  /** Likewise. See {@link NodeService#useKey}. */
  public CompletableFuture<KeyOutcome.Known> useKey(MemberChange.KeyUse use) {
    return this.<KeyOutcome>await((service, done) -> service.useKey(use, done))
        .thenApply(EngineGateway::requireKnown);
  }

  private static KeyOutcome.Known requireKnown(KeyOutcome outcome) {
    if (outcome instanceof KeyOutcome.Refused refused) {
      throw Problem.refused(refused.refusal(), refused.detail());
    }
    return (KeyOutcome.Known) outcome;
  }

  /** Fails with a 503 if there may be a newer one, as on a node that is cut off or was emptied. */
  public CompletableFuture<Schema> requireNewest(Schema schema) {
    return confirmNewest(schema)
        .thenApply(
            isNewest -> {
              if (!isNewest) {
                throw Problem.staleSchema();
              }
              return schema;
            });
  }

  /** Gives this node's present schema, once that is in force on all nodes, or else nothing. */
  public CompletableFuture<Optional<Schema>> schemaInForce(long beginMicros) {
    return await(
        (service, done) -> {
          Schema schema = layout().schema();
          service.awaitInForce(
              beginMicros, sure -> done.accept(sure ? Optional.of(schema) : Optional.empty()));
        });
  }

  public CompletableFuture<DiskLoss> considerGone(
      Set<Integer> nodes, DiskLoss.Declaration word, DiskLoss.Telling telling) {
    return await((service, done) -> service.considerGone(nodes, word, telling, done));
  }

  public CompletableFuture<FoundOutcome> found(String code) {
    return await((service, done) -> service.found(code, done));
  }

  public CompletableFuture<FoundOutcome> foundAgain(String code, NamedStore stored) {
    return await((service, done) -> service.foundAgain(code, stored, done));
  }

  /** Gives the reason if that is refused. */
  public CompletableFuture<Optional<String>> adopt(String code) {
    return await((service, done) -> service.adopt(code, done));
  }

  public CompletableFuture<List<PeerStatus>> survey() {
    return await(NodeService::survey);
  }

  /** Heeds the call's {@code wait} and {@code local}. An answer that says no is a problem. */
  public CompletableFuture<Answer> ask(HttpCall call, Query query) {
    return ask(call, query, call.waitMicros());
  }

  public CompletableFuture<Answer> ask(HttpCall call, Query query, long waitMicros) {
    // Off by default, as a node that does not compute the key then refuses. It gives one owner's
    // own answer, a gain that was not measured. Turn it on to compare owners. See
    // journal/independent-check.md.
    boolean local = call.flag("local");
    call.lease().take(Resource.QUERIES, 1);

    return this.<Answer>await(
            (service, done) -> {
              // Dropped once it is answered, or the call would keep every answer until its end.
              AtomicReference<Cancellable> asking = new AtomicReference<>(Cancellable.NOTHING);
              Cancellable stop = () -> asking.getAndSet(Cancellable.NOTHING).cancel();
              Consumer<Answer> reply =
                  answer -> {
                    stop.cancel();
                    done.accept(answer);
                  };
              asking.set(
                  local
                      ? new LocalRead(askerOf(call.caller()), query, waitMicros, reply)
                      : (query.isForViews() ? viewReads(call.caller()) : reads(call.caller()))
                          .ask(query, waitMicros, reply));
              cancelWith(call, stop);
            })
        .thenApply(
            answer -> {
              Problem problem =
                  answer instanceof Answer.Owners owners ? notAnOwner(owners) : problemOf(answer);
              if (problem != null) {
                throw problem;
              }
              call.lease().take(Resource.REPLY_BYTES, memoryOf(answer));
              return answer;
            });
  }

  /** Completes, on the loop, once the read has its results. */
  public CompletableFuture<TotalsRead> fill(HttpCall call, TotalsRead read) {
    call.lease().take(Resource.QUERIES, read.partitions());
    call.lease().take(Resource.REPLY_BYTES, read.memoryBytes());
    return this.<TotalsRead>await(
            (service, done) ->
                totalsReaders
                    .computeIfAbsent(call.caller(), caller -> new TotalsReader(reads(caller)))
                    .start(read, () -> done.accept(read)))
        .thenApply(
            over -> {
              Answer failure = over.failure();
              if (failure != null) {
                throw requireNonNull(problemOf(failure));
              }
              return over;
            });
  }

  /** Completes, on the loop, once the read has its results or a failure. */
  public CompletableFuture<FreshRead> fill(HttpCall call, FreshRead read) {
    call.lease().take(Resource.QUERIES, read.partitions());
    call.lease().take(Resource.REPLY_BYTES, read.memoryBytes());
    return await(
        (service, done) ->
            freshReaders
                .computeIfAbsent(
                    call.caller(), caller -> new FreshReader(viewReads(caller), MOST_FRESH_KEYS))
                .start(read, () -> done.accept(read)));
  }

  /** Roughly what an answer takes on the heap. Those of a fixed size are part of their query. */
  private static long memoryOf(Answer answer) {
    if (answer instanceof Answer.PairPage page) {
      return (page.hasEvents() ? 1_280L : 256L) * page.pairs().size();
    } else if (answer instanceof Answer.Events list) {
      return list.events().stream().mapToLong(event -> 512 + event.fieldsMemoryBytes()).sum();
    } else if (answer instanceof Answer.Page page) {
      return page.block().memoryBytes();
    } else if (answer instanceof Answer.ViewResults page) {
      return page.results().stream().mapToLong(ViewResult::memoryBytes).sum();
    }
    return answer instanceof Answer.Blocks blocks ? ResultBlock.bytesOf(blocks.blocks()) : 0;
  }

  private Problem notAnOwner(Answer.Owners owners) {
    return new Problem(
        421,
        "not-an-owner",
        "%s does not compute that. Ask one of %s, or leave out local=true."
            .formatted(name(self()), owners.nodes().stream().map(this::name).toList()));
  }

  public void cancelWith(HttpCall call, Cancellable work) {
    call.whenOver(() -> loop().execute(work::cancel));
  }

  /** Null for an answer that is no failure. */
  public static @Nullable Problem problemOf(Answer answer) {
    if (answer instanceof Answer.Unavailable unavailable) {
      return Problem.refused(Refusal.UNAVAILABLE, unavailable.detail());
    } else if (answer instanceof Answer.Missing missing) {
      return Problem.refused(Refusal.UNAVAILABLE, missing.detail());
    } else if (answer instanceof Answer.Removed removed) {
      return new Problem(
          410,
          "removed",
          "The 'keep' setting has removed that time. Reads can go on at window "
              + removed.oldestWindow()
              + ".");

    } else if (answer.equals(AlertSubscription.DROPPED) || answer.equals(AlertSubscription.OVER)) {
      return Problem.notFound(((Answer.Invalid) answer).detail());
    } else if (answer instanceof Answer.BeforeStart before) {
      return Problem.notFound(before.detail());
    }
    return answer instanceof Answer.Invalid invalid
        ? Problem.malformed(null, invalid.detail())
        : null;
  }

  /** A question to this node's own owner, which is put again if that cuts a long wait short. */
  private final class LocalRead implements Cancellable {
    private final QuerySender asker;
    private final Query query;
    private final long deadlineMicros;
    private final Consumer<Answer> done;
    private final Cancellable timeout;
    private Cancellable asking = Cancellable.NOTHING;

    LocalRead(QuerySender asker, Query query, long waitMicros, Consumer<Answer> done) {
      this.asker = asker;
      this.query = query;
      this.deadlineMicros = loop().nowMicros() + waitMicros;
      this.done = done;
      timeout =
          loop()
              .schedule(
                  waitMicros + LOCAL_TIMEOUT_MICROS,
                  () -> done.accept(new Answer.Unavailable("This node is too busy. Try again.")));
      ask();
    }

    private void ask() {
      long askedAtMicros = loop().nowMicros();
      asking =
          asker.ask(
              self(),
              query,
              Math.max(0, deadlineMicros - askedAtMicros),
              answer -> {
                long now = loop().nowMicros();
                boolean hasWaited = now - askedAtMicros >= Micros.SECOND;
                boolean isOpen =
                    answer instanceof Answer.Missing || !AnswerRanking.settles(query, answer);
                if (hasWaited && isOpen && now < deadlineMicros) {
                  ask();
                } else {
                  done.accept(answer);
                }
              });
    }

    @Override
    public void cancel() {
      asking.cancel();
      timeout.cancel();
    }
  }

  /** As {@link #change}, for a task that answers later. */
  private <T> CompletableFuture<T> await(BiConsumer<NodeService, Consumer<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop().execute(() -> task.accept(node.service(), result::complete));
    return result;
  }
}
