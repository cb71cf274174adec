package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
  @Test
  void noEventMayReachOverMoreWindowsThanAHeapHolds() {
    for (String name : List.of("max_uncertainty", "within")) {
      Settings.of(Map.of("window", "10ms", "horizon", "1d", name, "100s"));
      Settings.of(Map.of("window", "9s", "horizon", "1d", name, "1d"));
      assertThatThrownBy(() -> Settings.of(Map.of("window", "10ms", "horizon", "1d", name, "1d")))
          .hasMessageContaining("at most 10,000 windows");
    }
  }

  /** Peers, clients and the node's own next start all read the settings from that text. */
  @Test
  void everyDurationThatIsAcceptedCanBeReadBack() {
    for (String keep : List.of("1us", "30.000001d", "3000000.000001s", "36499.999999d", "36500d")) {
      Settings settings = Settings.of(Map.of("keep", keep));
      assertThat(Settings.of(settings.toMap())).isEqualTo(settings);
    }
    assertThatThrownBy(() -> Settings.of(Map.of("keep", "36500.5d")))
        .hasMessageContaining("up to 36500d");
  }
}
