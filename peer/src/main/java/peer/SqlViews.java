package peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;

/**
 * Runs Flink SQL over the table {@code events}, and gives the lines of text in its view {@code results}.
 * An event is packed by hand, and read straight into Flink's internal row, so no format's cost is in the figures.
 */
final class SqlViews {
  private static final StringData[] KINDS = {StringData.fromString("authorization"), StringData.fromString("signal")};
  private static final RowType ROW = (RowType) DataTypes.ROW(
      DataTypes.FIELD("amount", DataTypes.BIGINT()), DataTypes.FIELD("kind", DataTypes.STRING()),
      DataTypes.FIELD("key", DataTypes.STRING()), DataTypes.FIELD("card", DataTypes.STRING()),
      DataTypes.FIELD("country", DataTypes.STRING()), DataTypes.FIELD("id", DataTypes.STRING()),
      DataTypes.FIELD("device", DataTypes.STRING())).getLogicalType();

  /** It begins with its time, as those of {@link Wire} do. The texts are key, card, country, id and device. */
  static byte[] event(long time, int cents, byte kind, String... texts) {
    int length = 13;
    for (String text : texts) length += 1 + text.length(); // all are ASCII
    ByteBuffer out = ByteBuffer.allocate(length).putLong(time).putInt(cents).put(kind);
    for (String text : texts) out.put((byte) text.length()).put(text.getBytes(UTF_8));
    return out.array();
  }

  private static RowData row(byte[] event) {
    ByteBuffer in = ByteBuffer.wrap(event).position(Long.BYTES);
    return GenericRowData.of((long) in.getInt(), KINDS[in.get()], text(in), text(in), text(in), text(in), text(in));
  }

  private static StringData text(ByteBuffer in) {
    int length = in.get(), from = in.position();
    in.position(from + length);
    return length == 0 ? null : StringData.fromBytes(in.array(), from, length);
  }

  static DataStream<byte[]> rows(StreamExecutionEnvironment env, DataStream<byte[]> events, String sql) {
    StreamTableEnvironment tables = StreamTableEnvironment.create(env);
    tables.getConfig().set("table.local-time-zone", "UTC");
    tables.getConfig().set("table.optimizer.agg-phase-strategy", "TWO_PHASE"); // sum before the shuffle, against skew
    tables.createTemporaryView("events", events.map(SqlViews::row, InternalTypeInfo.of(ROW)), Schema.newBuilder()
        .columnByMetadata("event_time", DataTypes.TIMESTAMP_LTZ(3), "rowtime")
        .watermark("event_time", "SOURCE_WATERMARK()").build());
    Arrays.stream(sql.split(";\\s*\n")).forEach(tables::executeSql);
    return tables.toDataStream(tables.from("results"))
        .map(row -> row.<String>getFieldAs(0).getBytes(UTF_8), BYTE_PRIMITIVE_ARRAY_TYPE_INFO);
  }
}
