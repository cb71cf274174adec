package io.tidemark.simulator.check;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which files a node may keep of a series that other nodes hold now. */
final class ReleasedSeries {
  /** These small files say where it ended or skipped. */
  private static final Pattern MARK = Pattern.compile(".*/(synced|(coverage|skip)(\\.new)?)");

  private static final Pattern CLOSED_FILE =
      Pattern.compile(".*/-?\\d+_(?<end>-?\\d+)_(?<from>-?\\d+)_(?<until>-?\\d+)\\.history");

  private ReleasedSeries() {}

  /**
   * A file from before the series' start is set aside. No other node copies it, so it stays until
   * {@code keep} has passed it.
   */
  static boolean mayKeep(String path, long startPosition, long keptFromMicros) {
    Matcher file = CLOSED_FILE.matcher(path);
    if (!file.matches()) {
      return MARK.matcher(path).matches();
    }
    long lastMicros =
        Math.max(Long.parseLong(file.group("from")), Long.parseLong(file.group("until")));
    return Long.parseLong(file.group("end")) <= startPosition && lastMicros >= keptFromMicros;
  }
}
