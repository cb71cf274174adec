package io.tidemark.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventsCommandTest {
  @Test
  void itPrintsEachValidEventOfARunOnce(@TempDir Path dir) throws IOException {
    String changes = "'cards': 50, 'late_share': 0, 'rate': [[0, 200]]";
    Path file = Files.writeString(dir.resolve("small.json"), WorkloadFixtures.json(changes));
    List<String> sent =
        WorkloadFixtures.batches(WorkloadFixtures.traffic(changes, Map.of())).stream()
            .flatMap(batch -> WorkloadFixtures.events(batch).stream())
            .filter(event -> event.stamp() == null && !event.key().isEmpty())
            .map(EventsCommandTest::cellsAfterTime)
            .distinct()
            .sorted()
            .toList();

    StringWriter out = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .execute(
                "events", file.toString(), "--start-at=" + WorkloadFixtures.START / Micros.SECOND);

    assertThat(exit).isZero();
    assertThat(out.toString()).startsWith("time,id,key,kind,amount,device,card,country\n");
    List<String[]> rows = out.toString().lines().skip(1).map(row -> row.split(",", 2)).toList();
    assertThat(rows.stream().map(row -> row[1]).sorted().toList()).isNotEmpty().isEqualTo(sent);
    assertThat(rows.stream().map(row -> Long.parseLong(row[0]) - WorkloadFixtures.START))
        .allMatch(elapsed -> elapsed >= 0 && elapsed < 3 * Micros.SECOND);
  }

  private static String cellsAfterTime(Event event) {
    return event.kind() == Kind.SIGNAL
        ? "%s,%s,signal,,%s,,".formatted(event.id(), event.key(), event.device())
        : "%s,%s,authorization,%d,%s,%s,%s"
            .formatted(
                event.id(),
                event.key(),
                event.amount(),
                event.device(),
                event.fields().get(0),
                event.fields().get(1));
  }
}
