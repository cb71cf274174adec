package io.tidemark.server.http.read;

/**
 * The server-sent events by which a stream speaks of itself. They have data, though it says
 * nothing: standard clients drop an event that has none, and some its id too. No space follows the
 * colon, so that a filter for {@code "data: "} passes them over.
 */
final class StreamEvents {
  private StreamEvents() {}

  /** Moves the reader's place past windows that had nothing for it. */
  static String position(String id) {
    return of("position", id);
  }

  static String end(String id) {
    return of("end", id);
  }

  private static String of(String type, String id) {
    return "id: " + id + "\nevent: " + type + "\ndata:{}\n\n";
  }
}
