package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
import io.tidemark.server.runtime.SetupException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a stream of server-sent events. If its node fails, it goes on at another. */
final class EventFollower {
  private static final long RETRY_MILLIS = 500;
  private static final long MEMBERS_EVERY_NANOS = TimeUnit.SECONDS.toNanos(30);

  interface Listener {
    /** {@code id} is empty for a provisional result. */
    void onResult(String id, String data) throws IOException, InterruptedException;

    /** The listener has had all that comes before this place. */
    default void onPosition(String id) {}
  }

  private final ClusterOptions options;
  private final Listener listener;
  private final Function<JsonNode, String> incompleteSpan;
  private long wanted;
  private String lastId = "";
  private long membersAtNanos;

  /** What was last said to be wrong, since the stream was last open. */
  private String trouble = "";

  /** {@code incompleteSpan} puts the data of an event {@code incomplete} into words. */
  EventFollower(
      ClusterOptions options,
      long count,
      Listener listener,
      Function<JsonNode, String> incompleteSpan) {
    this.options = options;
    this.wanted = count;
    this.listener = listener;
    this.incompleteSpan = incompleteSpan;
  }

  EventFollower startingBehind(String id) {
    lastId = id;
    return this;
  }

  /** Returns at the stream's end, or after {@code count} events. */
  void follow(NodeHttp first, String path) throws InterruptedException {
    NodeHttp node = first;
    while (true) {
      try (NodeHttp.Body events = node.open(path, 0, Map.of("Last-Event-ID", lastId))) {
        if (events.hasNoContent()) {
          return;
        }
        trouble = "";
        membersAtNanos = System.nanoTime() + (node.learnMembers() ? MEMBERS_EVERY_NANOS : 0);
        read(node, events);
        return;
      } catch (NodeHttp.Refused refused) {
        if (!NodeHttp.isOverloaded(refused)) {
          throw refused;
        }
        moveOn(node, String.valueOf(refused.getMessage()));
      } catch (IOException e) {
        moveOn(node, "Lost the node.");
      } catch (SetupException noneAnswers) {
        moveOn(node, "Lost the node.");
        // A local cluster's folder may name other nodes by now.
        node = options.dir().isPresent() ? options.connect() : node;
      }
    }
  }

  private void moveOn(NodeHttp node, String why) throws InterruptedException {
    if (!why.equals(trouble)) {
      options.err().println(why + " Going on from the same place, as soon as possible.");
    }
    trouble = why;
    node.moveOn();
    Thread.sleep(RETRY_MILLIS);
  }

  /**
   * The parameters {@code from} and {@code to}. The start is fixed here, so that a move before the
   * first event misses nothing either.
   */
  static String span(ClusterOptions options, NodeHttp node, @Nullable Long from, @Nullable Long to)
      throws IOException {
    JsonNode status = node.get("/v1/status");
    long start =
        from != null ? from : status.get("frontier").asLong(System.currentTimeMillis() * 1000);
    if (to != null && to < start) {
      throw options.misspelt(
          "--to is %s, which is before the start, %s. Give an earlier --from."
              .formatted(TextFormats.instant(to), TextFormats.instant(start)));
    }
    return "from=" + start + (to == null ? "" : "&to=" + to);
  }

  /** An event counts only at the blank line that ends it: before that, it may be cut short. */
  private void read(NodeHttp node, BufferedReader events) throws IOException, InterruptedException {
    Map<String, String> fields = new HashMap<>();
    while (wanted > 0 && !options.out().checkError()) {
      if (System.nanoTime() - membersAtNanos >= 0) {
        membersAtNanos = System.nanoTime() + MEMBERS_EVERY_NANOS;
        ForkJoinPool.commonPool().execute(node::learnMembers);
      }
      String line = events.readLine();
      if (line == null) {
        throw new IOException("The stream ended.");
      } else if (!line.isEmpty()) {
        String[] field = line.split(": ", 2);
        fields.put(field[0], field[field.length - 1]);
      } else if (Status.INCOMPLETE.text().equals(fields.get("event"))) {
        options
            .err()
            .printf(
                "Incomplete, after an accepted loss: %s.%n",
                incompleteSpan.apply(NodeHttp.JSON.readTree(fields.get("data"))));
        fields.clear();
      } else if ("end".equals(fields.get("event"))) {
        moveTo(fields.getOrDefault("id", lastId));
        return;
      } else if ("problem".equals(fields.get("event"))) {
        JsonNode problem = NodeHttp.JSON.readTree(fields.get("data"));
        String detail = problem.path("detail").asText();
        if (problem.path("retry").asBoolean()) {
          options.err().println(detail);
          throw new IOException(detail);
        }
        throw new IllegalArgumentException(detail);
      } else {
        if (!fields.containsKey("event") && fields.containsKey("data")) {
          listener.onResult(fields.getOrDefault("id", ""), fields.get("data"));
          wanted--;
        }
        moveTo(fields.getOrDefault("id", lastId));
        fields.clear();
      }
    }
  }

  private void moveTo(String id) {
    if (!id.equals(lastId)) {
      lastId = id;
      listener.onPosition(id);
    }
  }
}
