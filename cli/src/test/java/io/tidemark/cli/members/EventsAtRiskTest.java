package io.tidemark.cli.members;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventsAtRiskTest {
  @Test
  void entriesWithoutEventsAreNotListed() throws IOException {
    String answer =
        """
        {"unheard": [], "at_risk": [
          {"lane": "a", "from": 0, "until": 0},
          {"lane": "b", "from": 1800000009000000, "until": 1800000001000000},
          {"lane": "c", "from": 0, "until": 1800000001000000}]}
        """;

    var risk = EventsAtRisk.of(List.of(MembersClient.JSON.readTree(answer)));

    assertThat(risk.describe().strip().lines().map(String::strip))
        .containsExactly("the lane of c, from its beginning until 2027-01-15T08:00:01Z");
  }

  @Test
  void theIncompleteWindowsAreThoseOfTheNodeWithTheNewestRecord() throws IOException {
    String behind =
        """
        {"unheard": [], "at_risk": [{"lane": "a", "from": 0}], "losses": 0, "incomplete": []}
        """;
    String restarted =
        """
        {"unheard": ["b"], "at_risk": [], "losses": 1,
         "incomplete": [{"from": 1800000020000000, "until": 1800000090000000}]}
        """;

    var risk =
        EventsAtRisk.of(
            List.of(MembersClient.JSON.readTree(behind), MembersClient.JSON.readTree(restarted)));

    assertThat(risk.isEmpty()).isTrue();
    assertThat(risk.describeIncomplete())
        .endsWith("from 2027-01-15T08:00:20Z until 2027-01-15T08:01:30Z");
  }

  @Test
  void aClosedLaneNeedsARecordButHasNoEventsAtRisk() throws IOException {
    String answer =
        "{\"unheard\": [], \"at_risk\": [{\"lane\": \"a\", \"from\": " + Micros.NEVER + "}]}";

    var risk = EventsAtRisk.of(List.of(MembersClient.JSON.readTree(answer)));

    assertThat(risk.isEmpty()).isFalse();
    assertThat(risk.hasEvents()).isFalse();
    assertThat(risk.lanesWithoutMajority()).containsExactly("a");
  }
}
