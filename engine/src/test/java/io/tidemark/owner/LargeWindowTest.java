package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The second of three windows has the results of many pages. */
@Tag("slow")
class LargeWindowTest {
  private static final int PAGE_BYTES = 1_000;

  @ParameterizedTest
  @CsvSource({
    "FINAL, 1, 3000",
    "FINAL, 2, 200000",
    "TOTALS_FINAL, 1, 2000",
    "TOTALS_FINAL, 3, 200000"
  })
  void aSubscriptionGetsItAsOneBlockFromSmallAnswers(Stage stage, int shares, long frontierMs) {
    List<Event> events =
        IntStream.range(0, 2_002)
            .mapToObj(
                n -> {
                  long at = ms(n == 0 ? 1 : n <= 2_000 ? 1_999 : 2_001);
                  return Event.authorization("a", "m" + n, n).withStamp(new Stamp(at, at));
                })
            .toList();
    OwnerFixture fixture =
        new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 64 << 20, events);
    fixture.machine.setTuning(
        size -> size == SizeLimit.RESULT_PAGE_BYTES ? PAGE_BYTES : size.usual());
    fixture.settle(ms(frontierMs));
    List<Answer> answers = new ArrayList<>();
    QuerySender sender =
        (node, query, wait, reply) ->
            fixture.owner.ask(
                query,
                "reader",
                wait,
                answer -> {
                  answers.add(answer);
                  reply.accept(answer);
                });
    KeyFilter keys = new KeyFilter(0, shares, List.of("m0", "m2001"));
    List<ResultBlock> blocks = new ArrayList<>();
    new Subscription(
        HedgedReads.at(0, fixture.world::layout, sender, fixture.machine.host().loop()),
        new Interest(stage, keys, false),
        Position.at(ms(0)),
        new Subscription.Listener() {
          @Override
          public void onFinal(ResultBlock block, int owner) {
            blocks.add(block);
          }

          @Override
          public void onEnd(Answer why) {
            throw new AssertionError(why);
          }
        });
    fixture.settle(ms(frontierMs));
    fixture.settle(ms(frontierMs + 5_000));

    assertThat(answers).allMatch(answer -> AnswerCodec.capacityFor(answer) < 2 * PAGE_BYTES);
    assertThat(blocks).extracting(ResultBlock::window).containsExactly(ms(0), ms(1000), ms(2000));
    assertThat(fixture.ask(new Query.Window(0, ms(1000)), 0)).isEqualTo(new Answer.Large(ms(1000)));
    fixture.machine.setTuning(SizeLimit::usual);
    List<Result> whole =
        fixture
            .ask(new Query.Window(0, ms(1000)), Answer.Blocks.class)
            .blocks()
            .get(0)
            .filter(keys)
            .toList();
    assertThat(blocks.get(1).toList())
        .hasSizeGreaterThan(500)
        .containsExactlyInAnyOrderElementsOf(whole);
  }
}
