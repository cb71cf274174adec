package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.signal;
import static io.tidemark.owner.EventFixtures.steady;
import static io.tidemark.result.Status.FINAL;
import static io.tidemark.result.Status.INCOMPLETE;
import static io.tidemark.result.Status.PROVISIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Kind;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pairs are incomplete from second 40 and totals from 42, up to 50; and both from 118 up to 130.
 */
class IncompleteAnswersTest {
  private static final KeyFilter NO_KEY = KeyFilter.only(List.of());

  private final OwnerFixture fixture = new OwnerFixture(steady(125, 1));
  private final int partition = fixture.partitionOf(KEY);

  @BeforeEach
  void acceptTwoLosses() {
    Ranges totals = Ranges.of(second(42), second(50)).with(second(118), second(130));
    var incomplete = IncompleteWindows.inAllPartitions(totals, Ranges.of(second(40), second(42)));
    fixture.accept(new AcceptedLosses(incomplete, Ranges.NONE));
    fixture.settle(second(120), second(125));
  }

  @ParameterizedTest
  @CsvSource({
    "39, FINAL, FINAL",
    "40, FINAL, INCOMPLETE",
    "42, INCOMPLETE, INCOMPLETE",
    "49, INCOMPLETE, INCOMPLETE",
    "50, FINAL, FINAL",
    "119, INCOMPLETE, INCOMPLETE",
    "121, PROVISIONAL, PROVISIONAL"
  })
  void everyKindOfAnswerHasTheStatusOfItsWindow(int second, Status totals, Status pairs) {
    long window = second(second);
    Result busy = fixture.result(KEY, window);
    assertThat(busy.totals().count()).isOne();
    for (Result result :
        List.of(
            busy,
            fixture.result("idle", window),
            blockOf(new Query.Window(partition, window)).toList().get(0))) {
      assertThat(List.of(result.totalsStatus(), result.pairsStatus()))
          .containsExactly(totals, pairs);
      assertThat(result.stage() != Stage.PROVISIONAL).isEqualTo(totals == FINAL);
      assertThat(result.stage() == Stage.FINAL).isEqualTo(pairs == FINAL);
    }
    assertThat(blockOf(new Query.RecentTotals(partition, List.of(KEY), window, 1)).totalsStatus())
        .isEqualTo(totals);
    assertThat(statusOf(new Query.Events(partition, KEY, window, 9))).isEqualTo(totals);
    assertThat(statusOf(new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 9)))
        .isEqualTo(pairs);
    assertThat(statusOf(find(Kind.SIGNAL, "s" + second, window))).isEqualTo(totals);
    assertThat(statusOf(find(Kind.AUTHORIZATION, "a" + second, window))).isEqualTo(pairs);
    if (pairs != PROVISIONAL) {
      Query page = new Query.Page(partition, window, NO_KEY, "");
      assertThat(fixture.ask(page, Answer.Page.class).block().pairsStatus()).isEqualTo(pairs);
      assertThat(blockOf(new Query.Busiest(partition, 9, second(second + 1))).pairsStatus())
          .isEqualTo(pairs);
    }
  }

  @Test
  void aStreamsAnswerEndsWhereTheStatusChangesAndNamesEvenEmptyWindows() {
    assertStream(Stage.FINAL, 38, 40, null);
    assertStream(Stage.FINAL, 40, 42, new IncompleteSpan(second(40), second(42), false));
    assertStream(Stage.FINAL, 45, 50, new IncompleteSpan(second(42), second(50), true));
    assertStream(Stage.FINAL, 118, 120, new IncompleteSpan(second(118), second(130), true));
    assertStream(Stage.FINAL, 120, 120, null);
  }

  @Test
  void aStreamOfTotalsIsNotTroubledByIncompletePairs() {
    assertStream(Stage.TOTALS_FINAL, 38, 42, null);

    ResultBlock block =
        blockOf(new Query.Finals(partition, second(41), Stage.TOTALS_FINAL, KeyFilter.ALL));
    assertThat(List.of(block.totalsStatus(), block.pairsStatus()))
        .containsExactly(FINAL, INCOMPLETE);
  }

  @Test
  void noEventIsDeniedThatMayHaveBeenStampedInAnIncompleteWindow() {
    for (int sent : List.of(12, 45, 79)) {
      assertThat(fixture.ask(find(Kind.SIGNAL, "absent", second(sent)), 0))
          .isEqualTo(new Answer.Lost(second(Math.max(42, sent - 30)), second(50)));
    }
    for (int sent : List.of(11, 80)) {
      assertThat(
              fixture
                  .ask(find(Kind.SIGNAL, "absent", second(sent)), Answer.NotFound.class)
                  .isFinal())
          .isTrue();
    }
  }

  @Test
  void norWhileACopyMayStillCome() {
    for (Long sent : new Long[] {null, second(119)}) {
      Answer.NotFound absent =
          fixture.ask(find(Kind.SIGNAL, "absent", sent), Answer.NotFound.class);

      assertThat(absent.mayBeLost()).isTrue();
      assertThat(absent.rulesOut(signal("absent", 119_000, 119_000))).isFalse();
    }
  }

  /** The last two horizons of a loss's windows may count a resend, but lack no event. */
  @ParameterizedTest
  @CsvSource({"121, 182, true", "100, 190, true", "100, 180, false", "130, 200, false"})
  void aProvisionalAnswerClaimsNoEventThatMayBeLost(int from, int until, boolean mayLack) {
    var owner = new OwnerFixture(steady(125, 1));
    Ranges totals = Ranges.of(second(from), second(until));
    owner.accept(
        new AcceptedLosses(IncompleteWindows.inAllPartitions(totals, totals), Ranges.NONE));
    long window = second(121);
    long frontier = ms(121_900);
    owner.settle(frontier, second(125));
    Query changes = new Query.Changes(partition, 0, KeyFilter.ALL, false);

    List<Long> claims = new ArrayList<>();
    // A mirror gives this one for the keys that have not changed.
    claims.add(owner.ask(changes, Answer.Changes.class).completeBeforeMicros());
    for (Query query :
        List.of(
            changes,
            new Query.KeyResult(partition, "idle", window),
            new Query.Window(partition, window),
            new Query.RecentTotals(partition, List.of(KEY), window, 3),
            new Query.Events(partition, KEY, window, 9),
            new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 9))) {
      claims.add(CompleteBefore.of(owner.ask(query, 0)));
    }

    assertThat(claims).allMatch(claim -> mayLack ? claim < window : claim == frontier);
  }

  /** Readers tell a cut-off owner by its lower claim. */
  @Test
  void claimsGrowWithTheFrontierInAWindowThatHoldsALoss() {
    var owner = new OwnerFixture(steady(125, 1));
    Ranges lost = Ranges.of(second(100), second(190));
    owner.accept(new AcceptedLosses(IncompleteWindows.inAllPartitions(lost, lost), Ranges.NONE));
    long window = second(121);
    List<Query> queries =
        List.of(
            new Query.KeyResult(partition, KEY, window),
            new Query.Window(partition, window),
            new Query.RecentTotals(partition, List.of(KEY), window, 3),
            new Query.Events(partition, KEY, window, 9),
            new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 9));
    owner.settle(ms(121_800), second(125));
    List<Long> behind = queries.stream().map(q -> CompleteBefore.of(owner.ask(q, 0))).toList();

    owner.settle(ms(121_900), second(125));

    for (int i = 0; i < queries.size(); i++) {
      assertThat(CompleteBefore.of(owner.ask(queries.get(i), 0)))
          .isGreaterThan(behind.get(i))
          .isLessThan(window);
    }
  }

  @Test
  void ownersCompareOnlyFinals() {
    assertThat(fixture.ask(digestFrom(30), Answer.Digest.class).untilMicros())
        .isEqualTo(second(40));
    assertThat(fixture.ask(digestFrom(40), Answer.Missing.class).untilMicros())
        .isEqualTo(second(50));
    assertThat(fixture.ask(digestFrom(50), Answer.Digest.class).untilMicros())
        .isGreaterThan(second(50));
  }

  private void assertStream(Stage stage, int from, int next, IncompleteSpan span) {
    for (KeyFilter keys : List.of(KeyFilter.ALL, NO_KEY)) {
      Answer.Blocks answer =
          fixture.ask(new Query.Finals(partition, second(from), stage, keys), Answer.Blocks.class);

      assertThat(answer.nextMicros()).isEqualTo(second(next));
      assertThat(answer.incomplete()).isEqualTo(span);
      assertThat(answer.blocks()).hasSize(keys.isAll() ? next - from : 0);
    }
  }

  private Query digestFrom(int second) {
    return new Query.Digest(partition, second(second), Micros.NEVER);
  }

  private Query find(Kind kind, String id, Long sent) {
    return new Query.FindEvent(partition, KEY, kind, id, sent);
  }

  private ResultBlock blockOf(Query query) {
    return fixture.ask(query, Answer.Blocks.class).blocks().get(0);
  }

  private Status statusOf(Query query) {
    return fixture.ask(query, Answer.WithStatus.class).status();
  }

  private static long second(long count) {
    return ms(1000 * count);
  }
}
