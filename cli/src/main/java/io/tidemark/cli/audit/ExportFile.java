package io.tidemark.cli.audit;

import io.tidemark.server.runtime.SetupException;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file of lines that any thread may add to. */
final class ExportFile implements Closeable {
  private final Writer out;

  /** With a null path, the lines go nowhere. */
  ExportFile(@Nullable Path file) {
    try {
      out = file == null ? Writer.nullWriter() : Files.newBufferedWriter(file);
    } catch (IOException e) {
      throw new SetupException(
          "Can't write " + file + ". Name a file in a folder that exists and is writable.", e);
    }
  }

  synchronized void write(CharSequence lines) throws IOException {
    out.append(lines);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
