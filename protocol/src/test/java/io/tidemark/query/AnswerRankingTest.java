package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswerRankingTest {
  @Test
  void ofTwoViewResultsThatEndAtTheSameLossThatOfTheOwnerFurtherOnWins() {
    Query query = new Query.KeyOfView(0, 1, ViewKey.of(List.of("k")), 100);
    Answer cutOff = resultOfOwnerAt(20);
    Answer current = resultOfOwnerAt(90);

    assertThat(AnswerRanking.better(query, current, cutOff, false)).isEqualTo(current);
    assertThat(AnswerRanking.better(query, cutOff, current, false)).isEqualTo(current);
  }

  private static Answer resultOfOwnerAt(long micros) {
    return new Answer.ViewResults(Status.PROVISIONAL, List.of(), AlertPosition.before(micros), 10);
  }
}
