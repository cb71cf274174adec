package io.tidemark.lane.fenced;

import io.tidemark.lane.Entry;
import io.tidemark.lane.store.TermEnd;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * A stretch of the leader's log, perhaps empty.
 *
 * @param synced how much of its log the leader has on its own disk, if that and the receiver's are
 *     a quorum; else 0
 * @param after the entry before the first
 * @param skipTo if the receiver may skip all up to {@code after}, where the terms up to there end;
 *     else empty
 */
record Append(
    long term,
    long committed,
    long synced,
    Position after,
    List<TermEnd> skipTo,
    long[] terms,
    List<Entry> entries) {
  static Append read(Reader in) {
    long term = Terms.read(in);
    long committed = Position.natural(in);
    long synced = Position.natural(in);
    Position after = Position.read(in);
    List<TermEnd> skipTo = in.list(TermEnd::read);
    if (skipTo.stream().anyMatch(end -> end.number() > after.number())
        || !skipTo.isEmpty() && skipTo.get(skipTo.size() - 1).number() != after.number()) {
      throw new MalformedException("A skip does not end at entry " + after.number() + ".");
    }
    long[] terms = new long[in.count()];
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < terms.length; i++) {
      terms[i] = Terms.read(in);
      entries.add(entry(in));
    }
    return new Append(term, committed, synced, after, skipTo, terms, entries);
  }

  Writer writeTo(Writer out) {
    after.writeTo(Terms.write(out, term).varint(committed).varint(synced));
    out.list(skipTo, (to, end) -> end.writeTo(to));
    out.varint(terms.length);
    for (int i = 0; i < terms.length; i++) {
      Terms.write(out, terms[i]).bytes(entries.get(i).bytes());
    }
    return out;
  }

  int entryBytes() {
    int bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.bytes().length;
    }
    return bytes;
  }

  private static Entry entry(Reader in) {
    byte[] bytes = in.bytes();
    if (bytes.length < Entry.HEADER_BYTES) {
      throw new MalformedException("An entry has only " + bytes.length + " bytes.");
    }
    return new Entry(bytes);
  }
}
