package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class TextFormatsTest {
  private final ObjectNode status = JsonNodeFactory.instance.objectNode();

  @Test
  void aClusterThatCouldSurviveMoreIsToldHow() {
    assertThat(TextFormats.couldSurvive(status.put("could_survive", "two-nodes")).orElseThrow())
        .contains("two-nodes", "configure survive=auto");
  }

  @Test
  void anyOtherIsToldNothing() {
    assertThat(TextFormats.couldSurvive(status)).isEmpty();
    assertThat(TextFormats.couldSurvive(status.putNull("could_survive"))).isEmpty();
  }
}
