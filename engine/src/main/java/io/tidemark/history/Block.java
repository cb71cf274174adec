package io.tidemark.history;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** All the records of a span, in order. It is the unit in which history is read and checked. */
public record Block(Span span, List<HistoryRecord> records) {
  /** The records that follow a boundary, and all empty positions up to {@code until}. */
  static Block of(Boundary start, List<HistoryRecord> records, long until) {
    Boundary end = start;
    for (HistoryRecord record : records) {
      if (record.position() < end.position() || record.position() >= until) {
        throw new IllegalArgumentException("Record " + record.position() + " is out of order.");
      }
      end = end.movedTo(record.position()).after(record);
    }
    return new Block(new Span(start, end.movedTo(until)), records);
  }

  static Block decode(Span span, ByteBuffer content) {
    List<HistoryRecord> records = new ArrayList<>();
    long next = span.start().position();
    long frontierMicros = span.start().frontierMicros();
    long reachMicros = span.start().reachMicros();
    WireReader in = new WireReader(content.array(), content.arrayOffset(), content.remaining());
    while (in.remaining() > 0) {
      long position = next + in.varint();
      if (position < next || position >= span.end().position()) {
        throw new MalformedException("A record lies outside its block.");
      }
      frontierMicros = Boundary.inRange(frontierMicros + in.zigzag());
      reachMicros = Boundary.inRange(reachMicros + in.zigzag());
      records.add(new HistoryRecord(position, frontierMicros, reachMicros, in.bytes()));
      next = position + 1;
    }
    if (span.start().hash().isKnown() && records.size() != span.range().size()) {
      throw new MalformedException("A block of a chained series lacks records.");
    }
    return new Block(span, records);
  }

  /** Each record is written as its differences from the one before, and then its body. */
  Slices encode() {
    Slices content = new Slices();
    long next = span.start().position();
    long frontierMicros = span.start().frontierMicros();
    long reachMicros = span.start().reachMicros();
    for (HistoryRecord record : records) {
      WireWriter out = new WireWriter(40);
      out.varint(record.position() - next).zigzag(record.frontierMicros() - frontierMicros);
      out.zigzag(record.reachMicros() - reachMicros).varint(record.content().sizeBytes());
      content.add(out).add(record.content());
      next = record.position() + 1;
      frontierMicros = record.frontierMicros();
      reachMicros = record.reachMicros();
    }
    return content;
  }

  /** For a position within the span, or at its end. */
  public Boundary boundaryAt(long position) {
    return position == span.end().position()
        ? span.end()
        : of(span.start(), recordsIn(new Range(span.start().position(), position)), position)
            .span
            .end();
  }

  /** The part of this block that lies within a range, which must overlap it. */
  Block within(Range bounds) {
    Range part = span.range().within(bounds);
    return of(boundaryAt(part.from()), recordsIn(part), part.until());
  }

  /** Whether the records really lead from the start of the span to its end. */
  public boolean isConsistent() {
    return of(span.start(), records, span.end().position()).span.equals(span);
  }

  private List<HistoryRecord> recordsIn(Range range) {
    return records.stream().filter(record -> range.contains(record.position())).toList();
  }
}
