package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Names;
import io.tidemark.kafka.LeftTopics.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeftTopicsTest {
  private static final String PREFIX = "kafka/0123456789abcdef~";
  private static final Note LONG =
      new Note("kafka/1-topics", "(zahlungsvorg\u00e4nge|orders)\\..*|".repeat(30) + "la st");
  private static final Note SHORT = new Note("kafka/2-topics", "ev.*");

  @Test
  void patternsComeBackFromTheNamesOfHoldsInAnyOrder() {
    List<String> names = new ArrayList<>(LeftTopics.spell(PREFIX, LONG));
    names.addAll(LeftTopics.spell(PREFIX, SHORT));
    Collections.reverse(names);

    assertThat(names).allMatch(name -> Names.idFault("name", name) == null);
    assertThat(LeftTopics.read(PREFIX, names)).containsExactlyInAnyOrder(LONG, SHORT);
  }

  @Test
  void aPatternThatHasLapsedInPartIsLeftOut() {
    List<String> names = new ArrayList<>(LeftTopics.spell(PREFIX, LONG));
    names.set(0, PREFIX + "stray");

    assertThat(LeftTopics.read(PREFIX, names)).isEmpty();
  }
}
