package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.kafka.LateRecords.Late;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * A record whose offset can't be committed yet. In the {@link Overflow} it keeps only what its
 * look-up and its letter need.
 */
sealed interface RefusedRecord permits DeadLetter, Late {
  ConsumerRecord<byte[], byte[]> record();

  default void writeTo(WireWriter out) {
    ConsumerRecord<byte[], byte[]> record = record();
    out.varint(record.offset()).int64(record.timestamp());
    out.varint(record.timestampType().ordinal());
    writeBytes(out, record.key());
    writeBytes(out, record.value());
    out.list(
        List.of(record.headers().toArray()),
        (to, header) -> writeBytes(to.string(header.key()), header.value()));
    out.bool(this instanceof Late);
    if (this instanceof Late late) {
      Event event = late.event();
      out.string(event.id()).string(event.key()).varint(event.kind().ordinal());
      out.int64(requireNonNull(event.sent())).bool(event.stamp() != null);
      if (event.stamp() != null) {
        out.int64(event.stamp().earliest()).int64(event.stamp().latest());
      }
      out.bool(late.mayBeOnItsWay()).varint(late.why().refusal().ordinal());
      out.string(late.why().detail());
    } else {
      out.string(((DeadLetter) this).reason());
    }
  }

  static RefusedRecord read(TopicPartition partition, WireReader in) {
    var record =
        new ConsumerRecord<>(
            partition.topic(),
            partition.partition(),
            in.varint(),
            in.int64(),
            in.oneOf(TimestampType.values()),
            ConsumerRecord.NULL_SIZE,
            ConsumerRecord.NULL_SIZE,
            readBytes(in),
            readBytes(in),
            new RecordHeaders(
                in.<Header>list(from -> new RecordHeader(from.string(), readBytes(from)))),
            Optional.empty());
    if (!in.bool()) {
      return new DeadLetter(record, in.string());
    }
    var event =
        new Event(
            in.string(),
            in.string(),
            in.oneOf(Kind.values()),
            0,
            null,
            in.int64(),
            in.bool() ? new Stamp(in.int64(), in.int64()) : null);
    return new Late(
        record, event, in.bool(), new Receipt.Refused(in.oneOf(Refusal.values()), in.string()));
  }

  private static void writeBytes(WireWriter out, byte @Nullable [] bytes) {
    out.bool(bytes != null);
    if (bytes != null) {
      out.bytes(bytes);
    }
  }

  private static byte @Nullable [] readBytes(WireReader in) {
    return in.bool() ? in.bytes() : null;
  }
}
