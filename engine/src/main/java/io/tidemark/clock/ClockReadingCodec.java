package io.tidemark.clock;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A clock's reading, or its lack of one, on the wire. */
public final class ClockReadingCodec {
  private ClockReadingCodec() {}

  public static WireWriter write(WireWriter out, @Nullable Stamp reading) {
    return reading == null
        ? out.bool(false)
        : out.bool(true).int64(reading.earliest()).varint(reading.uncertainty());
  }

  public static WireWriter writeReport(WireWriter out, ClockReport report) {
    return write(write(write(out, report.reading()), report.believed()), report.steady());
  }

  public static ClockReport readReport(WireReader in) {
    ClockReport report = new ClockReport(read(in), read(in), read(in));
    if ((report.believed() == null) != (report.steady() == null)) {
      throw new MalformedException("A report of the time is incomplete.");
    }
    return report;
  }

  public static @Nullable Stamp read(WireReader in) {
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
