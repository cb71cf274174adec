package io.tidemark.cli.use;

import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Field;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * The cluster's fields as of the last read of an input, so with all that were added before its rows
 * were written. One question serves all the rows of one read.
 */
final class ConfirmedFields {
  private final TidemarkClient client;
  private boolean hasAsked;
  private boolean isSure;
  private boolean gaveUnsure;

  ConfirmedFields(TidemarkClient client) {
    this.client = client;
  }

  InputStream watch(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        hasAsked = false;
        return super.read();
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        hasAsked = false;
        return super.read(into, offset, length);
      }
    };
  }

  /** May block. If no node is sure, these are the ones that the client has heard of. */
  List<Field> get() {
    if (!hasAsked) {
      hasAsked = true;
      isSure = client.fetchSchema().handle((schema, failure) -> failure == null).join();
    }
    gaveUnsure = !isSure;
    return client.layout().schema().fields();
  }

  /** Whether {@link #get} has had to go without a confirmation since this was last called. */
  boolean takeDoubt() {
    boolean doubt = gaveUnsure;
    gaveUnsure = false;
    return doubt;
  }
}
