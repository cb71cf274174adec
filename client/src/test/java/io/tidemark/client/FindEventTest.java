package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.Answer;
import org.junit.jupiter.api.Test;

class FindEventTest {
  private static final Answer ABSENT = new Answer.NotFound(1_234);

  @Test
  void onlyALookUpWithSentSaysThatAnEventWasNotSaved() {
    assertThat(TidemarkClient.foundIn(ABSENT, 5_000L)).isEmpty();
    assertThatThrownBy(() -> TidemarkClient.foundIn(ABSENT, null))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining("1234 or later. Older events were not searched");
  }
}
