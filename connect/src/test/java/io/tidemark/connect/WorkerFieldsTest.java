package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.Map;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;

class WorkerFieldsTest {
  @Test
  void noSourceGoesOnInAWorkerThatHidesWhatItNeeds() {
    Class<?>[] type = {OffsetStorageReader.class};
    var opaque =
        (OffsetStorageReader)
            Proxy.newProxyInstance(type[0].getClassLoader(), type, (self, method, given) -> null);

    assertThatThrownBy(() -> FirstOffset.store(opaque, Map.of(), Map.of()))
        .hasMessageContaining("Kafka 4.4.0");
  }
}
