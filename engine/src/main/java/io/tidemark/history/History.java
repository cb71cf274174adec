package io.tidemark.history;

import static java.util.Objects.requireNonNull;

import io.tidemark.history.Message.Excerpt;
import io.tidemark.history.Message.Fetch;
import io.tidemark.history.Message.Inventory;
import io.tidemark.history.Message.Survey;
import io.tidemark.history.cold.ColdContext;
import io.tidemark.history.cold.ColdSeries;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.ColdSync;
import io.tidemark.history.cold.SeriesSnapshot;
import io.tidemark.history.cold.StoredFrontiers;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.Permits;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a node's history. It keeps each series as complete as the node's duty demands, and gives
 * other nodes what they lack. It belongs to the node's loop.
 *
 * <p>The node opens it, the users of each kind of series {@link #register} their rules, and the
 * node then calls {@link #start}.
 *
 * <p>Archives can be copied or computed again, so one that can't be read does not end a start. It
 * is loaded later. Until then nothing is done to it, and other nodes get no answer about it.
 */
public final class History {
  private static final Logger LOG = LoggerFactory.getLogger(History.class);

  /** Requests beyond these are dropped, and their senders ask another node. */
  private static final int MAX_OPEN_FETCHES = 64;

  private final Host host;
  private final Context context;
  private final Worker reader;
  private final Scrubber scrubber;
  private final SortedMap<SeriesId, Catalog> catalogs = new TreeMap<>();
  private final Map<SeriesId, Series> series = new TreeMap<>();
  private final Map<SeriesKind, SeriesRules> rules = new EnumMap<>(SeriesKind.class);

  /** Makes this process's revisions differ from those of any other. */
  private final long revisionBase;

  private NodeConditions conditions = new NodeConditions(node -> false, node -> false, () -> false);
  private int openFetches;

  /** Whether every series on the disk has a catalog. */
  private boolean isListed;

  /** As {@link #restoreRemoved} was given it, for the catalogs that are loaded after that. */
  private long keptFromMicros = Micros.NEVER;

  /** Whether this is a node without the setting {@code cold}. */
  private final boolean lacksColdStore;

  private History(
      Host host, Optional<ColdContext> cold, Supplier<Permits> permits, boolean lacksColdStore) {
    this.lacksColdStore = lacksColdStore;
    this.host = host;
    reader = host.worker("history-reads", host.loop());
    scrubber = new Scrubber(host, reader, catalogs.values());
    revisionBase = host.random().nextLong();
    Worker writer = host.worker("history-writes", host.loop());
    context =
        new Context(
            host,
            () -> conditions,
            writer,
            new CopyPace(host),
            new HashSet<>(),
            cold,
            this::laneHolders,
            permits);
  }

  /** Loads every catalog that the disk lets it read just now. It blocks, and uses no cold store. */
  public static History open(Host host) throws IOException {
    return load(new History(host, Optional.empty(), () -> Permits.ALL, false));
  }

  /**
   * The same with the host's cold store, if it has one. No call goes there before {@link #enter}.
   * If it has none, all that was left to a store is a gap.
   */
  public static History open(
      Host host, Supplier<ColdStore.Description> cluster, Supplier<Permits> permits)
      throws IOException {
    return load(
        new History(host, ColdContext.of(host, cluster), permits, host.coldStore().isEmpty()));
  }

  private static History load(History history) throws IOException {
    try {
      history.addCatalogs(Catalog.list(history.host.disk()));
    } catch (DiskUnavailableException e) {
      warnUnreadable(SeriesId.ROOT, e);
    }
    for (Catalog catalog : history.catalogs.values()) {
      try {
        history.load(catalog, Micros.NEVER);
      } catch (DiskUnavailableException e) {
        warnUnreadable(catalog.id().folder(), e);
      }
    }
    return history;
  }

  private void load(Catalog catalog, long keptFrom) throws IOException {
    catalog.load(keptFrom);
    if (lacksColdStore && !catalog.coverage().cold().isEmpty()) {
      LOG.warn(
          "This node has left some of {} to the cold store, and the setting cold is not set. So it lacks {}.",
          catalog.id(),
          catalog.coverage().cold());
      catalog.forgetCold();
    }
  }

  /**
   * Loads the lanes that {@link #open} could not, or fails. A journal needs them all. It blocks.
   */
  public void requireLanes() throws IOException {
    if (!isListed) {
      addCatalogs(Catalog.list(host.disk()));
    }
    for (Catalog catalog : catalogs.values()) {
      if (catalog.id().kind() == SeriesKind.LANE && !catalog.isLoaded()) {
        load(catalog, keptFromMicros);
      }
    }
  }

  private void addCatalogs(List<SeriesId> onDisk) {
    onDisk.forEach(
        id -> catalogs.putIfAbsent(id, Catalog.unloaded(host.disk(), id, coldSeries(id))));
    isListed = true;
  }

  private static void warnUnreadable(String folder, DiskUnavailableException e) {
    LOG.warn("{} can't be read just now, and is tried again: {}", folder, e.getMessage());
  }

  /** Tries what is left again and again, in jobs of which none waits for another's success. */
  private void loadRest() {
    List<Catalog> rest = catalogs.values().stream().filter(one -> !one.isLoaded()).toList();
    if (isListed && rest.isEmpty()) {
      return;
    }
    if (!isListed) {
      reader.attempt(() -> Catalog.list(host.disk()), this::addCatalogs, failure -> {});
    }
    long keptFrom = keptFromMicros;
    for (Catalog catalog : rest) {
      reader.attempt(
          () -> {
            load(catalog, keptFrom);
            return catalog.id().folder();
          },
          folder -> LOG.info("{} has now been read.", folder),
          failure -> {});
    }
    // Jobs run in order, so no catalog is loaded twice.
    reader.submit(() -> rest, tried -> host.loop().schedule(Worker.RETRY_MICROS, this::loadRest));
  }

  /**
   * Makes a gap of each removal that the cluster's {@code removed_before}, as this disk has it,
   * does not explain. It blocks, and belongs before the first read.
   */
  public void restoreRemoved(long removedBeforeMicros) throws IOException {
    keptFromMicros = removedBeforeMicros;
    for (Catalog catalog : catalogs.values().stream().filter(Catalog::isLoaded).toList()) {
      try {
        catalog.restoreRemoved(keptFromMicros);
      } catch (DiskUnavailableException e) {
        if (catalog.id().kind() == SeriesKind.LANE) {
          throw e;
        }
        warnUnreadable(catalog.id().folder(), e);
      }
    }
  }

  public void register(SeriesKind kind, SeriesRules rulesOfKind) {
    rules.put(kind, rulesOfKind);
  }

  /** Begins to copy, to scrub and to delete. */
  public void start(NodeConditions conditionsOfNode) {
    conditions = conditionsOfNode;
    host.loop().every(context.paced(Timing.HEARTBEAT_MICROS), this::tick);
    scrubber.start();
    loadRest();
  }

  /**
   * It is empty at first if the disk has nothing of the series, and the same object ever after. The
   * first job that uses an archive's must call {@link Catalog#requireLoaded}.
   */
  public Catalog catalog(SeriesId id) {
    return catalogs.computeIfAbsent(id, this::newCatalog);
  }

  private Catalog newCatalog(SeriesId id) {
    return isListed
        ? new Catalog(host.disk(), id, coldSeries(id))
        : Catalog.unloaded(host.disk(), id, coldSeries(id));
  }

  private Optional<ColdSeries> coldSeries(SeriesId id) {
    return context.cold().map(cold -> cold.series(id));
  }

  /** As {@link #catalog}, but a question about a series does not make the node keep one. */
  Catalog catalogOrEmpty(SeriesId id) {
    return catalogs.containsKey(id) ? catalog(id) : new Catalog(host.disk(), id);
  }

  /** Empty if this node has nothing to do with the series. */
  Optional<SeriesRules> rulesOf(SeriesId id) {
    return series(id).map(one -> rules.get(id.kind()));
  }

  /** This node has left no later window of the partition to the cold store. */
  public long coldUntilMicros(int partition) {
    return catalogOrEmpty(SeriesId.archive(partition)).coverage().cold().end();
  }

  /** Every series that has a catalog. */
  public List<SeriesId> ids() {
    return List.copyOf(catalogs.keySet());
  }

  boolean isLoaded(SeriesId id) {
    return catalogs.containsKey(id) ? catalog(id).isLoaded() : isListed;
  }

  /** The lanes or partitions that have a catalog. */
  public List<Integer> numbers(SeriesKind kind) {
    return catalogs
        .subMap(new SeriesId(kind, 0), new SeriesId(kind, Integer.MAX_VALUE))
        .keySet()
        .stream()
        .map(SeriesId::number)
        .toList();
  }

  /** Applies {@code removed_before}: no gap that ends before it is filled. It deletes nothing. */
  public void markRemovedBefore(SeriesKind kind, long micros) {
    for (int number : numbers(kind)) {
      series(new SeriesId(kind, number)).ifPresent(one -> one.policy().markRemovedBefore(micros));
    }
  }

  /**
   * The cluster's {@code removed_before} is at least this, even if no node remembers it: a manifest
   * says so, or this disk has removed entries of which no copy is left.
   */
  public long foundRemovedBeforeMicros() {
    return series.values().stream()
        .mapToLong(Series::foundRemovedBeforeMicros)
        .reduce(Micros.BEGINNING, Math::max);
  }

  /** Earlier windows can't be computed again, so they are given up if no node has them. */
  public void noteUncomputableBefore(SeriesId id, long window) {
    series(id).ifPresent(one -> one.policy().noteUncomputableBefore(window));
  }

  /** Deletes the files that lie wholly before a time, which {@code removed_before} has passed. */
  public void removeBefore(SeriesKind kind, long micros) {
    for (int number : numbers(kind)) {
      series(new SeriesId(kind, number)).ifPresent(one -> one.policy().keepFrom(micros));
    }
  }

  /** Applies {@code keep_local}: files that lie wholly before that time go once they are cold. */
  public void keepLocalFrom(SeriesKind kind, long micros) {
    for (int number : numbers(kind)) {
      series(new SeriesId(kind, number)).ifPresent(one -> one.policy().keepLocalFrom(micros));
    }
  }

  /** Begins to use the cold store, once it is confirmed which cluster this node belongs to. */
  public void enter(int identity) {
    context.cold().ifPresent(cold -> cold.store().enter(identity));
  }

  public Optional<ColdStore> coldStore() {
    return context.cold().map(ColdContext::store);
  }

  /** The same for a reader in a job, who must open no other series. */
  public Catalogs coldCatalogOf(SeriesId id) {
    Optional<ColdSeries> stored = coldSeries(id);
    return same -> Catalog.forReader(Optional.empty(), id, stored);
  }

  /** A job that reads what the cold store has of any series. There must be a store. */
  public Supplier<SeriesSnapshot> coldSnapshot(SeriesId id) {
    ColdSeries stored = coldSeries(id).orElseThrow();
    return () -> new SeriesSnapshot(stored);
  }

  /** Empty without a cold store. Each has a worker of its own. */
  public Optional<StoredFrontiers> newStoredFrontiers(
      IntSupplier identity, Function<ColdStore, StoredFrontiers.Heirs> heirs) {
    return context
        .cold()
        .map(
            cold ->
                new StoredFrontiers(
                    cold,
                    host.worker("cold-witness", host.loop()),
                    identity,
                    heirs.apply(cold.store())));
  }

  /** Uploads what the cold store lacks now, and not at the end of the period. */
  public void hurryUploads() {
    coldSyncs().forEach(ColdSync::hurry);
  }

  /**
   * For an operator who may be about to discard this disk: a manifest is only a claim, so {@link
   * #coldStatus} reaches the present only once the objects of the disk's files have been listed.
   */
  public void confirmUploads() {
    long presentMicros = latestMicros();
    coldSyncs().forEach(sync -> sync.confirm(presentMicros));
  }

  private long latestMicros() {
    return catalogs.values().stream()
        .mapToLong(one -> one.coverage().end().latestMicros())
        .max()
        .orElse(Micros.BEGINNING);
  }

  /** Empty without a cold store. */
  public Optional<ColdStatus> coldStatus() {
    var own = new ColdStatus(latestMicros(), 0, List.of());
    return context
        .cold()
        .map(cold -> coldSyncs().map(ColdSync::status).reduce(own, ColdStatus::and));
  }

  /**
   * What this node has found the cold store to have lost: of a lane, entries whose loss has not
   * been accepted, and of an archive, windows that can't be computed again.
   */
  public Ranges lostByColdStore(SeriesId id) {
    return series(id).flatMap(Series::cold).map(ColdSync::lostForGood).orElse(Ranges.NONE);
  }

  private Stream<ColdSync> coldSyncs() {
    return List.copyOf(catalogs.keySet()).stream()
        .flatMap(id -> series(id).flatMap(Series::cold).stream());
  }

  /**
   * Windows that this node has, but should compute again, since they can't go to the cold store
   * without a second author. A draft of them is read, and then discarded.
   */
  public Ranges unwitnessed(SeriesId id) {
    return witnesses(id).map(Witnesses::wanted).orElse(Ranges.NONE);
  }

  /** Earlier windows can't be computed again, so they go to the cold store as they are. */
  public void doWithoutWitnessBefore(SeriesId id, long micros) {
    witnesses(id).ifPresent(one -> one.giveUpBefore(micros));
  }

  private Optional<Witnesses> witnesses(SeriesId id) {
    return series(id).flatMap(Series::cold).map(ColdSync::witnesses);
  }

  /** A reader was turned away. While it keeps asking, that range goes first, on a stand-in too. */
  public void await(SeriesId id, Range range) {
    await(id, range, Micros.BEGINNING);
  }

  /** The same for a reader that starts at a time, and so needs no gap that ends before it. */
  public void await(SeriesId id, Range range, long fromMicros) {
    series(id).ifPresent(one -> one.policy().await(range, fromMicros));
  }

  /** Whether a reader waits for any of that range. */
  public boolean isAwaited(SeriesId id, Range range) {
    return series(id).filter(one -> one.policy().awaited().overlaps(range)).isPresent();
  }

  /** The gaps and the known damage, less the accepted losses. A former node lacks nothing. */
  public Ranges lacking(SeriesId id) {
    return series(id).map(Series::lacking).orElse(Ranges.NONE);
  }

  /** The same with the accepted losses. */
  public Ranges absent(SeriesId id) {
    return series(id).map(Series::absent).orElse(Ranges.NONE);
  }

  /** In words, why this node can't vouch for history that it is not known to lack. */
  public List<String> doubts() {
    return catalogs.keySet().stream()
        .flatMap(id -> series(id).flatMap(Series::doubt).stream())
        .toList();
  }

  public ScrubProgress scrubProgress(SeriesKind kind) {
    return scrubber.progress(kind);
  }

  /** Whether this is a proper node of the series, or has stood in for {@code copy_delay}. */
  public boolean mustHaveAll(SeriesId id) {
    return series(id).filter(one -> one.policy().mustHaveAll()).isPresent();
  }

  /** What is being done about what is {@link #lacking}, as the end of a sentence that names it. */
  public String prospect(SeriesId id) {
    return series(id).map(Series::prospect).orElse("and does not know yet who has them");
  }

  /** What should be copied now, but no node offers, though every member has been asked twice. */
  public Ranges unavailable(SeriesId id) {
    return series(id).map(Series::unavailable).orElse(Ranges.NONE);
  }

  /** Whether some of it is {@link #unavailable}, and any cold store has been seen to lack that. */
  public boolean isPartlyNowhere(SeriesId id) {
    return series(id).filter(Series::isPartlyNowhere).isPresent();
  }

  /** The limit of {@code copy_mb_per_s}, for others who read old history. */
  public Throttle throttle() {
    return context.pace().steadyThrottle();
  }

  /** Old history is copied more slowly while live work waits here, or at a source. */
  public void yieldTo(IntPredicate isStrained) {
    context.pace().yieldTo(isStrained);
  }

  public void receive(int from, WireReader in) {
    SeriesId id = SeriesId.read(in);
    Message message = Message.read(in);
    if (!isLoaded(id)) {
      // An empty inventory would let the asker give up history that this disk may have.
      return;
    }
    if (message instanceof Survey survey) {
      host.network().send(from, inventory(id, survey).toBytes(id), 0);
    } else if (message instanceof Fetch fetch) {
      answer(from, id, fetch);
    } else if (message instanceof Inventory inventory) {
      series(id).ifPresent(one -> one.onInventory(from, inventory));
    } else if (message instanceof Excerpt excerpt) {
      series(id).ifPresent(one -> one.onExcerpt(from, excerpt));
    } else if (message instanceof Message.Inquiry inquiry) {
      inquiry
          .range()
          .ifPresent(
              range -> series(id).flatMap(Series::cold).ifPresent(one -> one.onInquiry(range)));
      answer(from, id, inquiry);
    } else if (message instanceof Message.Statement statement) {
      series(id).flatMap(Series::cold).ifPresent(one -> one.onStatement(from, statement));
    }
  }

  /** It needs no cold store of its own. A disk that can't be read just now bears no witness. */
  private void answer(int asker, SeriesId id, Message.Inquiry inquiry) {
    if (openFetches >= MAX_OPEN_FETCHES || !rules.containsKey(id.kind())) {
      return;
    }
    openFetches++;
    Catalog catalog = catalogOrEmpty(id);
    SeriesRules rulesOfKind = requireNonNull(rules.get(id.kind()));
    Optional<Range> range = inquiry.range().filter(unused -> id.kind().positionsAreTimes());
    long maxBytes = 2L * host.tuning().get(SizeLimit.COLD_PIECE_BYTES);

    Consumer<Testimony> reply =
        has -> send(asker, new Message.Statement(inquiry.id(), has).toBytes(id));
    reader.attempt(
        () ->
            range.isEmpty()
                ? Testimony.NONE
                : Testimony.of(catalog, rulesOfKind, range.get(), maxBytes),
        reply,
        failure -> reply.accept(Testimony.NONE));
  }

  private Inventory inventory(SeriesId id, Survey survey) {
    Catalog catalog = catalogOrEmpty(id);
    rulesOf(id).ifPresent(one -> one.onWanted(id.number()));
    Coverage coverage = catalog.coverage();
    Series own = series.get(id);
    return new Inventory(
        survey.id(),
        host.layout().version(),
        coverage.removed(),
        coverage.local().without(catalog.damaged()).without(catalog.unreadable()),
        coverage.cold(),
        catalog.doubtful().with(own == null ? Ranges.NONE : own.policy().takenWithoutRoom()),
        coverage.unagreedRemoval());
  }

  private int[] laneHolders() {
    SeriesRules lanes = requireNonNull(rules.get(SeriesKind.LANE));
    return IntStream.range(0, host.layout().cluster().size())
        .flatMap(lane -> IntStream.of(lanes.properNodes(lane)))
        .distinct()
        .filter(conditions.isGone().negate())
        .toArray();
  }

  /** A disk that can't be read just now gives an empty excerpt. */
  private void answer(int asker, SeriesId id, Fetch fetch) {
    if (openFetches >= MAX_OPEN_FETCHES
        || host.network().bulkBacklogBytes(asker) >= 2 * host.busyLinkBytes()) {
      return;
    }
    openFetches++;
    Catalog catalog = catalogOrEmpty(id);
    int maxBytes = fetch.urgency().speed * host.tuning().get(SizeLimit.HISTORY_REPLY_BYTES);
    int partBytes = host.tuning().get(SizeLimit.HISTORY_PART_BYTES);
    byte[] nothing = new Excerpt(fetch.id(), 0, List.of(), Optional.empty()).toBytes(id);
    reader.attempt(
        () -> {
          long revision = revisionBase + catalog.revision();
          Excerpt excerpt = ExcerptReader.read(catalog, fetch, revision, maxBytes, partBytes);
          boolean isOfOneCopy = revision == revisionBase + catalog.revision();
          return isOfOneCopy ? excerpt.toBytes(id) : nothing;
        },
        message -> send(asker, message),
        failure -> send(asker, nothing));
  }

  private void send(int asker, byte[] excerpt) {
    openFetches--;
    host.network().sendBulk(asker, excerpt);
  }

  private void tick() {
    for (SeriesId id : List.copyOf(catalogs.keySet())) {
      series(id).ifPresent(Series::tick);
      if (series(id).flatMap(Series::cold).filter(ColdSync::takeNewLoss).isPresent()) {
        // Harm seldom ends with one object, and an operator should have to accept a loss only once.
        coldSyncs().forEach(ColdSync::search);
      }
    }
  }

  /**
   * Empty for a series without a loaded catalog or rules, and for one that the layout does not know
   * yet.
   */
  private Optional<Series> series(SeriesId id) {
    int count =
        id.kind() == SeriesKind.LANE ? host.layout().cluster().size() : host.layout().partitions();
    if (id.number() >= count
        || !catalogs.containsKey(id)
        || !isLoaded(id)
        || !rules.containsKey(id.kind())) {
      return Optional.empty();
    }
    return Optional.of(
        series.computeIfAbsent(
            id, first -> new Series(context, catalog(id), rules.get(id.kind()))));
  }
}
