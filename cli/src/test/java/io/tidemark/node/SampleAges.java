package io.tidemark.node;

import io.tidemark.host.Disk;
import io.tidemark.time.Micros;
import java.io.IOException;

/** Writes what {@link Retention} would have saved. */
public final class SampleAges {
  private SampleAges() {}

  /** That of a cluster which has run from one time to the other. */
  public static void write(Disk disk, long fromMicros, long untilMicros) throws IOException {
    long stepMicros = 3_600 * Micros.SECOND;
    HistoryAges ages = new HistoryAges();
    for (long time = fromMicros; time <= untilMicros; time += stepMicros) {
      ages.advance(stepMicros, time);
    }
    Retention.FILE.write(disk, ages);
  }
}
