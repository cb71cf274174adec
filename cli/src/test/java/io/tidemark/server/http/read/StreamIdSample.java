package io.tidemark.server.http.read;

/** Shows the test of formats an id of this package. */
public final class StreamIdSample {
  private StreamIdSample() {}

  public static String of(long window, String key) {
    return new ResultEventId(window, key).format();
  }
}
