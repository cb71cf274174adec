package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TidemarkSinkConnectorTest {
  /** Under a worker that names Avro's, every record would otherwise be a dead letter. */
  @Test
  void aTaskDoesNotStartWithConvertersThatOnlyItsWorkerNames() {
    assertThatThrownBy(() -> new EventsTask().start(Map.of("key.converter", "StringConverter")))
        .hasMessageContaining("Set key.converter and value.converter on the connector");
  }

  @Test
  void aResetThroughTheWorkerIsRefusedAndDoesNotSeemToWork() {
    assertThatThrownBy(() -> new TidemarkSinkConnector().alterOffsets(Map.of(), Map.of()))
        .hasMessageContaining("kafka-consumer-groups.sh");
  }
}
