package io.tidemark.clock;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A clock's reading, or its lack of one, on the wire. */
public final class ClockReadingCodec {
  private static final ClockReport.Jump[] JUMPS = ClockReport.Jump.values();

  private ClockReadingCodec() {}

  public static WireWriter write(WireWriter out, @Nullable Stamp reading) {
    return reading == null ? out.bool(false) : writeStamp(out.bool(true), reading);
  }

  /** One byte says whether a steady time follows, and if so, who has seen a jump. */
  public static WireWriter writeReport(WireWriter out, ClockReport report) {
    write(write(out, report.reading()), report.believed());
    return report.steady() == null
        ? out.varint(0)
        : writeStamp(out.varint(1 + report.jump().ordinal()), report.steady());
  }

  public static ClockReport readReport(WireReader in) {
    Stamp reading = read(in);
    Stamp believed = read(in);
    int jump = in.below(1 + JUMPS.length) - 1;
    if ((believed == null) != (jump < 0)) {
      throw new MalformedException("A report of the time is incomplete.");
    }
    return jump < 0
        ? new ClockReport(reading, null, null, ClockReport.Jump.NONE)
        : new ClockReport(reading, believed, readStamp(in), JUMPS[jump]);
  }

  public static @Nullable Stamp read(WireReader in) {
    return in.bool() ? readStamp(in) : null;
  }

  private static WireWriter writeStamp(WireWriter out, Stamp stamp) {
    return out.int64(stamp.earliest()).varint(stamp.uncertainty());
  }

  private static Stamp readStamp(WireReader in) {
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
