package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Totals;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Assumptions;

/**
 * Runs {@code reference/results.py}, and gives each of its results with its list of pairs as a
 * line.
 */
final class ReferenceResults {
  private static final String DRIVER =
      """
      import json, sys, results
      records = [json.loads(line) for line in sys.stdin]
      events = results.by_key(records)
      for row in results.results(records):
          pairs = results.pairs(events[row["key"]], row["window"])
          pairs += [(a, "null", g) for a, _, g in results.unpaired(events[row["key"]], row["window"])]
          print(row["key"], row["window"], *row["totals"].values(), *row["pairs"].values(),
                *("/".join(pair) for pair in pairs))
      """;

  private ReferenceResults() {}

  static List<String> lines(List<Event> events, boolean matchDevice)
      throws IOException, InterruptedException {
    return run(DRIVER, events, matchDevice);
  }

  /** Runs a script that may import the reference, and reads the events as records. */
  static List<String> run(String script, List<Event> events, boolean matchDevice)
      throws IOException, InterruptedException {
    ProcessBuilder python =
        new ProcessBuilder("python3", "-B", "-c", script, matchDevice ? "--match-device" : "");
    python.environment().put("PYTHONPATH", "../reference");
    Process process;
    try {
      process = python.redirectErrorStream(true).start();
    } catch (IOException e) {
      return Assumptions.abort("python3 is not installed");
    }
    ObjectMapper json = new ObjectMapper();
    try (OutputStream in = process.getOutputStream()) {
      for (Event event : events) {
        in.write(json.writeValueAsBytes(record(event)));
        in.write('\n');
      }
    }
    List<String> lines = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", lines).isZero();
    return lines;
  }

  private static Map<String, Object> record(Event event) {
    Map<String, Object> record = new HashMap<>();
    record.put("id", event.id());
    record.put("key", event.key());
    record.put("kind", Settings.DEFAULTS.nameOf(event.kind()));
    record.put("amount", event.kind() == Kind.SIGNAL ? null : event.amount());
    record.put("device", event.device());
    record.put("earliest", event.stamp().earliest());
    record.put("latest", event.stamp().latest());
    record.values().removeIf(Objects::isNull);
    return record;
  }

  /** One of our results, as the driver would print it. */
  static String line(Result result, List<Pair> pairs) {
    Totals totals = result.totals();
    PairCounts counts = result.pairs();
    List<Object> words =
        new ArrayList<>(
            List.of(
                result.key(),
                result.window(),
                totals.count(),
                totals.sum(),
                totals.sumLow(),
                totals.sumHigh(),
                totals.signals(),
                counts.certain(),
                counts.likely(),
                counts.possible()));
    for (Pair pair : pairs) {
      words.add(
          pair.authorization()
              + "/"
              + pair.signal()
              + "/"
              + pair.grade().name().toLowerCase(Locale.ROOT));
    }
    return words.stream().map(String::valueOf).collect(Collectors.joining(" "));
  }
}
