package io.tidemark.history.cold;

import io.tidemark.history.Block;
import io.tidemark.history.BlockHeader;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.FileIndex;
import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.history.Hash;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.Span;
import io.tidemark.history.StoredBlock;
import io.tidemark.history.cold.ColdSeries.Head;
import io.tidemark.history.cold.ColdSeries.Source;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
 * lost or died, and nobody ever deletes an object that may still come to be used. An attempt whose
 * manifest has gone missing looks the same, so only a node that has all which the store lacks
 * deletes those of others.
 */
public final class ColdUpload {
  private static final Pattern ATTEMPT = Pattern.compile(".*/(\\d{1,18})-([0-9a-f]{16})\\.[^/]*");

  private final ColdSeries series;
  private final ColdStore store;
  private final ColdStore.Description cluster;
  private final ClusterNews news;
  private final Tuning tuning;
  private final Head base;
  private final long id;
  private final List<String> written = new ArrayList<>();
  private int deletedGarbage;
  private Optional<SpanRef> piece = Optional.empty();
  private long pieceBytes;

  public ColdUpload(
      ColdSeries series, ColdStore.Description cluster, Tuning tuning, Head base, long id) {
    this.series = series;
    this.cluster = cluster;
    this.tuning = tuning;
    this.base = base;
    this.id = id;
    store = series.store();
    news = store.news();
  }

  /** What {@link #copy} has stored. */
  Optional<Span> span() {
    return piece.map(SpanRef::span);
  }

  long pieceBytes() {
    return pieceBytes;
  }

  public boolean hasWritten(Manifest newest) {
    return newest.uploadOf(newest.sequence()).equals(OptionalLong.of(id));
  }

  /**
   * Returns why it has failed, if so. The upload can go on, and passes the garbage on.
   *
   * @param lacking all that the series has had, and that is not on this node's disk
   * @throws MalformedException if a manifest is damaged or may be missing, and may have led to some
   *     of that
   */
  public Optional<String> sweep(Ranges lacking) {
    Manifest usable = base.usable();
    boolean hasTheRest = lacking.without(usable.ranges()).end() <= usable.removed().position();
    if (base.source() == Source.REBUILT && !hasTheRest) {
      throw series.damaged(base);
    }
    if (usable.sequence() == 0
        && !hasTheRest
        && !store.list(usable.folder() + prefixOf(1), 1).isEmpty()) {
      throw new MalformedException(
          "The cold store has objects of %s, but no manifest. Only a node that has all of it begins anew."
              .formatted(usable.series()));
    }
    try {
      // Until a damaged manifest has a successor, it is open which objects that will lead to.
      if (base.source() == Source.READ) {
        deleteUnused(hasTheRest);
      }

      return Optional.empty();
    } catch (ColdStoreException | MalformedException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** As {@link SeriesAncestry#expire}. Returns why it has failed, if so. The upload can go on. */
  Optional<String> sweepAncestors(long keptFromMicros) {
    try {
      series.ancestry().expire(base.stored().removed(), keptFromMicros, id);
      return Optional.empty();
    } catch (ColdStoreException | MalformedException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void deleteUnused(boolean hasTheRest) {
    Manifest stored = base.stored();
    stored.checkGarbage();
    for (String prefix : stored.garbage()) {
      store.list(stored.folder() + prefix, Integer.MAX_VALUE).forEach(store::delete);
      deletedGarbage++;
    }
    if (hasTheRest && stored.sequence() > 0) {
      // The neighbours, since an earlier sweep may have failed or been left out.
      String neighbours = SpanRef.neighboursOf(prefixOf(stored.sequence()));
      store.list(stored.folder() + neighbours, Integer.MAX_VALUE).stream()
          .filter(this::isOfALoser)
          .forEach(store::delete);
    }
    series.deleteOldManifests(base);
  }

  private boolean isOfALoser(String name) {
    Matcher parts = ATTEMPT.matcher(name);
    return parts.matches()
        && base.stored().uploadOf(Long.parseLong(parts.group(1))).stream()
            .anyMatch(
                winner ->
                    winner != Manifest.UNKNOWN_UPLOAD
                        && winner != HexFormat.fromHexDigitsToLong(parts.group(2)));
  }

  /**
   * Stores the start of a range, or all of it. A chained series is checked against its hashes.
   *
   * @param isAgreed must hold for each record
   */
  public void copy(Catalog catalog, Range range, Predicate<HistoryRecord> isAgreed)
      throws IOException {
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
    piece = span.map(whole -> needsObjects ? parts.finish(whole) : SpanRef.idle(whole));
    pieceBytes = parts.bytes();
  }

  public Head commit(Boundary removed) {
    return commit(removed, Micros.NEVER, List.of());
  }

  /**
   * Returns the newest manifest afterwards, whoever has written it.
   *
   * @param removed the cluster has removed all before this
   * @param keptFromMicros of that, only the pieces before this time are deleted
   * @param lostPages as {@link ManifestTree#without}. This disk must have all of their positions
   */
  Head commit(Boundary removed, long keptFromMicros, List<Range> lostPages) {
    Manifest begun = base.own().next(id, deletedGarbage);
    Manifest grown =
        piece
            .map(one -> new ManifestTree(store, begun).without(one.span(), lostPages).with(one))
            .orElse(begun);
    Manifest next =
        new ManifestTree(
                store, new ManifestTree(store, grown).removeBefore(removed, keptFromMicros))
            .packed(
                tuning.get(SizeLimit.COLD_PAGE_REFS), page -> put(SpanRef.PAGE, page, page.length));
    next.checkHasAllOf(begun, lostPages);
    if (next.equals(base.stored().next(id, 0)) && base.source() == Source.READ) {
      return base;
    }
    store.describe(cluster);
    news.storeKeys().run();
    byte[] bytes =
        ColdStore.sealed(
            next.format(), DescriptionCopy.after(next.with(news.times()).toBytes(), cluster));
    // From here on the objects may be in use, whatever the store answers.
    List<String> objects = List.copyOf(written);
    written.clear();
    store.create(series.manifestName(next.sequence()), bytes, bytes.length);
    // Only a listing shows who has won: the number may have been free because it is long past.
    Head newest = series.refresh();
    if (newest.source() == Source.READ
        && newest.stored().uploadOf(next.sequence()).orElse(id) != id) {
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
    private final List<PieceIndex.Part> stored = new ArrayList<>();
    private final List<Location> locations = new ArrayList<>();
    private final WireWriter open = new WireWriter();
    private long storedBytes;

    long bytes() {
      return storedBytes + open.size();
    }

    void add(StoredBlock block) {
      long needed = open.size() + BlockHeader.MAX_FRAME_BYTES + (long) block.header().storedBytes();
      if (open.size() > 0 && needed > tuning.get(SizeLimit.COLD_OBJECT_BYTES)) {
        stored.add(new PieceIndex.Part(put(SpanRef.PART, open.array(), open.size()), open.size()));
        storedBytes += open.size();
        open.clear();
      }
      open.raw(block.header().frame());
      locations.add(new Location(block.header(), bytes()));
      block.bytes().forEach(open::raw);
    }

    SpanRef finish(Span span) {
      FileIndex blocks = FileIndex.EMPTY.with(locations);
      if (!blocks.ranges().equals(Ranges.of(span.range()))) {
        throw new MalformedException("The blocks of a piece do not cover " + span.range() + ".");
      }
      byte[] index = new PieceIndex(stored, blocks).toBytes();
      int offset = open.size();
      open.raw(index);
      String name = put(SpanRef.PART, open.array(), open.size());
      return new SpanRef(0, span, name, offset, index.length, Hash.of(index, 0, index.length));
    }
  }
}
