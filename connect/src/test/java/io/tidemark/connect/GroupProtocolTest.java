package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Test;

class GroupProtocolTest {
  @Test
  void aSinkStartsOnlyWithTheClassicProtocol() {
    assertThatCode(() -> startWith(" CLASSIC")).doesNotThrowAnyException();
    assertThatThrownBy(() -> startWith("consumer"))
        .isInstanceOf(ConnectException.class)
        .hasMessageContaining("consumer.override.group.protocol=classic");
  }

  private void startWith(String protocol) {
    var task = new EventsTask((context, options) -> null, 0);
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (self, method, arguments) -> null));
    try {
      task.start(
          Map.of(
              "tidemark.nodes", "http://127.0.0.1:1",
              "consumer.override.isolation.level", "read_committed",
              "consumer.override.group.protocol", protocol));
    } finally {
      task.stop();
    }
  }
}
