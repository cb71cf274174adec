package io.tidemark.cli.members;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventsAtRiskTest {
  @Test
  void entriesWithoutEventsAreGivenNoTimes() throws IOException {
    String answer =
        """
        {"unheard": [], "at_risk": [
          {"lane": "a", "from": 0, "until": 0},
          {"lane": "b", "from": 1800000009000000, "until": 1800000001000000},
          {"lane": "c", "from": 0, "until": 1800000001000000}]}
        """;

    var risk = EventsAtRisk.of(List.of(MembersClient.JSON.readTree(answer)));

    assertThat(risk.describe().strip().lines().map(String::strip))
        .containsExactly(
            "the lane of a, some older entries that had no events",
            "the lane of b, some older entries that had no events",
            "the lane of c, from its beginning until 2027-01-15T08:00:01Z");
  }

  @Test
  void theEarliestTimesThatAnyNodeMayWithholdAreNamed() throws IOException {
    String answer =
        """
        {"unheard": [], "at_risk": [{"lane": "%s", "from": 1800000030000000}],
         "results_withheld_from": %d, "lookups_withheld_from": %d}
        """;
    var first =
        MembersClient.JSON.readTree(answer.formatted("a", 1800000020000000L, 1800000010000000L));
    var second =
        MembersClient.JSON.readTree(answer.formatted("b", 1800000021000000L, 1800000011000000L));

    var risk = EventsAtRisk.of(List.of());
    risk.addAll(EventsAtRisk.of(List.of(first, second)));

    assertThat(risk.describe())
        .endsWith(
            "Results may be withheld, for any key, as far back as 2027-01-15T08:00:20Z, and look-ups and lists of pairs as far back as 2027-01-15T08:00:10Z.");
  }

  @Test
  void soAreTheMarginsAroundOlderHistoryAndForAbsentEvents() throws IOException {
    String answer =
        """
        {"unheard": [], "at_risk": [{"lane": "a", "from": 0, "until": 1800000001000000}],
         "history_results_margin": 123020000, "history_lookups_margin": 124020000,
         "absence_margin": 60000000}
        """;

    var risk = EventsAtRisk.of(List.of());
    risk.addAll(EventsAtRisk.of(List.of(MembersClient.JSON.readTree(answer))));

    assertThat(risk.describe().strip().lines())
        .containsExactly(
            "the lane of a, from its beginning until 2027-01-15T08:00:01Z",
            "Before and after each span that ends, results may be withheld, for any key, for another 124 s, and look-ups and lists of pairs for 125 s.",
            "A look-up can't deny an event that was sent within 60 s of withheld results.");
  }

  @Test
  void aClosedLaneIsGivenNoTime() throws IOException {
    String answer =
        "{\"unheard\": [], \"at_risk\": [{\"lane\": \"a\", \"from\": " + Micros.NEVER + "}]}";

    var risk = EventsAtRisk.of(List.of(MembersClient.JSON.readTree(answer)));

    assertThat(risk.describe().strip())
        .isEqualTo("the lane of a, only entries after it was closed, which had no events");
    assertThat(risk.lanesWithoutMajority()).containsExactly("a");
  }
}
