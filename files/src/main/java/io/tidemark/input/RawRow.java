package io.tidemark.input;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A row's text, in the cells that {@link ColumnMap} has numbered. A null cell is absent. */
record RawRow(long line, @Nullable String[] cells, @Nullable String fault) {
  interface Source {
    /** Null at the end of the input. */
    @Nullable RawRow next() throws IOException;
  }
}
