package io.tidemark.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.batch.IdSpelling;

/** Finds an event in a file or a message by its id, which is packed there. */
public final class StoredIds {
  private StoredIds() {}

  /**
   * The id as it is saved, with one character for each byte. The byte for its form is left out,
   * since the ids of a block often share that. They must share no more.
   */
  public static String spelling(String id) {
    return new String(IdSpelling.of(id), ISO_8859_1).substring(1);
  }
}
