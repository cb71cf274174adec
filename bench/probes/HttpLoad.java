import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Posts events over HTTP on a fixed schedule, whatever the cluster does, and never resends. A batch
 * that finds all connections to its node busy opens another, up to 400. Arguments: the first port,
 * the nodes, events to a batch, then steps such as 200000x20 (rate x s). With -Dspaces=true, the
 * JSON has spaces as Python writes them.
 */
public final class HttpLoad {
  private static final int MOST_CONNECTIONS = 400;
  private static final long PROMPT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final String EVENT =
      spaced("{\"id\":\"iiiiiiiiiiiiiiii\",\"key\":\"mkkkk\",\"sent\":ssssssssssssssss,\"kind\":");

  private static final LongAdder SAVED = new LongAdder();
  private static final LongAdder SAVED_LATE = new LongAdder();
  private static final LongAdder REFUSED = new LongAdder();
  private static final LongAdder UNSENT = new LongAdder();
  private static final List<Long> ACK_NANOS = new ArrayList<>();
  private static final ThreadLocal<Sender> SENDER = new ThreadLocal<>();
  private static int batch;

  public static void main(String[] args) throws Exception {
    int firstPort = Integer.parseInt(args[0]);
    ThreadPoolExecutor[] nodes = new ThreadPoolExecutor[Integer.parseInt(args[1])];
    batch = Integer.parseInt(args[2]);
    for (int node = 0; node < nodes.length; node++) {
      nodes[node] =
          new ThreadPoolExecutor(
              0,
              MOST_CONNECTIONS,
              1,
              TimeUnit.HOURS,
              new SynchronousQueue<>(),
              (task, pool) -> UNSENT.add(batch));
    }
    for (String step : List.of(args).subList(3, args.length)) {
      long rate = Long.parseLong(step.split("x")[0]);
      int seconds = Integer.parseInt(step.split("x")[1]);
      long start = System.nanoTime();
      for (long n = 0; n < rate * seconds / batch; n++) {
        long due = start + n * batch * 1_000_000_000L / rate;
        LockSupport.parkNanos(due - System.nanoTime());
        int node = (int) (n % nodes.length);
        nodes[node].execute(() -> post(firstPort + node, due));
      }
      report(rate, seconds, firstPort);
    }
    System.exit(0);
  }

  private static String spaced(String json) {
    return Boolean.getBoolean("spaces") ? json.replaceAll("[:,]", "$0 ") : json;
  }

  private static void post(int port, long due) {
    try {
      if (SENDER.get() == null) {
        SENDER.set(new Sender(port));
      }
      int saved = SENDER.get().post();
      long took = System.nanoTime() - due;
      (took <= PROMPT_NANOS ? SAVED : SAVED_LATE).add(saved);
      REFUSED.add(batch - saved);
      if (saved > 0) {
        synchronized (ACK_NANOS) {
          ACK_NANOS.add(took);
        }
      }
    } catch (IOException e) {
      SENDER.remove();
      REFUSED.add(batch);
    }
  }

  private static void report(long rate, int seconds, int port) throws IOException {
    Sender asker = new Sender(port);
    String status = asker.call("GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes());
    long frontier = Long.parseLong(status.replaceAll("(?s).*?\"frontier\":(\\d+).*", "$1"));
    synchronized (ACK_NANOS) {
      ACK_NANOS.add(0L);
      ACK_NANOS.sort(null);
      System.out.printf(
          "offered %,9d  saved in 2 s %,9d  later %,8d  not saved %,9d  unsent %,9d"
              + "  ack p50 %5d p99 %5d ms  frontier %5d ms behind%n",
          rate,
          SAVED.sumThenReset() / seconds,
          SAVED_LATE.sumThenReset() / seconds,
          REFUSED.sumThenReset() / seconds,
          UNSENT.sumThenReset() / seconds,
          ACK_NANOS.get(ACK_NANOS.size() / 2) / 1_000_000,
          ACK_NANOS.get(ACK_NANOS.size() * 99 / 100) / 1_000_000,
          System.currentTimeMillis() - frontier / 1000);
      ACK_NANOS.clear();
    }
  }

  /** One connection, and one request whose ids, keys and times are written anew for each post. */
  private static final class Sender {
    private final SplittableRandom random = new SplittableRandom();
    private final Socket socket;
    private final InputStream in;
    private final byte[] request;
    private final int[] events = new int[batch];

    Sender(int port) throws IOException {
      socket = new Socket("127.0.0.1", port);
      socket.setTcpNoDelay(true);
      in = new BufferedInputStream(socket.getInputStream());
      List<String> all = new ArrayList<>();
      for (int i = 0; i < batch; i++) {
        all.add(EVENT + spaced(i % 2 == 0 ? "\"authorization\",\"amount\":1250}" : "\"signal\"}"));
      }
      String body = "[" + String.join(spaced(","), all) + "]";
      String text =
          "POST /v1/events HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
              + ("Content-Length: " + body.length() + "\r\n\r\n" + body);
      request = text.getBytes(StandardCharsets.US_ASCII);
      for (int i = 0, at = 0; i < batch; i++) {
        events[i] = at = text.indexOf(EVENT, at + 1);
      }
    }

    /** Returns how many were saved. */
    int post() throws IOException {
      byte[] sent = String.valueOf(System.currentTimeMillis() * 1000).getBytes();
      int idAt = EVENT.indexOf("iii");
      int keyAt = EVENT.indexOf("kkk");
      int sentAt = EVENT.indexOf("sss");
      for (int event : events) {
        letters(event + idAt, 16);
        letters(event + keyAt, 4);
        System.arraycopy(sent, 0, request, event + sentAt, sent.length);
      }
      String reply = call(request);
      int saved = 0;
      for (int at = 0; (at = reply.indexOf("\"saved\"", at + 1)) > 0; ) {
        saved++;
      }
      return saved;
    }

    private void letters(int at, int count) {
      long bits = random.nextLong();
      for (int i = 0; i < count; i++) {
        request[at + i] = (byte) ('a' + (bits >>> 4 * i & 15));
      }
    }

    String call(byte[] bytes) throws IOException {
      socket.getOutputStream().write(bytes);
      int length = 0;
      for (String line; !(line = line()).isEmpty(); ) {
        if (line.regionMatches(true, 0, "content-length:", 0, 15)) {
          length = Integer.parseInt(line.substring(15).strip());
        }
      }
      byte[] body = new byte[length];
      in.readNBytes(body, 0, length);
      return new String(body, StandardCharsets.ISO_8859_1);
    }

    private String line() throws IOException {
      StringBuilder line = new StringBuilder();
      for (int c; (c = in.read()) != '\n'; line.append((char) c)) {
        if (c < 0) {
          throw new IOException("The node hung up.");
        }
      }
      return line.toString().strip();
    }
  }
}
