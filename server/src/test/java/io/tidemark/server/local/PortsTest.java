package io.tidemark.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.runtime.HostPort;
import java.io.IOException;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortsTest {
  @Test
  void portsComeFromTheRangeAndPassOverOneThatIsTaken() throws IOException {
    int first = Ports.findFree(20);
    try (var taken = new ServerSocket()) {
      taken.bind(HostPort.loopback(first + 3).resolve());

      assertThat(Ports.findFree(10, first + "-" + (first + 19))).isEqualTo(first + 10);
      assertThatThrownBy(() -> Ports.findFree(10, first + "-" + (first + 9)))
          .hasMessageContaining("no 10 free ports");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"many", "7400", "7400-7408", "7500-7400", "0-100", "65000-70000"})
  void aRangeThatCannotServeIsNamed(String range) {
    assertThatThrownBy(() -> Ports.findFree(10, range))
        .hasMessageContaining("TIDEMARK_PORTS is '" + range + "'");
  }
}
