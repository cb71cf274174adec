package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

/** The test plays the cluster, and notes what is sent and looked up. */
class EarlierCopiesTest {
  private static final long START = 1_000 * SECOND;
  private static final long NOW = 2_000 * SECOND;
  private static final Stamp STAMP = new Stamp(NOW, NOW);
  private static final Event OWN = new Event("a", "shop", Kind.AUTHORIZATION, 5, "d", NOW, null);
  private static final SinkRecord RECORD = new SinkRecord("events", 0, null, null, null, null, 0);

  private final List<Event> sent = new ArrayList<>();
  private final List<Long> lookedUp = new ArrayList<>();
  private Receipt receipt = new Receipt.Saved(STAMP);
  private Answer answer = new Answer.NotFound(0, NOW, true);
  private Answer firstWindow = new Answer.BeforeStart(START);

  @Test
  void aRecordGoesByAnEarlierTimeThatIsStillTakenAndIsNotLookedUp() {
    assertThat(settle(OWN, at(NOW - 5 * SECOND))).containsExactly(receipt);
    assertThat(sent).containsExactly(OWN.withSent(NOW - 5 * SECOND));
    assertThat(lookedUp).isEmpty();
  }

  @Test
  void aCopyThatMayBeOnItsWayIsNotFollowedByOneWithAnotherTime() {
    receipt = new Receipt.Unknown("No answer.");

    assertThat(settle(OWN, at(NOW - 5 * SECOND))).containsExactly(receipt);
  }

  @Test
  void anEarlierTimeThatIsRefusedIsLookedUpAndCostsTheRecordNothing() {
    receipt = new Receipt.Refused(Refusal.PAST_HORIZON, "Too late.");
    assertThat(settle(OWN, at(NOW - 29 * SECOND))).isEmpty();

    answer = new Answer.Found(OWN.withStamp(STAMP), true, null);
    assertThat(settle(OWN, at(NOW - 29 * SECOND))).containsExactly(new Receipt.Saved(STAMP));
  }

  @Test
  void noStampIsAddedOrLeftOut() {
    long earlier = NOW - 5 * SECOND;

    assertThat(settle(OWN.withStamp(STAMP), at(earlier))).isEmpty();
    assertThat(settle(OWN, at(earlier).withStamp(new Stamp(earlier, earlier)))).isEmpty();

    assertThat(sent).isEmpty();
    assertThat(lookedUp).containsExactly(earlier, earlier);
  }

  @Test
  void aTimeFromBeforeTheClusterIsNeitherSentNorLookedUp() {
    long twoHorizonsBefore = START - 60 * SECOND;

    assertThat(settle(OWN, at(0), at(Long.MIN_VALUE), at(twoHorizonsBefore))).isEmpty();

    assertThat(sent).isEmpty();
    assertThat(lookedUp).containsExactly(twoHorizonsBefore);
  }

  @Test
  void everyTimeIsLookedUpWhileTheClustersStartIsUnknown() {
    firstWindow = new Answer.Unavailable("Not yet.");

    assertThat(settle(OWN, at(0))).isEmpty();
    assertThat(lookedUp).containsExactly(0L);
  }

  private static Event at(long sentMicros) {
    return Event.authorization("a", "shop", 5).withSent(sentMicros);
  }

  private List<Receipt> settle(Event own, Event... earlier) {
    var copies = new EarlierCopies(Settings.DEFAULTS, key -> 0, this::ask, this::send);
    var doubt = new EarlierCopies.Doubt(RECORD, own, List.of(earlier));
    return List.copyOf(copies.settle(List.of(doubt)).values());
  }

  private CompletableFuture<Answer> ask(Query query) {
    if (query instanceof Query.FindEvent find) {
      lookedUp.add(find.sent());
      return CompletableFuture.completedFuture(answer);
    }
    return CompletableFuture.completedFuture(firstWindow);
  }

  private CompletableFuture<Receipt> send(SinkRecord record, Event event) {
    sent.add(event);
    return CompletableFuture.completedFuture(receipt);
  }
}
