package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.signal;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Kind;
import io.tidemark.host.Counter;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.time.Micros;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnerQueriesTest {

  private static final long LONG_WAIT = 600 * Micros.SECOND;

  private final OwnerFixture fixture =
      new OwnerFixture(
          List.of(
              authorization("early", 100, 100, 120),
              signal("s1", 110, 115),
              authorization("late", 50, 900, 1090),
              signal("s2", 1100, 1200),
              authorization("early", 101, 2500, 2500)));
  private final int partition = fixture.partitionOf(KEY);

  @Test
  void eachKindOfResultTurnsFinalAtTheMicrosecondThatTheContractSays() {
    fixture.settle(ms(0));
    List<Answer> event =
        fixture.askLater(
            new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "early", null), LONG_WAIT);
    List<Answer> totals =
        fixture.askLater(
            new Query.Finals(partition, ms(0), Stage.TOTALS_FINAL, KeyFilter.ALL), LONG_WAIT);
    List<Answer> pairs = fixture.askLater(new Query.KeyResult(partition, KEY, ms(0)), LONG_WAIT);
    List<Answer> window = fixture.askLater(new Query.Window(partition, ms(0)), LONG_WAIT);

    assertAnsweredAt(ms(130) + 1, event);
    assertAnsweredAt(ms(1000), totals);
    assertThat(fixture.result(KEY, ms(0)).stage()).isEqualTo(Stage.TOTALS_FINAL);
    assertThat(window).isEmpty();
    assertAnsweredAt(ms(1100) + 1, pairs);

    Result result = ((Answer.OneResult) pairs.get(0)).result();
    assertThat(result.totals()).isEqualTo(new Totals(2, 150, 100, 150, 1));
    assertThat(result.pairs().possible()).isEqualTo(2);
    assertThat(((Answer.Blocks) window.get(0)).blocks().get(0).toList()).containsExactly(result);
  }

  private void assertAnsweredAt(long frontier, List<Answer> answers) {
    fixture.settle(frontier - 1);
    assertThat(answers).isEmpty();
    fixture.settle(frontier);
    assertThat(answers).hasSize(1);
  }

  @Test
  void anOwnerThatIsCatchingUpGivesFinalsButNothingElse() {
    fixture.caughtUp = false;
    fixture.settle(ms(1500));

    assertThat(fixture.result(KEY, ms(0)).stage()).isEqualTo(Stage.FINAL);
    for (Query query :
        List.of(
            new Query.KeyResult(partition, KEY, ms(1000)),
            new Query.Finals(partition, ms(1000), Stage.TOTALS_FINAL, KeyFilter.ALL),
            new Query.Changes(partition, 0, KeyFilter.ALL, false),
            new Query.FindEvent(partition, KEY, Kind.SIGNAL, "unknown", null))) {
      assertThat(fixture.ask(query, LONG_WAIT)).isInstanceOf(Answer.Unavailable.class);
    }
  }

  @Test
  void changesTellOnlyWhatIsNewSinceTheToken() {
    fixture.settle(ms(0), ms(200));
    Answer.Changes first =
        fixture.ask(new Query.Changes(partition, 0, KeyFilter.ALL, true), Answer.Changes.class);
    assertThat(first.blocks().get(0).toList().get(0).pairs().likely()).isEqualTo(1);

    List<Answer> next =
        fixture.askLater(
            new Query.Changes(partition, first.token(), KeyFilter.only(List.of(KEY)), false),
            LONG_WAIT);
    fixture.settle(ms(0), ms(200));
    assertThat(next).isEmpty();
    fixture.settle(ms(0), ms(1000));

    assertThat(((Answer.Changes) next.get(0)).blocks())
        .extracting(block -> block.toList().get(0).totals().sumHigh())
        .containsExactly(150L, 50L);
  }

  @Test
  void aRepeatWithAnotherAmountIsCountedAsAConflict() {
    fixture.settle(ms(4000));

    assertThat(fixture.result(KEY, ms(2000)).totals()).isEqualTo(Totals.ZERO);
    assertThat(fixture.machine.host().counters().get(Counter.CONFLICTING_COPIES)).isEqualTo(1);
  }

  @Test
  void aCursorServesOnlyItsOwnWindow() {
    fixture.settle(ms(4000));
    String cursor =
        fixture
            .ask(
                new Query.Pairs(partition, KEY, ms(0), Grade.POSSIBLE, null, null, 1),
                Answer.PairPage.class)
            .next();

    assertThat(cursor).matches("[\\w-]+");
    fixture.ask(
        new Query.Pairs(partition, KEY, ms(1000), Grade.POSSIBLE, null, cursor, 1),
        Answer.Invalid.class);
    fixture.ask(
        new Query.Pairs(partition, KEY, ms(0), Grade.POSSIBLE, null, "not a cursor", 1),
        Answer.Invalid.class);
  }
}
