package io.tidemark.server.transport;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectTimeoutsTest {
  private static final long DECLARED_MICROS = 2 * MILLI;
  private static final long REAL_MICROS = 300 * MILLI;

  private final ConnectTimeouts timeouts = new ConnectTimeouts();

  @Test
  void aPeerThatIsFartherThanDeclaredIsReachedAndThenAtTheFirstTry() {
    assertThat(IntStream.range(0, 4).mapToLong(this::timeoutMicros))
        .filteredOn(micros -> micros > REAL_MICROS)
        .hasSize(1);

    timeouts.noteConnected(1, REAL_MICROS);

    assertThat(timeoutMicros(0)).isGreaterThan(REAL_MICROS);
  }

  private long timeoutMicros(int failures) {
    return timeouts.micros(1, DECLARED_MICROS, failures);
  }
}
