package io.tidemark.history;

import io.tidemark.history.ColdSeries.Head;
import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * One attempt to write a series' next manifest. Its steps block, and run one after another:
 *
 * <ol>
 *   <li>{@link #sweep} deletes what the present manifest has no use for;
 *   <li>{@link #copy} stores a piece, and reads it back;
 *   <li>{@link #commit} writes the manifest, unless another node has been quicker.
 * </ol>
 *
 * The names of its objects have that manifest's number, and a random id that the manifest repeats.
 * So once a manifest with that number exists, anyone can tell the objects of attempts that have
 * lost or died, and nobody ever deletes an object that may still come to be used.
 */
final class ColdUpload {
  private final ColdSeries series;
  private final ColdStore store;
  private final ColdStore.Description cluster;
  private final ClusterTimes times;
  private final Tuning tuning;
  private final Head base;
  private final long id;
  private final List<String> written = new ArrayList<>();
  private int deletedGarbage;
  private Optional<ColdRef> piece = Optional.empty();
  private long pieceBytes;

  ColdUpload(ColdSeries series, ColdStore.Description cluster, Tuning tuning, Head base, long id) {
    this.series = series;
    this.cluster = cluster;
    this.tuning = tuning;
    this.base = base;
    this.id = id;
    store = series.store();
    times = store.clusterTimes();
  }

  /** What {@link #copy} has stored. */
  Optional<Span> span() {
    return piece.map(ColdRef::span);
  }

  long pieceBytes() {
    return pieceBytes;
  }

  boolean hasWritten(Manifest newest) {
    return newest.uploadOf(newest.sequence()).equals(OptionalLong.of(id));
  }

  /** Returns why it has failed, if so. The upload can go on, and passes the garbage on. */
  Optional<String> sweep() {
    try {
      deleteUnused();
      return Optional.empty();
    } catch (ColdStoreException e) {
      return Optional.of(e.getMessage());
    }
  }

  private void deleteUnused() {
    Manifest stored = base.stored();
    for (String prefix : stored.garbage()) {
      store.list(stored.folder() + prefix, Integer.MAX_VALUE).forEach(store::delete);
      deletedGarbage++;
    }
    if (stored.sequence() > 0) {
      String all = stored.folder() + prefixOf(stored.sequence());
      String used = all + HexFormat.of().toHexDigits(stored.uploads().get(0));
      store.list(all, Integer.MAX_VALUE).stream()
          .filter(name -> !name.startsWith(used))
          .forEach(store::delete);
    }
    base.sequences().stream()
        .skip(ColdSeries.KEPT_MANIFESTS - 1)
        .forEach(sequence -> store.delete(series.manifestName(sequence)));
  }

  /**
   * Stores the start of a range, or all of it. A chained series is checked against its hashes.
   *
   * @param isAgreed must hold for each record
   */
  void copy(Catalog catalog, Range range, Predicate<HistoryRecord> isAgreed) throws IOException {
    Parts parts = new Parts();
    Optional<Span> span = Optional.empty();
    boolean hasRecords = false;
    long maxBytes = tuning.get(SizeLimit.COLD_PIECE_BYTES);
    try (HistoryReader reader = catalog.reader()) {
      for (long next = range.from(); next < range.until() && parts.bytes() < maxBytes; ) {
        Entry entry = reader.entry(next);
        Range rest = new Range(next, range.until());
        StoredBlock last = reader.read(next, entry.block(), block -> block.within(rest));
        Block block = last.decode();
        if (!block.isConsistent()
            || !span.map(Span::end).orElse(block.span().start()).equals(block.span().start())
            || !block.records().stream().allMatch(isAgreed)) {
          throw new MalformedException(
              "%s has changed on this disk at position %d.".formatted(catalog.id(), next));
        }
        for (Location location :
            block.records().isEmpty() ? List.<Location>of() : entry.attachments()) {
          parts.add(reader.read(next, location, attachment -> attachment));
        }
        parts.add(last);
        hasRecords |= !block.records().isEmpty();
        span = Optional.of(new Span(span.orElse(block.span()).start(), block.span().end()));
        next = block.span().end().position();
      }
    }
    boolean needsObjects = hasRecords || !parts.stored.isEmpty();
    piece = span.map(whole -> needsObjects ? parts.finish(whole) : ColdRef.idle(whole));
    pieceBytes = parts.bytes();
  }

  /**
   * Returns the newest manifest afterwards, whoever has written it.
   *
   * @param removed {@code keep} has passed all before this on every node that should have it
   */
  Head commit(Boundary removed) {
    Manifest begun = base.usable().next(id, deletedGarbage);
    Manifest grown = piece.map(begun::with).orElse(begun);
    Manifest next =
        new ColdIndex(store, new ColdIndex(store, grown).removeBefore(removed))
            .packed(
                tuning.get(SizeLimit.COLD_PAGE_REFS), page -> put(ColdRef.PAGE, page, page.length));
    if (next.equals(base.stored().next(id, 0))) {
      return base;
    }
    store.describe(cluster);
    byte[] bytes = ColdStore.sealed(next.with(times).toBytes());
    // From here on the objects may be in use, whatever the store answers.
    List<String> objects = List.copyOf(written);
    written.clear();
    store.create(series.manifestName(next.sequence()), bytes, bytes.length);
    // Only a listing shows who has won: the number may have been free because it is long past.
    Head newest = series.refresh();
    if (newest.stored().uploadOf(next.sequence()).orElse(id) != id) {
      objects.forEach(store::delete);
    }
    return newest;
  }

  /**
   * After a step has failed: deletes what no manifest can lead to. If that fails too, it returns
   * false, and the sweep after the next manifest finds them.
   */
  boolean abandon() {
    try {
      written.forEach(store::delete);
      return true;
    } catch (ColdStoreException e) {
      return false;
    }
  }

  /** That of the objects of all attempts to write the manifest with that number. */
  static String prefixOf(long sequence) {
    return "data/" + sequence / 1000 + "/" + sequence + "-";
  }

  /** Returns the object's name within the series' folder. */
  private String put(String kind, byte[] content, int length) {
    String name =
        prefixOf(base.stored().sequence() + 1)
            + HexFormat.of().toHexDigits(id)
            + String.join(
                ".",
                kind + written.size(),
                ColdStore.hex(cluster.epochNumber()),
                Hash.of(content, 0, length).toString());
    written.add(base.stored().folder() + name);
    store.put(base.stored().folder() + name, content, length);
    return name;
  }

  /** Gathers blocks, and stores them an object at a time. */
  private final class Parts {
    private final List<ColdPiece.Part> stored = new ArrayList<>();
    private final List<Location> locations = new ArrayList<>();
    private final WireWriter open = new WireWriter();
    private long storedBytes;

    long bytes() {
      return storedBytes + open.size();
    }

    void add(StoredBlock block) {
      long needed = open.size() + BlockHeader.MAX_FRAME_BYTES + (long) block.header().storedBytes();
      if (open.size() > 0 && needed > tuning.get(SizeLimit.COLD_OBJECT_BYTES)) {
        stored.add(new ColdPiece.Part(put(ColdRef.PART, open.array(), open.size()), open.size()));
        storedBytes += open.size();
        open.clear();
      }
      open.raw(block.header().frame());
      locations.add(new Location(block.header(), bytes()));
      block.bytes().forEach(open::raw);
    }

    ColdRef finish(Span span) {
      FileIndex blocks = FileIndex.EMPTY.with(locations);
      if (!blocks.ranges().equals(Ranges.of(span.range()))) {
        throw new MalformedException("The blocks of a piece do not cover " + span.range() + ".");
      }
      byte[] index = new ColdPiece(stored, blocks).toBytes();
      int offset = open.size();
      open.raw(index);
      String name = put(ColdRef.PART, open.array(), open.size());
      return new ColdRef(0, span, name, offset, index.length, Hash.of(index, 0, index.length));
    }
  }
}
