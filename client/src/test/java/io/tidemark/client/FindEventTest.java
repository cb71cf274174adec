package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.Answer;
import org.junit.jupiter.api.Test;

class FindEventTest {
  private static final Answer ABSENT = new Answer.NotFound(1_234, 9_000, true);

  @Test
  void onlyALookUpWithSentSaysThatAnEventWasNotSaved() {
    assertThat(TidemarkClient.foundIn(ABSENT, 5_000L)).isEmpty();
    assertThatThrownBy(() -> TidemarkClient.foundIn(ABSENT, null))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining("1234 or later. Older events were not searched");
  }

  @Test
  void theAnswerIsNotEmptyWhileACopyMayBeOnItsWay() {
    Answer soFar = new Answer.NotFound(1_234, 6_000, false);

    assertThatThrownBy(() -> TidemarkClient.foundIn(soFar, 5_000L))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining("not saved yet");
  }
}
