package peer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Random;

/** The parts of one of Tidemark's workload files that the peer follows. Times are in ms. */
final class Workload {
  final Path path;
  private final JsonNode file;

  Workload(Path path) {
    this.path = path;
    try {
      file = new ObjectMapper().readTree(path.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException("Can't read the workload " + path + ".", e);
    }
  }

  Wire.Ids ids() { return Wire.Ids.valueOf(file.path("ids").asText("hex").toUpperCase(Locale.ROOT)); }

  boolean hasCardsAndViews() { return file.has("cards") && file.has("sql"); }

  /** Tidemark's statements. */
  Path sql() { return path.resolveSibling(file.required("sql").asText()); }

  /** Views without GROUP BY give a result for each event. A workload has views of one sort only. */
  boolean judgesEachEvent() throws IOException { return !Files.readString(sql()).contains("GROUP BY"); }

  double zipf() { return file.requiredAt("/merchants/zipf").asDouble(); }

  /** Scaled with the rate, as Tidemark's bench does it. */
  long merchants(int rate) {
    double highest = 0;
    for (JsonNode point : file.required("rate")) highest = Math.max(highest, point.get(1).asDouble());
    return Math.max(1, Math.round(file.requiredAt("/merchants/count").asDouble() * rate / highest));
  }

  int maxOffsetMs() { return (int) Math.ceil(file.requiredAt("/clocks/offset_ms").asDouble()); }

  /** The least that loses no event: the fastest clock is this far ahead of the slowest. */
  int outOfOrdernessMs() { return 2 * maxOffsetMs(); }

  /** Each clock's error, by the rules in workloads/README.md. Clocks 0 and 5 are the extremes. */
  int[] clockOffsetsMs() {
    JsonNode clocks = file.required("clocks"), bound = clocks.required("bound_ms");
    Random random = new Random(file.path("seed").asLong());
    int[] offsets = new int[Math.max(6, file.required("nodes").asInt())];
    for (int i = 0; i < offsets.length; i++) {
      double least = bound.get(0).asDouble(), limit = maxOffsetMs();
      double declared = least + random.nextDouble() * (bound.get(1).asDouble() - least);
      if (clocks.has("error_share")) limit = Math.min(limit, declared * clocks.get("error_share").asDouble());
      offsets[i] = (int) Math.round((2 * random.nextDouble() - 1) * limit);
    }
    offsets[0] = maxOffsetMs();
    offsets[5] = -maxOffsetMs();
    return offsets;
  }
}
