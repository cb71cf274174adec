package io.tidemark.cli.audit;

import blue.strategic.parquet.ParquetWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The columns of some Parquet files, and how each gets its value from a row. Null is absent. */
final class ParquetTable<T> {
  private final List<Type> columns = new ArrayList<>();
  private final List<Function<T, @Nullable Object>> values = new ArrayList<>();

  ParquetTable<T> text(String name, Function<T, @Nullable Object> value) {
    var type = Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
    return add(type.named(name), value);
  }

  ParquetTable<T> number(String name, Function<T, @Nullable Object> value) {
    return add(Types.optional(PrimitiveTypeName.INT64).named(name), value);
  }

  ParquetTable<T> truth(String name, Function<T, @Nullable Object> value) {
    return add(Types.optional(PrimitiveTypeName.BOOLEAN).named(name), value);
  }

  ParquetTable<T> time(String name, Function<T, @Nullable Object> micros) {
    var utc = LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MICROS);
    return add(Types.optional(PrimitiveTypeName.INT64).as(utc).named(name), micros);
  }

  private ParquetTable<T> add(Type column, Function<T, @Nullable Object> value) {
    columns.add(column);
    values.add(value);
    return this;
  }

  /** Writes at least one file, even without rows, so that a query always finds the columns. */
  Output open(Path folder, String name, long fileBytes) throws IOException {
    return new Output(folder, name, fileBytes);
  }

  /** The library holds up to 128 MB of a file in memory, so a smaller limit takes more files. */
  final class Output implements Closeable {
    private final Path folder;
    private final String name;
    private final long fileBytes;
    private ParquetWriter<T> file;
    private int files;
    private long bytes;

    private Output(Path folder, String name, long fileBytes) throws IOException {
      this.folder = folder;
      this.name = name;
      this.fileBytes = fileBytes;
      file = nextFile();
    }

    void write(T row) throws IOException {
      if (bytes >= fileBytes) {
        file.close();
        file = nextFile();
        bytes = 0;
      }
      file.write(row);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private ParquetWriter<T> nextFile() throws IOException {
      return ParquetWriter.writeFile(
          new MessageType("row", columns),
          folder.resolve("%s-%d.parquet".formatted(name, files++)).toFile(),
          (row, out) -> {
            for (int column = 0; column < columns.size(); column++) {
              Object value = values.get(column).apply(row);
              if (value != null) {
                out.write(columns.get(column).getName(), value);
                bytes += Long.BYTES + (value instanceof String text ? 2L * text.length() : 0);
              }
            }
          });
    }
  }
}
