package io.tidemark.lane.store;

import io.tidemark.lane.Entry;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/** An entry, and the term in which it was appended. */
record StoredEntry(long term, Entry entry) {
  static StoredEntry read(Reader in) {
    long term = Envelope.natural(in);
    byte[] bytes = in.bytes();
    if (bytes.length < Entry.HEADER_BYTES) {
      throw new MalformedException("An entry has only " + bytes.length + " bytes.");
    }
    return new StoredEntry(term, new Entry(bytes));
  }

  void writeTo(Writer out) {
    out.varint(term).bytes(entry.bytes());
  }

  int length() {
    return entry.bytes().length;
  }

  /** Whether this could come after that one in a lane, where none of the three ever falls. */
  boolean mayFollow(StoredEntry earlier) {
    return term >= earlier.term
        && entry.frontier() >= earlier.entry.frontier()
        && entry.reach() >= earlier.entry.reach();
  }
}
