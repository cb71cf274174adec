import io.tidemark.join.PairCursor;
import io.tidemark.join.PairList;
import io.tidemark.join.Place;
import io.tidemark.result.Grade;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Times pages of the busiest merchant's pairs over HTTP, five a second, asking each node in turn.
 * Start it once the merchant is hot. Arguments: the first port, the nodes, the seconds.
 */
public final class HotPages {
  private static final long SECOND = 1_000_000;
  private static final Map<String, List<Double>> MILLIS = new TreeMap<>();

  public static void main(String[] args) throws Exception {
    int firstPort = Integer.parseInt(args[0]);
    int nodes = Integer.parseInt(args[1]);
    String key = field(get(firstPort, "/v1/busiest?limit=1"), "key");
    cursor(key, 0, 0);
    String id = null;
    long window = 0;
    for (int n = 0; n < 5 * Integer.parseInt(args[2]); n++) {
      List<String> kinds =
          List.of("first", "middle", "last", "likely", "certain", "one authorization", "10,000");
      String kind = kinds.get(n % kinds.size());
      // In turn: just ended, final and in memory, and only on the disk.
      int age = List.of(1, 2, 6).get(n / kinds.size() % 3);
      if (kind.equals("first")) {
        window = (System.currentTimeMillis() / 1000 - age) * SECOND;
      }
      String query =
          switch (kind) {
            case "middle" -> "cursor=" + cursor(key, window, SECOND / 2);
            case "last" -> "cursor=" + cursor(key, window, 947_000);
            case "likely", "certain" -> "grade=" + kind + "&cursor=" + cursor(key, window, 0);
            case "one authorization" -> "authorization=" + id;
            case "10,000" -> "limit=10000";
            default -> "";
          };
      String path = "/v1/windows/" + window + "/keys/" + key + "/pairs?" + query;
      long start = System.nanoTime();
      String page = get(firstPort + n % nodes, path);
      double millis = (System.nanoTime() - start) / 1e6;
      note(kind, millis);
      note("all", millis);
      note("all, " + age + " s old", millis);
      id = kind.equals("middle") && page.contains("signal") ? field(page, "authorization") : id;
      if (n < nodes || millis > 100 || !page.startsWith("HTTP/1.1 200")) {
        System.out.printf("page %d, %s: %.0f ms, %d bytes%n", n, kind, millis, page.length());
      }
      start = System.nanoTime();
      get(firstPort + n % nodes, "/v1/status");
      note("(a status call)", (System.nanoTime() - start) / 1e6);
      Thread.sleep(Math.max(0, 200 - (long) millis));
    }
    MILLIS.forEach(HotPages::print);
  }

  private static void note(String kind, double millis) {
    MILLIS.computeIfAbsent(kind, any -> new ArrayList<>()).add(millis);
  }

  private static void print(String kind, List<Double> times) {
    times.sort(null);
    int n = times.size();
    System.out.printf(
        "%-18s %4d pages, median %5.1f, p90 %5.1f, max %5.1f ms%n",
        kind, n, times.get(n / 2), times.get(n * 9 / 10), times.get(n - 1));
  }

  private static String cursor(String key, long window, long offset) {
    Place place = new Place(window + offset, window + offset, "a");
    return PairCursor.encode(key, window, new PairList.Entry(place, place, Grade.POSSIBLE));
  }

  private static String field(String json, String name) {
    Matcher match = Pattern.compile('"' + name + "\":\"([^\"]+)").matcher(json);
    if (!match.find()) {
      throw new IllegalStateException("No '" + name + "' in " + json);
    }
    return match.group(1);
  }

  private static String get(int port, String path) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", port)) {
      String head = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
