package io.tidemark.cli.demo;

import io.tidemark.client.BatchListener;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Made-up card traffic, sent to any gateway, or else to any node, and a record of its receipts. */
final class DemoLoad {
  /** Authorizations and their cents. A doubtful one may or may not have been saved. */
  record ReceiptTotals(
      long saved, long cents, long doubtful, long doubtfulCents, long lastWindow) {}

  static final String BUSIEST = "corner-cafe";

  private static final List<String> NAMED =
      List.of(
          ("corner-cafe harbor-fuel north-grocer city-transit blue-airline pixel-games"
                  + " green-pharmacy river-books metro-cinema daily-bakery summit-sports elm-florist")
              .split(" "));
  private static final int MERCHANTS = 200;
  private static final int CARDS = 1_000_000;
  private static final int TICKS_PER_SECOND = 50;

  private final TidemarkClient client;
  private final AddedField card;
  private final int gateways;
  private final int eventsPerSecond;

  /** The merchant of each stolen card that is still to be tried. */
  private final Queue<String> attacked = new ConcurrentLinkedQueue<>();

  private final SplittableRandom random = new SplittableRandom();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Tells these events from any that the user sends, whatever their keys. */
  private final String idPrefix = "demo-%04x-".formatted(random.nextInt(1 << 16));

  private long ticks;
  private long made;
  private ReceiptTotals receiptTotals = new ReceiptTotals(0, 0, 0, 0, Micros.BEGINNING);
  private int unsettled;

  DemoLoad(TidemarkClient client, int gateways, int eventsPerSecond) {
    this.gateways = gateways;
    this.client = client;
    this.card = client.field("card");
    this.eventsPerSecond = eventsPerSecond;
  }

  boolean hasMade(Event event) {
    return event.id().startsWith(idPrefix);
  }

  void start() {
    timer.scheduleAtFixedRate(this::tick, 0, 1000 / TICKS_PER_SECOND, TimeUnit.MILLISECONDS);
  }

  /** Adds a small payment with a new card to each of the next ticks. */
  void tryCards(String merchant, int cards) {
    attacked.addAll(Collections.nCopies(cards, merchant));
  }

  /** Returns once every event has its receipt. */
  ReceiptTotals stop() throws InterruptedException {
    timer.shutdown();
    timer.awaitTermination(1, TimeUnit.MINUTES);
    synchronized (this) {
      while (unsettled > 0) {
        wait();
      }
      return receiptTotals;
    }
  }

  private void tick() {
    ticks++;
    long now = System.currentTimeMillis() * Micros.MILLI;
    List<Event> events = new ArrayList<>();
    EventWriter run = new EventWriter(4096);
    while (made < ticks * eventsPerSecond / TICKS_PER_SECOND) {
      events.add(next().withSent(now));
    }
    String victim = attacked.poll();
    if (victim != null) {
      String stolen = "stolen-" + ticks;
      events.add(
          Event.authorization(idPrefix + stolen, victim, random.nextLong(1, 100))
              .with(card, stolen)
              .withSent(now));
    }
    events.forEach(run::add);

    synchronized (this) {
      if (!events.isEmpty() && trySend(run, done -> settle(events, done))) {
        unsettled++;
      }
    }
  }

  private boolean trySend(EventWriter run, BatchListener listener) {
    return gateways > 0
        ? client.trySendToGateway(random.nextInt(gateways), run.toBytes(), run.count(), listener)
        : client.trySend(
            random.nextInt(client.layout().cluster().size()), run.toBytes(), run.count(), listener);
  }

  /** A few merchants are busy, and most are quiet. */
  private Event next() {
    int rank = (int) Math.pow(MERCHANTS, random.nextDouble()) - 1;
    String key = rank < NAMED.size() ? NAMED.get(rank) : "shop-" + rank;
    made++;
    return random.nextBoolean()
        ? Event.authorization(idPrefix + made, key, random.nextLong(100, 20_000))
            .with(card, "c" + random.nextInt(CARDS))
        : Event.signal(idPrefix + made, key);
  }

  private synchronized void settle(List<Event> events, Receipts receipts) {
    for (int i = 0; i < events.size(); i++) {
      if (events.get(i).kind() == Kind.AUTHORIZATION) {
        receiptTotals = with(events.get(i).amount(), receipts.get(i), receiptTotals);
      }
    }
    unsettled--;
    notifyAll();
  }

  private ReceiptTotals with(long cents, Receipt receipt, ReceiptTotals old) {
    if (receipt instanceof Receipt.Saved saved) {
      long window =
          Math.max(old.lastWindow, saved.stamp().window(client.layout().settings().windowMicros()));
      return new ReceiptTotals(
          old.saved + 1, old.cents + cents, old.doubtful, old.doubtfulCents, window);
    }
    return receipt instanceof Receipt.Unknown
        ? new ReceiptTotals(
            old.saved, old.cents, old.doubtful + 1, old.doubtfulCents + cents, old.lastWindow)
        : old;
  }
}
