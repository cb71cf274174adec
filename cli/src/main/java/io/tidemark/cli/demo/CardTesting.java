package io.tidemark.cli.demo;

import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.use.TextFormats;
import io.tidemark.client.AlertStream;
import io.tidemark.client.TidemarkClient;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.ViewResult;
import io.tidemark.server.local.LocalCluster;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** The demo's attack, and the view that catches it. */
final class CardTesting implements AlertStream.Listener {
  private static final String VICTIM = "pixel-games";
  private static final int CARDS = 400;
  private static final String SQL =
      """
      ALTER TABLE events ADD COLUMN card STRING;

      CREATE VIEW card_testing AS
      SELECT key, COUNT(DISTINCT card) AS cards
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '5' SECONDS))
      WHERE amount BETWEEN 0 AND 99
      GROUP BY key, window_start, window_end
      HAVING cards >= 50;
      """;

  private final Consumer<String> screen;

  private CardTesting(Consumer<String> screen) {
    this.screen = screen;
  }

  static void makeView(LocalCluster local, PrintWriter log) {
    new MembersClient(local.addresses(), local.token(), local.sslContext())
        .runSql(SQL.getBytes(StandardCharsets.UTF_8), "demo", log);
  }

  static AlertStream watch(TidemarkClient client, Consumer<String> screen) {
    return client.view("card_testing").subscribe(AlertPosition.before(0), new CardTesting(screen));
  }

  /** Tells what has happened. */
  static String attack(DemoLoad load) {
    load.tryCards(VICTIM, CARDS);
    return "A thief tries %d stolen cards at %s, each for under 1.00, through all nodes. The view card_testing alerts at 50 in 5 s."
        .formatted(CARDS, VICTIM);
  }

  @Override
  public void onAlert(ViewResult alert) {
    Bounds cards = alert.values().get(0);
    screen.accept(
        ">>> %s: card testing at %s. %s cards (%s to %s) in the 5 s up to %s."
            .formatted(
                alert.grade() == AlertGrade.NONE ? "CLEARED" : "ALERT, " + alert.grade().code(),
                alert.key().values().get(0),
                cards.value(),
                cards.low(),
                cards.high(),
                TextFormats.timeOfDay(alert.endMicros())));
  }

  @Override
  public void onEnd(Answer why) {
    screen.accept("The alerts have stopped: " + why);
  }
}
