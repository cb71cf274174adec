package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class LeftTopicsTest {
  private static final String PREFIX = "kafka/0123456789abcdef~";
  private static final String LONG = "(zahlungsvorg\u00e4nge|orders)\\..*|".repeat(30) + "last";

  @Test
  void patternsComeBackFromTheNamesOfHoldsInAnyOrder() {
    List<String> names = new ArrayList<>(LeftTopics.spell(PREFIX, LONG));
    names.addAll(LeftTopics.spell(PREFIX, "ev.*"));
    Collections.reverse(names);

    assertThat(names).allMatch(name -> Names.idFault("name", name) == null);
    assertThat(LeftTopics.read(PREFIX, names))
        .map(Pattern::pattern)
        .containsExactlyInAnyOrder(LONG, "ev.*");
  }

  @Test
  void aPatternThatHasLapsedInPartIsLeftOut() {
    List<String> names = new ArrayList<>(LeftTopics.spell(PREFIX, LONG));
    names.set(0, PREFIX + "stray");

    assertThat(LeftTopics.read(PREFIX, names)).isEmpty();
  }
}
