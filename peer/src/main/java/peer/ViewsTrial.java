package peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Sends the events of {@code tidemark bench}, and holds every row that comes against {@code tidemark replay}. */
final class ViewsTrial implements Trial {
  /** Each has a producer. */
  static final int REGIONS = 6;
  private static final String HEADER = "time,id,key,kind,amount,device,card,country";
  private static final int TIME = 0, ID = 1, KEY = 2, KIND = 3, AMOUNT = 4, DEVICE = 5, CARD = 6, COUNTRY = 7;

  /** A window that meets its view's HAVING, and has one of its key's events in its last second. Or an event that alerts, by its id. */
  private record Row(String view, String key, long lastSecond, List<Long> values) {}

  private final Options options;
  private final Main.Span span;
  private final boolean eachEvent;
  private final Path recordFile;
  /** What was sent, with Flink's whole milliseconds. It has signals only for {@link #eachEvent}, since no other view takes them. */
  private final Writer record;
  private final Set<Row> received = ConcurrentHashMap.newKeySet();
  private final LongAdder sent = new LongAdder(), errors = new LongAdder();

  ViewsTrial(Options options, Main.Span span, Path folder) throws IOException {
    this.options = options;
    this.span = span;
    eachEvent = options.workload.judgesEachEvent();
    recordFile = folder.resolve("sent.csv");
    record = Files.newBufferedWriter(recordFile).append(HEADER + "\n");
  }

  /** A checkout builds itself when it is first used, which must not happen during the run. */
  static void buildTidemark() throws IOException {
    Process help = tidemark("--help");
    help.getInputStream().readAllBytes();
    awaitSuccess(help);
  }

  private static Process tidemark(Object... args) throws IOException {
    Stream<Object> command = Stream.concat(Stream.of(Options.CHECKOUT.resolve("tidemark")), Stream.of(args));
    return new ProcessBuilder(command.map(Object::toString).toList())
        .redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private static void awaitSuccess(Process process) throws IOException {
    int status = process.onExit().join().exitValue();
    if (status != 0) throw new IOException("tidemark exited with " + status + ".");
  }

  /** It alone writes to partitions region, region + 6, ... */
  @Override
  public void send(int region) {
    int owned = (options.number("parallelism") - region + REGIONS - 1) / REGIONS;
    Callback counted = (metadata, error) -> { if (error != null) errors.increment(); };
    try (var producer = Generator.connect(options)) {
      Process events = tidemark("bench", "events", options.workload.path, "--rate", options.text("rate"),
          "--start-at", span.start() / 1000, "--seconds", (span.end() - span.start()) / 1000, "--region", region);
      BufferedReader lines = events.inputReader();
      if (!HEADER.equals(lines.readLine())) throw new IOException("The events don't have the columns " + HEADER + ".");
      long count = 0;
      for (String line; (line = lines.readLine()) != null; count++) {
        String[] cells = line.split(",", -1);
        long time = Long.parseLong(cells[TIME]) / 1000;
        boolean isSignal = cells[KIND].equals("signal");
        // Authorizations are in order of time, and each signal goes with the one before it.
        while (!isSignal && System.currentTimeMillis() < time) LockSupport.parkNanos(200_000);
        if (!isSignal || eachEvent) record.write(time * 1000 + line.substring(cells[TIME].length()) + "\n");
        byte[] event = SqlViews.event(time, isSignal ? 0 : Integer.parseInt(cells[AMOUNT]),
            isSignal ? Wire.SIGNAL : Wire.AUTHORIZATION, cells[KEY], cells[CARD], cells[COUNTRY], cells[ID], cells[DEVICE]);
        producer.send(new ProducerRecord<>("events", region + REGIONS * (int) (count % owned), null, event), counted);
      }
      byte[] last = SqlViews.event(span.end() + 1000, 0, Wire.SIGNAL, "", "", "", "", ""); // closes the last window
      for (int p = 0; p < owned; p++) producer.send(new ProducerRecord<>("events", region + REGIONS * p, null, last), counted);
      sent.add(count);
      awaitSuccess(events);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Receiver receiver() {
    return bytes -> {
      String[] cells = new String(bytes, UTF_8).split(",");
      long second = LocalDateTime.parse(cells[2].replace(' ', 'T')).toEpochSecond(ZoneOffset.UTC);
      received.add(new Row(cells[0], cells[1], second, Stream.of(cells).skip(3).map(Long::valueOf).toList()));
      return second;
    };
  }

  @Override
  public boolean check(Cluster cluster, Map<String, Object> out) throws IOException {
    record.close();
    cluster.flink.destroyForcibly(); // the replay needs its cores
    Process replay = tidemark("replay", "--sql", options.workload.sql(), "--file", recordFile, "--time", "time",
        "--scratch", cluster.folder, eachEvent ? "--alerts" : "--rows", "/dev/stdout");
    ObjectMapper json = new ObjectMapper();
    long expected = 0, matched = 0;
    for (String line; (line = replay.inputReader().readLine()) != null; ) {
      if (!line.startsWith("{") || line.contains("\"grade\":\"none\"")) continue;
      expected++;
      if (received.contains(row(json.readTree(line)))) matched++;
    }
    awaitSuccess(replay);
    out.put("sent", sent.sum());
    out.put("send_errors", errors.sum());
    out.put("rows_matched", matched);
    out.put("rows_missing", expected - matched);
    out.put("rows_unexpected", received.size() - matched);
    return matched > 0 && matched == expected && matched == received.size();
  }

  private Row row(JsonNode result) {
    List<Long> values = new ArrayList<>();
    result.required("values").findValues("value").stream().filter(JsonNode::isNumber).forEach(value -> values.add(value.asLong()));
    String view = result.required("view").asText();
    return eachEvent
        ? new Row(view, result.required("id").asText(), result.required("earliest").asLong() / 1_000_000, values)
        : new Row(view, result.requiredAt("/key/0").asText(), result.required("window_end").asLong() / 1_000_000 - 1, values);
  }
}
