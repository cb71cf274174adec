package io.tidemark.connect;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.storage.Converter;

/** Gives a struct for eight bytes, as Avro's and Protobuf's converters do for theirs. */
public final class CentsConverter implements Converter {
  private Schema schema;

  @Override
  public void configure(Map<String, ?> settings, boolean isKey) {
    schema =
        SchemaBuilder.struct().field((String) settings.get("field"), Schema.INT64_SCHEMA).build();
  }

  @Override
  public byte[] fromConnectData(String topic, Schema given, Object value) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SchemaAndValue toConnectData(String topic, byte[] value) {
    long cents = ByteBuffer.wrap(value).getLong();
    return new SchemaAndValue(schema, new Struct(schema).put(schema.fields().get(0), cents));
  }
}
