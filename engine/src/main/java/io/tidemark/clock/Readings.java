package io.tidemark.clock;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/** A clock's reading, or its lack of one, on the wire. */
public final class Readings {
  private Readings() {}

  public static Writer write(Writer out, Stamp reading) {
    return reading == null
        ? out.bool(false)
        : out.bool(true).int64(reading.earliest()).varint(reading.uncertainty());
  }

  public static Writer writeReport(Writer out, ClockReport report) {
    return write(write(write(out, report.reading()), report.believed()), report.steady());
  }

  public static ClockReport readReport(Reader in) {
    ClockReport report = new ClockReport(read(in), read(in), read(in));
    if ((report.believed() == null) != (report.steady() == null)) {
      throw new MalformedException("A report of the time is incomplete.");
    }
    return report;
  }

  public static Stamp read(Reader in) {
    if (!in.bool()) {
      return null;
    }
    long earliest = in.int64();
    long width = in.varint();
    if (earliest < Micros.BEGINNING
        || earliest > Micros.NEVER
        || width < 0
        || width > Micros.NEVER) {
      throw new MalformedException("A clock's reading is out of range.");
    }
    return new Stamp(earliest, earliest + width);
  }
}
