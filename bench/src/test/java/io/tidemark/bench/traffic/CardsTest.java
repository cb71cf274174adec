package io.tidemark.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFile;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CardsTest {
  @Test
  void authorizationsCarryCardsAndCountriesWhereTheStatementsPutThem() throws IOException {
    String sql =
        "ALTER TABLE events ADD country STRING; ALTER TABLE events ADD other BIGINT;"
            + Files.readString(Path.of("../workloads/rules.sql"));
    Workload workload =
        WorkloadFile.parse(
            Files.readString(Path.of("../workloads/rules.json")),
            new Workload.Flags(6, 200_000.0, null, null),
            name -> sql);
    assertThat(workload.cards()).isEqualTo(new Workload.Cards(2_000_000, 2, 0));
    var traffic = new TrafficModel(new RunPlan(workload, Settings.DEFAULTS, 0, 3_000, 0));
    List<Event> events = new ArrayList<>();
    for (int slot = 6_000; slot < 6_100; slot++) {
      traffic.walk(0, slot, new GeneratedEvent(traffic), event -> events.add(event.toEvent()));
    }

    assertThat(events)
        .allMatch(
            event ->
                event.device() != null
                    && event.fields().size() == (event.kind() == Kind.SIGNAL ? 0 : 3));
    events.removeIf(event -> event.kind() == Kind.SIGNAL);
    assertThat(events.stream().map(event -> event.fields().get(0)).distinct()).hasSize(40);
    assertThat(
            100
                * events.stream().filter(event -> event.fields().contains("US")).count()
                / events.size())
        .isBetween(46L, 54L);
    assertThat(events.stream().map(event -> event.fields().get(2)).distinct())
        .hasSizeGreaterThan(events.size() * 9 / 10);
  }
}
