package io.tidemark.client;

import static io.tidemark.client.Answers.expect;
import static io.tidemark.client.TidemarkException.CLOSED;

import io.tidemark.binary.Frame;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Mirrors;
import io.tidemark.cluster.Schema;
import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshRead;
import io.tidemark.query.FreshReader;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.query.TotalsRead;
import io.tidemark.query.TotalsReader;
import io.tidemark.result.FreshResult;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyTotals;
import io.tidemark.result.ProvisionalKeys;
import io.tidemark.result.Result;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends events to a Tidemark cluster and reads its results, going round nodes that fail.
 *
 * <p>Any thread may use it. It has one thread of its own, which completes its futures and calls its
 * listeners: they must not block.
 *
 * <p>{@link #result}, {@link #pairs}, {@link #events} and {@link #findEvent} fail with an {@link
 * IncompleteException} where an accepted loss has left the answer incomplete.
 */
public final class TidemarkClient implements AutoCloseable {

  private final ClientLoop loop;
  private final ClusterMetadata nodes;
  private final BatchProducer producer;

  /**
   * For events that name no node. It is {@link #producer}, unless this client is behind gateways.
   */
  private final BatchProducer usualProducer;

  private final SchemaFetcher schemas;

  private final long lingerMicros;
  private final Map<Destination, EventAccumulator> batchers = new ConcurrentHashMap<>();
  private final HedgedReads reads;

  /** A view may be late on a sound node, which must not make that a suspect for totals. */
  private final HedgedReads viewReads;

  private final TotalsCalls totals;
  private final FreshReader freshReader;
  private final Set<CompletableFuture<?>> unfinished = ConcurrentHashMap.newKeySet();
  private final Set<ResultStream> streams = ConcurrentHashMap.newKeySet();
  private final Set<AlertStream> alertStreams = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  private TidemarkClient(ClientLoop loop, ClientConfig config, ClusterMetadata.Bootstrap seed) {
    this.loop = loop;
    this.nodes = new ClusterMetadata(loop, config, seed);
    this.producer = new BatchProducer(loop, nodes, config);
    this.usualProducer =
        nodes.gateways().map(gateways -> producer.towards(gateways, config)).orElse(producer);
    this.schemas = new SchemaFetcher(loop, nodes);

    this.lingerMicros = config.linger.toNanos() / 1000;
    this.reads = newReads();
    this.viewReads = newReads();
    this.totals = new TotalsCalls(loop, new TotalsReader(reads));
    this.freshReader = new FreshReader(viewReads);
  }

  private HedgedReads newReads() {
    return new HedgedReads(nodes::layout, nodes.region(), new RemoteQuerySender(nodes), loop)
        .withWallClock(() -> System.currentTimeMillis() * Micros.MILLI);
  }

  /**
   * Learns the cluster from the first seed that answers.
   *
   * @throws WrongSettingsException if that is why every seed failed
   */
  public static TidemarkClient connect(ClientConfig config) throws IOException {
    ClientLoop loop = new ClientLoop();
    try {
      return new TidemarkClient(loop, config, firstIntroduction(loop, config));
    } catch (IOException | RuntimeException e) {
      loop.stop();
      throw e;
    }
  }

  private static ClusterMetadata.Bootstrap firstIntroduction(ClientLoop loop, ClientConfig config)
      throws IOException {
    List<String> failures = new ArrayList<>();
    boolean hopeless = true;
    for (String seed : config.seeds) {
      try {
        return CompletableFuture.supplyAsync(
                () -> ClusterMetadata.introduce(loop, config, seed), loop::execute)
            .join()
            .join();
      } catch (CompletionException e) {
        failures.add(Objects.requireNonNullElse(e.getCause(), e).getMessage());
        hopeless &= e.getCause() instanceof WrongSettingsException;
      }
    }
    String why = "No Tidemark node let this client in. " + String.join(" ", failures);
    throw hopeless ? new WrongSettingsException(why) : new IOException(why);
  }

  /** The newest layout that this client has heard of. It follows changes by itself. */
  public Layout layout() {
    return nodes.layout();
  }

  /**
   * The cluster's fields and views, with every statement that was answered before this call. {@link
   * #layout} has them too, but may be behind. It fails with an {@link UnavailableException} if no
   * node is sure within 5 s.
   */
  public CompletableFuture<Schema> fetchSchema() {
    return onLoop(schemas::fetch);
  }

  /**
   * A field that {@code ALTER TABLE} has added, for {@link Event#with} and {@link Event#get}. If
   * this client has not heard of it, it blocks to ask the cluster.
   *
   * @throws UnavailableException if no node is sure, or it would block the client's own thread
   * @throws TidemarkException if there is no such field
   */
  public AddedField field(String name) {
    return layout()
        .schema()
        .field(name)
        .or(() -> newestSchema().field(name))
        .orElseThrow(
            () ->
                new TidemarkException(
                    "Events have no field '%s'. Add it with ALTER TABLE events ADD COLUMN."
                        .formatted(name)));
  }

  /** The cluster's views, asked for now, in the order of their making. */
  public CompletableFuture<List<ViewOutline>> views() {
    return fetchSchema()
        .thenApply(
            schema -> schema.views().stream().map(view -> ViewOutline.of(schema, view)).toList());
  }

  /**
   * A reader of the results and alerts of the view of this name, in all its versions. It blocks to
   * ask the cluster, so keep the reader. If no node is sure, or on the client's own thread, it
   * takes the view that this client last heard of.
   *
   * @throws UnavailableException if it has then heard of none
   * @throws TidemarkException if there is no such view
   */
  public ViewReader view(String name) {
    return view(name, 0, schema -> ViewOutline.find(schema, name));
  }

  /**
   * As {@link #view(String)}, for a stream that goes on from that position. The view may have been
   * dropped since: its last alerts are still given.
   *
   * @throws TidemarkException if a release before 0.4.0 dropped the view, with alerts after that
   *     position
   */
  public ViewReader view(String name, AlertPosition position) {
    return view(
        name,
        position.view(),
        schema -> {
          if (position.isInForgottenView(schema, name)) {
            throw new TidemarkException(
                "The position is in a view '%s' that was dropped, with any alerts that were unread. To read the one made since, start from AlertPosition.before(0)."
                    .formatted(name));
          }
          return ViewOutline.newest(schema, name);
        });
  }

  private ViewReader view(String name, long leastId, Function<Schema, Optional<ViewOutline>> find) {
    require(nodes.rights().mayRead(), "read");
    Schema newest;
    try {
      newest = newestSchema();
    } catch (UnavailableException unsure) {
      return view(
          find.apply(layout().schema())
              .filter(known -> known.id() >= leastId)
              .orElseThrow(() -> unsure));
    }
    return find.apply(newest)
        .map(this::view)
        .orElseThrow(
            () ->
                new TidemarkException(
                    "There is no view '%s'. Make it with CREATE VIEW.".formatted(name)));
  }

  /** The same for one of {@link #views}. It never blocks. */
  public ViewReader view(ViewOutline outline) {
    return new ViewReader(this, outline);
  }

  /**
   * Up to 256 keys of any views, in their open windows, with all saved events that the owners have.
   * It waits for no final, so a hold does not delay it. The results are provisional, and come in
   * the order of the keys. Calls that are under way together share their queries. In a cut it fails
   * as {@link #totals} does.
   *
   * @throws IllegalArgumentException if a key does not fit its view
   */
  public CompletableFuture<List<FreshResult>> fresh(List<ViewLookUp> keys) {
    return readFresh(List.copyOf(keys), null, false);
  }

  /**
   * The same, with the event that is being scored. It counts once, whether or not it has arrived.
   * This does not send it.
   */
  public CompletableFuture<List<FreshResult>> fresh(List<ViewLookUp> keys, Event inHand) {
    return readFresh(List.copyOf(keys), inHand, false);
  }

  /**
   * As {@link #fresh(List, Event)}, but it also takes the answer of an owner that is cut off.
   * Compare each {@code completeBeforeMicros} with your clock before you trust a zero.
   */
  public CompletableFuture<List<FreshResult>> freshEvenIfStale(
      List<ViewLookUp> keys, @Nullable Event inHand) {
    return readFresh(List.copyOf(keys), inHand, true);
  }

  private CompletableFuture<List<FreshResult>> readFresh(
      List<ViewLookUp> keys, @Nullable Event inHand, boolean allowsStale) {
    require(nodes.rights().mayRead(), "read");
    List<FreshRead.Wanted> wanted = keys.stream().map(ViewLookUp::wanted).toList();
    FreshRead read = new FreshRead(layout(), wanted, inHand);
    return this.<FreshRead>onLoop(
            () -> {
              CompletableFuture<FreshRead> over = new CompletableFuture<>();
              freshReader.start(allowsStale ? read.allowStale() : read, () -> over.complete(read));
              return over;
            })
        .thenCompose(
            over ->
                AlertSubscription.OVER.equals(over.failure())
                    ? fetchSchema()
                        .thenCompose(
                            newest ->
                                keys.stream().map(ViewLookUp::wanted).toList().equals(wanted)
                                    ? resultsOf(over)
                                    : readFresh(keys, inHand, allowsStale))
                    : resultsOf(over));
  }

  private static CompletableFuture<List<FreshResult>> resultsOf(FreshRead read) {
    Answer failure = read.failure();
    if (failure != null) {
      expect(Answer.FreshResults.class, failure);
    }
    return CompletableFuture.completedFuture(read.results());
  }

  private Schema newestSchema() {
    CompletableFuture<Schema> newest = fetchSchema();
    if (loop.isCurrent()) {
      throw new UnavailableException(
          "This client has not heard of that name, and a callback can't wait for the cluster. Try again from another thread.");
    }
    try {
      return newest.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TidemarkException failure ? failure : e;
    }
  }

  /**
   * A node in this client's region, which {@link #send} tries first unless it is behind gateways.
   * It may change as nodes join and leave.
   */
  public int homeNode() {
    return producer.nodeSelector().home();
  }

  /** Those of the members, nearest first. Behind gateways, those that it was given. */
  public List<String> addresses() {
    return nodes.knownAddresses();
  }

  /**
   * Sends the event with others, and again to other nodes until it is saved, refused for good or
   * out of time. It counts once however often it is sent with the same {@code sent}. If it has
   * none, it gets the present, which an {@code Unknown} receipt gives back. Blocks while too much
   * is in flight.
   */
  public CompletableFuture<Receipt> send(Event event) {
    return send(new Destination(usualProducer.nodeSelector().home(), false), event);
  }

  /**
   * The same, starting at a chosen node, such as one that has a {@link #hold}. While that is a
   * member, only it can refuse the event as {@code frontier-passed}. An event that another node's
   * frontier has passed waits for the chosen one until its time is up.
   */
  public CompletableFuture<Receipt> send(int firstNode, Event event) {
    Objects.checkIndex(firstNode, nodes.knownNodes());
    return send(new Destination(firstNode, true), event);
  }

  private CompletableFuture<Receipt> send(Destination destination, Event event) {
    require(nodes.rights().maySend(), "send");

    EventAccumulator batcher =
        batchers.computeIfAbsent(
            destination,
            to -> new EventAccumulator(to.isChosen() ? producer : usualProducer, to, lingerMicros));
    if (!layout().schema().covers(event)) {
      // Its field may be from another client, which has heard more.
      try {
        newestSchema();
      } catch (UnavailableException unsure) {
        return CompletableFuture.completedFuture(
            new Receipt.Refused(
                Refusal.UNAVAILABLE,
                "The event has a field that this client has not heard of. Try again."));
      }
    }
    return batcher.add(event);
  }

  /**
   * Like {@link #send(int, Event)}, for a run that an {@link io.tidemark.event.EventWriter} has
   * written, with {@code sent} set. The caller must not change it afterwards. The events of {@link
   * io.tidemark.event.BusyKeys busy keys} are refused while they fill half of {@code
   * maxBytesInFlight}, and the others are sent.
   *
   * @return false, with nothing sent, if too much is in flight
   */
  public boolean trySend(int firstNode, byte[] run, int count, BatchListener listener) {
    Objects.checkIndex(firstNode, nodes.knownNodes());
    return trySend(producer, new Destination(firstNode, true), run, count, listener);
  }

  /** Whether the first seed that answered is a gateway. */
  public boolean isBehindGateways() {
    return nodes.gateways().isPresent();
  }

  /**
   * Like {@link #trySend}, starting at the gateway with that place among the seeds. The listener is
   * told of places too, which go round the seeds again if those are fewer than three.
   */
  public boolean trySendToGateway(int firstSeed, byte[] run, int count, BatchListener listener) {
    GatewayTargets gateways =
        nodes
            .gateways()
            .orElseThrow(() -> new TidemarkException("This client is not behind gateways."));
    Objects.checkIndex(firstSeed, gateways.links().size());
    return trySend(usualProducer, new Destination(firstSeed, false), run, count, listener);
  }

  private boolean trySend(
      BatchProducer by, Destination first, byte[] run, int count, BatchListener listener) {
    require(nodes.rights().maySend(), "send");
    if (count < 1 || count > Frame.MAX_SUBMIT_EVENTS || run.length > producer.maxBatchBytes()) {
      throw new IllegalArgumentException(
          "The batch has %d events in %d bytes; it needs 1 to %d, in at most %d bytes."
              .formatted(count, run.length, Frame.MAX_SUBMIT_EVENTS, producer.maxBatchBytes()));
    }
    boolean room = by.tryReserve(run.length);
    if (room) {
      by.deliver(first, run, count, true, listener);
    }
    return room;
  }

  /** Whether the token has the right to send events. */
  public boolean maySend() {
    return nodes.rights().maySend();
  }

  /** Whether the token has the right to read. */
  public boolean mayRead() {
    return nodes.rights().mayRead();
  }

  /** Whether the token has the right to place and lift holds. */
  public boolean mayHold() {
    return nodes.rights().mayHold();
  }

  /** Keeps a node's frontier at {@code from}, for events with their own stamps. */
  public CompletableFuture<Held> hold(int node, String name, long from) {
    return hold(node, name, from, false);
  }

  /** The same, but a frontier that has already passed {@code from} is stopped where it is. */
  public CompletableFuture<Held> holdAsFarAs(int node, String name, long from) {
    requireMicros("from", from);
    return hold(node, name, from, true);
  }

  private CompletableFuture<Held> hold(int node, String name, long from, boolean orFrontier) {
    WireWriter request = new WireWriter().string(name).int64(from).bool(orFrontier);
    return onLoop(() -> producer.connectionTo(node).call(Frame.HOLD, request, Held::read));
  }

  /**
   * Has the node {@code through} pass a move on to one that this client can't reach. That places no
   * hold, moves none back, and may be lost, so repeat it. {@link Long#MAX_VALUE} lifts them.
   */
  public CompletableFuture<?> advanceHolds(int through, int node, List<String> names, long from) {
    WireWriter request = new WireWriter().varint(node).list(names, WireWriter::string).int64(from);
    return onLoop(
        () -> producer.connectionTo(through).call(Frame.ADVANCE_HOLDS, request, empty -> true));
  }

  /** From when on that hold still lets events in. Empty if the node has no such hold. */
  public CompletableFuture<OptionalLong> findHold(int node, String name) {
    return askForTime(node, Frame.FIND_HOLD, new WireWriter().string(name));
  }

  /** The names of that node's holds that begin with the prefix. */
  public CompletableFuture<List<String>> listHolds(int node, String prefix) {
    WireWriter request = new WireWriter().string(prefix);
    return onLoop(
        () ->
            producer
                .connectionTo(node)
                .call(Frame.LIST_HOLDS, request, reply -> reply.list(WireReader::string)));
  }

  /** A time that has surely passed, by that node's clock. Empty while it knows none. */
  public CompletableFuture<OptionalLong> readClock(int node) {
    return askForTime(node, Frame.READ_CLOCK, new WireWriter());
  }

  /**
   * The time beyond which that node calls a stamp {@code in-the-future}. Empty while its clock is
   * not trusted.
   */
  public CompletableFuture<OptionalLong> readLatest(int node) {
    return askForTime(node, Frame.READ_LATEST, new WireWriter());
  }

  private CompletableFuture<OptionalLong> askForTime(int node, Frame type, WireWriter request) {
    return onLoop(
        () ->
            producer
                .connectionTo(node)
                .call(
                    type,
                    request,
                    reply -> reply.bool() ? OptionalLong.of(reply.int64()) : OptionalLong.empty()));
  }

  /** Gives whether there was such a hold. */
  public CompletableFuture<Boolean> liftHold(int node, String name) {
    return onLoop(
        () ->
            producer
                .connectionTo(node)
                .call(Frame.LIFT, new WireWriter().string(name), WireReader::bool));
  }

  /** A key's result: final, or as it stands after {@code wait}. */
  public CompletableFuture<Result> result(String key, long window, Duration wait) {
    return ask(new Query.KeyResult(layout().partitionOf(key), key, window), wait)
        .thenApply(answer -> expect(Answer.OneResult.class, answer).result());
  }

  /**
   * The totals of up to 1,000 keys in the {@code last} windows, the open one included, as they
   * stand. They come by key, and then by window, the oldest first. Each has its own status, and an
   * idle key has zeros. Calls that are under way together share their queries, so a call for each
   * key costs the cluster little more than one for all. The call fails while some lane may be
   * saving events that no owner in reach hears of.
   *
   * @throws IllegalArgumentException if a key is malformed, or the windows span more than a horizon
   */
  public CompletableFuture<List<KeyTotals>> totals(Collection<String> keys, int last) {
    require(nodes.rights().mayRead(), "read");
    return totals.start(new TotalsRead(layout(), keys, last));
  }

  /**
   * As {@link #totals}, but it also takes the answer of an owner that is cut off. Compare each
   * {@code completeBeforeMicros} with your clock before you trust a zero.
   */
  public CompletableFuture<List<KeyTotals>> totalsEvenIfStale(Collection<String> keys, int last) {
    require(nodes.rights().mayRead(), "read");
    return totals.start(new TotalsRead(layout(), keys, last).allowStale());
  }

  /**
   * A page of a key's pairs. {@code cursor} is null, or the {@code next} of the page before. Only a
   * null {@code next} ends the list: a page may be short, or empty.
   */
  public CompletableFuture<Answer.PairPage> pairs(
      String key, long window, Grade grade, @Nullable String cursor, int limit) {
    return pairs(key, window, grade, cursor, limit, Duration.ZERO);
  }

  /** The same, with a wait for it to be final, and for the work among millions of events. */
  public CompletableFuture<Answer.PairPage> pairs(
      String key, long window, Grade grade, @Nullable String cursor, int limit, Duration wait) {
    return pairPage(
        new Query.Pairs(
            layout().partitionOf(key), key, window, grade, null, cursor, pageSize(limit)),
        wait);
  }

  /** The same, with both events of each pair. */
  public CompletableFuture<Answer.PairPage> pairsWithEvents(
      String key, long window, Grade grade, @Nullable String cursor, int limit, Duration wait) {
    int partition = layout().partitionOf(key);
    return pairPage(
        new Query.Pairs(partition, key, window, grade, null, cursor, pageSize(limit), false, true),
        wait);
  }

  /**
   * A page of the key's authorizations that have no signal, each with its event. {@code CERTAIN}
   * lists those with no possible pair, {@code LIKELY} those with no likely one, and {@code
   * POSSIBLE} those with no certain one.
   */
  public CompletableFuture<Answer.PairPage> unpaired(
      String key, long window, Grade grade, @Nullable String cursor, int limit, Duration wait) {
    int partition = layout().partitionOf(key);
    return pairPage(
        new Query.Pairs(partition, key, window, grade, null, cursor, pageSize(limit), true, true),
        wait);
  }

  /** An owner gives no more than fits in a page anyway, and a frame can't carry every int. */
  private static int pageSize(int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException(
          "A page's limit must be at least 1, and is " + limit + ".");
    }
    return Math.min(limit, Integer.MAX_VALUE - 1);
  }

  private CompletableFuture<Answer.PairPage> pairPage(Query.Pairs query, Duration wait) {
    return ask(query, wait).thenApply(answer -> expect(Answer.PairPage.class, answer));
  }

  /**
   * A page of a key's counted events in a window: final, or as it stands after {@code wait}. {@code
   * cursor} is null, or the {@code next} of the page before. Only a null {@code next} ends the
   * list.
   */
  public CompletableFuture<Answer.Events> events(
      String key, long window, @Nullable String cursor, int limit, Duration wait) {
    return ask(
            new Query.Events(layout().partitionOf(key), key, window, pageSize(limit), cursor), wait)
        .thenApply(answer -> expect(Answer.Events.class, answer));
  }

  /**
   * The copy of an event that counts. Empty means that it was not saved, and never will be, which
   * only a look-up with {@code sent} can tell, and only once finals are a horizon past that. Until
   * then a copy may be on its way, so if none has come within {@code wait}, the future fails. With
   * null for {@code sent}, the last two horizons are searched, and if the event is not there the
   * future fails with a message that says how far back that was.
   */
  public CompletableFuture<Optional<Answer.Found>> findEvent(
      String key, Kind kind, String id, @Nullable Long sent, Duration wait) {
    return ask(new Query.FindEvent(layout().partitionOf(key), key, kind, id, sent), wait)
        .thenApply(answer -> foundIn(answer, sent));
  }

  static Optional<Answer.Found> foundIn(Answer answer, @Nullable Long sent) {
    if (!(answer instanceof Answer.NotFound absent)) {
      return Optional.of(expect(Answer.Found.class, answer));
    }
    if (sent == null) {
      throw new TidemarkException(
          "No such event is stamped at %d or later. Older events were not searched: give its 'sent'."
              .formatted(absent.lookedFromMicros()));
    }
    if (!absent.isFinal()) {
      throw new TidemarkException(
          "The event is not saved yet, but a copy may be on its way until finals are a horizon past its 'sent'. Ask again, or wait longer.");
    }
    return Optional.empty();
  }

  /** Any query, answered as by {@link HedgedReads#ask}. */
  public CompletableFuture<Answer> ask(Query query, Duration wait) {
    require(nodes.rights().mayRead(), "read");
    return onLoop(
        () -> {
          CompletableFuture<Answer> answer = new CompletableFuture<>();
          (query.isForViews() ? viewReads : reads)
              .ask(query, wait.toNanos() / 1000, answer::complete);
          return answer;
        });
  }

  /**
   * Delivers each final from {@code from} on exactly once, whichever nodes fail meanwhile. If the
   * listener throws, the stream ends with {@link Answer.Invalid}, and its position lies before the
   * final that the listener failed to take.
   *
   * @throws IllegalArgumentException if a time looks like seconds or milliseconds
   */
  public ResultStream subscribe(Interest interest, Position from, Subscription.Listener listener) {
    require(nodes.rights().mayRead(), "read");
    requireMicros("from", from.window());
    requireMicros("to", interest.toMicros());
    var shown = new ProvisionalKeys<Integer>(layout().settings().windowMicros());
    ResultStream stream =
        new ResultStream(
            loop,
            closer ->
                new Subscription(
                    reads,
                    interest,
                    from,
                    interest.shownBefore(
                        System.currentTimeMillis() * Micros.MILLI, layout().settings()),
                    new GuardedListener(listener, shown, closer)));
    streams.add(stream);
    stream.whenOver(() -> streams.remove(stream));
    if (closed) {
      stream.close();
      throw new TidemarkException(CLOSED);
    }
    return stream;
  }

  AlertStream subscribe(ViewOutline view, AlertPosition from, AlertStream.Listener listener) {
    require(nodes.rights().mayRead(), "read");
    requireMicros("from", from.endMicros());
    var stream =
        new AlertStream(
            loop, new AlertSubscription(viewReads, view, from), listener, alertStreams::remove);
    alertStreams.add(stream);
    if (closed) {
      throw new TidemarkException(CLOSED);
    }
    stream.resume();
    return stream;
  }

  /**
   * Connects ahead to this region's nodes or to the gateways, and to the owners that reads and
   * subscriptions ask first.
   */
  public CompletableFuture<Void> warmUp() {
    return onLoop(
        () ->
            CompletableFuture.allOf(
                Stream.concat(
                        nodes
                            .gateways()
                            .map(gateways -> gateways.links().stream())
                            .orElseGet(
                                () ->
                                    Arrays.stream(layout().nodesIn(nodes.region()))
                                        .mapToObj(nodes::forSending)),
                        IntStream.range(
                                0, mayRead() || !isBehindGateways() ? layout().partitions() : 0)
                            .flatMap(this::firstAsked)
                            .mapToObj(nodes::forReading))
                    .map(link -> link.connection().welcome().exceptionally(unreachable -> null))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  private IntStream firstAsked(int partition) {
    return IntStream.concat(
        IntStream.of(reads.nearestOwner(partition), reads.soonestOwner(partition)),
        IntStream.of(Mirrors.of(layout(), nodes.region(), partition)));
  }

  /**
   * Closes the streams. Waits until all that was sent has settled, unless called on the client's
   * own thread.
   */
  @Override
  public void close() {
    closed = true;
    streams.forEach(ResultStream::close);
    alertStreams.forEach(AlertStream::close);
    batchers.values().forEach(EventAccumulator::flush);
    if (loop.isCurrent()) {
      new Thread(this::close, "tidemark-client-close").start();
      return;
    }
    usualProducer.drain();
    producer.drain();
    // A batch frees its room before it gives its receipts.
    loop.awaitPresentTask();
    loop.execute(
        () -> {
          nodes.close(CLOSED);
          totals.close();
          unfinished.forEach(future -> future.completeExceptionally(new TidemarkException(CLOSED)));
          loop.stop();
        });
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> future =
        CompletableFuture.supplyAsync(call, loop::execute).thenCompose(started -> started);
    unfinished.add(future);
    future.whenComplete((result, failure) -> unfinished.remove(future));
    if (closed) {
      future.completeExceptionally(new TidemarkException(CLOSED));
    }
    return future;
  }

  private void require(boolean allowed, String right) {
    if (closed || !allowed) {
      throw new TidemarkException(
          closed ? CLOSED : "The token lacks the right to " + right + ". Use another.");
    }
  }

  private static void requireMicros(String name, long time) {
    String fault = Micros.unitFault(name, time);
    if (fault != null) {
      throw new IllegalArgumentException(fault);
    }
  }
}
