package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.function.Function;

/**
 * Prints one of a key's lists, page after page.
 *
 * @param name what the list holds, which is also its member in a page
 * @param heading the table's first line, with its line end, as each {@code row} has
 */
record PagedList(
    ClusterOptions options,
    WindowOptions window,
    String name,
    String heading,
    Function<JsonNode, String> row) {
  static final String EXIT_CODES =
      "%nExits with 0 if the list is final; 3 if it is provisional; 5 if it is incomplete, after an accepted loss; "
          + ExitCodes.USUAL;

  private static final int PAGE = 10_000;

  /**
   * {@code filter} is empty, or query parameters that each end in an ampersand. Returns the exit
   * code.
   */
  int print(String key, String filter, long limit) throws IOException {
    if (limit < 1) {
      throw options.misspelt("--limit is " + limit + "; it must be 1 or more.");
    }
    NodeHttp node = options.connect();
    String path =
        "%s/keys/%s/%s?%s".formatted(window.path(node), NodeHttp.encode(key), name, filter);
    var progress = new ProgressLogger(options.err());
    long listed = 0;
    long completeBefore = Micros.NEVER;
    Status status = Status.FINAL;
    String next = "&" + window.waitParameter();
    while (next != null && listed < limit && !options.out().checkError()) {
      JsonNode page =
          node.get(path + "limit=" + Math.min(PAGE, limit - listed) + next, window.waitMicros);
      printPage(page.get(name), listed == 0);
      if (listed == 0 && limit > PAGE && !page.get("next").isNull()) {
        node.learnMembers();
      }
      listed += page.get(name).size();
      status = status.and(Status.parse(page.get("status").asText()));
      completeBefore = Math.min(completeBefore, page.path("complete_before").asLong(Micros.NEVER));
      // The wait is also the time for an owner's work. A provisional page would use all of it up.
      String wait = status != Status.PROVISIONAL ? "&" + window.waitParameter() : "";
      next =
          page.get("next").isNull()
              ? null
              : wait + "&cursor=" + NodeHttp.encode(page.get("next").asText());
      progress.tick(listed, name);
    }
    if (completeBefore != Micros.NEVER) {
      options.err().println(TextFormats.completeBefore(completeBefore));
    }
    options
        .err()
        .printf(
            "%s %s, %s%s.%n",
            TextFormats.count(listed),
            listed == 1 ? name.replaceFirst("s$", "") : name,
            status.text(),
            next == null ? "" : "; there are more");
    return ExitCodes.of(status);
  }

  private void printPage(JsonNode items, boolean first) {
    var text = new StringBuilder();
    if (first && !options.json && !items.isEmpty()) {
      text.append(heading);
    }
    for (JsonNode item : items) {
      text.append(options.json ? item + System.lineSeparator() : row.apply(item));
    }
    options.out().print(text);
    options.out().flush();
  }
}
