package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Hash;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.host.Network;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Writes the entries that will follow a lane's kept ones once a loss has been accepted. Until then
 * they are a file beside the log, which may as well be thrown away. All calls block, and may be
 * repeated if the disk was unavailable.
 *
 * <pre>
 * (length:int32  crc32c:int32  {@link Boundary} before it  term:varint  entry:bytes)*
 * </pre>
 */
public final class StagedEntries {
  interface RunConsumer {
    void accept(LaneState.Run run) throws IOException;
  }

  private final Disk disk;
  private final String path;
  private final SkipPoint kept;
  private final long term;
  private Boundary end;
  private long sizeBytes;

  /** {@code kept} may lack the term of its own entry, which must be below {@code term}. */
  public StagedEntries(Disk disk, String path, SkipPoint kept, long term) {
    if (term <= kept.term()) {
      throw new IllegalArgumentException("Term %d can't follow %d.".formatted(term, kept.term()));
    }
    this.disk = disk;
    this.path = path;
    this.kept = kept;
    this.term = term;
    Boundary last = kept.boundary();
    Hash hash = last.hash().isKnown() ? last.hash() : SeriesKind.LANE.origin().hash();
    end = new Boundary(last.position(), last.frontierMicros(), last.reachMicros(), hash);
  }

  /** Leaves the next number to an entry that no disk has, with events up to that time. */
  public void skipLostEntry(long reachMicros) {
    end = after(entry(Micros.BEGINNING, reachMicros, new byte[0]));
  }

  /** Appends an entry. Neither its frontier nor its reach is lower than the one before. */
  public void append(long frontierMicros, long reachMicros, byte[] sections) throws IOException {
    LaneEntry entry = entry(frontierMicros, reachMicros, sections);
    byte[] body = end.writeTo(new WireWriter()).varint(term).bytes(entry.bytes()).toBytes();
    byte[] checked = Checksums.prefixed(body).toBytes();
    byte[] frame = new WireWriter().int32(checked.length).raw(checked).toBytes();
    try (Disk.File file = disk.open(path)) {
      file.write(sizeBytes, frame, 0, frame.length);
    }
    sizeBytes += frame.length;
    end = after(entry);
  }

  /** Makes the entries durable, and returns the last. There must be one. */
  public SkipPoint sync() throws IOException {
    try (Disk.File file = disk.open(path)) {
      file.sync();
    }
    List<TermEnd> terms = new ArrayList<>(kept.terms());
    terms.add(new TermEnd(end.position(), term));
    return new SkipPoint(end, terms);
  }

  private LaneEntry entry(long frontierMicros, long reachMicros, byte[] sections) {
    long frontier = Math.max(end.frontierMicros(), frontierMicros);
    long reach = Math.max(end.reachMicros(), reachMicros);
    return new LaneEntry(
        LaneEntry.header(frontier, reach, sections.length).raw(sections).toBytes());
  }

  private Boundary after(LaneEntry entry) {
    return end.after(new StoredEntry(end.position() + 1, term, entry).toRecord());
  }

  /** Reads a file, if there is one, up to its end or its first damage. */
  static void forEach(Disk disk, String path, RunConsumer consumer) throws IOException {
    if (!disk.exists(path)) {
      return;
    }
    try (Disk.File file = disk.open(path)) {
      byte[] length = new byte[Integer.BYTES];
      for (long at = 0; at < file.sizeBytes(); ) {
        file.read(at, length, 0, length.length);
        int size = new WireReader(length).int32();
        if (size < 0 || size > Math.min(file.sizeBytes(), Network.MAX_MESSAGE_BYTES)) {
          throw new MalformedException("An entry's length is out of range.");
        }
        byte[] checked = new byte[size];
        file.read(at + length.length, checked, 0, size);
        at += length.length + size;
        WireReader in = Checksums.verified(checked);
        Boundary before = Boundary.read(in);
        var entry = new StoredEntry(before.position() + 1, in.varint(), new LaneEntry(in.bytes()));
        consumer.accept(new LaneState.Run(before, List.of(entry)));
      }
    } catch (MalformedException | EOFException e) {
      LoggerFactory.getLogger(StagedEntries.class)
          .error("{} is damaged, so the rest of its entries are a gap. {}", path, e.getMessage());
    }
  }
}
