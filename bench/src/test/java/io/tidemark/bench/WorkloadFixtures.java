package io.tidemark.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.traffic.BatchGenerator;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFile;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Small workloads, written as changes to one, with single quotes for double ones. */
public final class WorkloadFixtures {
  public static final long START = 1_799_070_000L * Micros.SECOND;

  private static final String SMALL =
      """
      {'name': 'small', 'seed': 7, 'seconds': 3, 'warmup_seconds': 1, 'nodes': 6, 'rate': [[0, 2000]],
       'merchants': {'count': 300, 'zipf': 1.0, 'devices': 2}, 'clocks': {'offset_ms': 100, 'bound_ms': [1, 100]},
       'refund_share': 0.1, 'resend_share': 0.05, 'resend_ms': [0, 300], 'late_share': 0.02, 'late_ms': [0, 300],
       'invalid_share': 0.02}""";

  private WorkloadFixtures() {}

  public static String json(String changes) {
    try {
      ObjectMapper json = new ObjectMapper();
      ObjectNode workload = (ObjectNode) json.readTree(SMALL.replace('\'', '"'));
      return workload
          .setAll((ObjectNode) json.readTree("{" + changes.replace('\'', '"') + "}"))
          .toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static TrafficModel traffic(String changes, Map<String, String> settings) {
    Workload workload = WorkloadFile.parse(json(changes), Workload.Flags.NONE);
    return new TrafficModel(
        new RunPlan(workload, Settings.of(settings), START, 3 * Micros.MILLI, 0));
  }

  public static List<GeneratedBatch> batches(TrafficModel traffic) {
    List<GeneratedBatch> batches = new ArrayList<>();
    for (int region = 0; region < Workload.REGIONS; region++) {
      BatchGenerator generator = new BatchGenerator(traffic, region, node -> true);
      for (int tick = 0; generator.reaches(tick); tick++) {
        batches.addAll(generator.batches(tick));
      }
    }
    return batches;
  }

  /** As a node would read them. */
  public static List<Event> events(GeneratedBatch batch) {
    List<Event> events = new ArrayList<>();
    for (EventCursor cursor = new EventCursor(batch.toBytes()); cursor.next(); ) {
      events.add(cursor.toEvent());
    }
    return events;
  }
}
