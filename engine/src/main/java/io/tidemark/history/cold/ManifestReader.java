package io.tidemark.history.cold;

import io.tidemark.history.BlockHeader;
import io.tidemark.history.Boundary;
import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.history.SeekLimit;
import io.tidemark.history.Span;
import io.tidemark.history.StoredBlock;
import io.tidemark.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads what one {@link Manifest} leads to, and checks it. Its calls block, and throw as those of
 * the {@link ColdStore} do.
 */
final class ManifestReader {
  /**
   * A request takes about as long as this much takes to come, so neighbours are read along with a
   * block.
   */
  private static final int STRETCH_BYTES = 2 << 20;

  /** A parsed index takes so many times its stored size. */
  private static final int INDEX_GROWTH = 8;

  private static final int MOST_STRETCHES_AHEAD = 6;

  /** The bytes of one request. */
  private record Stretch(String name, int from, int length) {
    String key() {
      return name + " " + from + " " + length;
    }
  }

  private record Place(PieceIndex.Part part, int offset) {}

  private final ColdStore store;
  private final Manifest manifest;
  private final ManifestTree index;

  ManifestReader(ColdStore store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
    index = new ManifestTree(store, manifest);
  }

  /** As {@link HistoryReader#block}. */
  StoredBlock block(long position) {
    SpanRef ref = pieceAt(position);
    if (ref.isIdle()) {
      return StoredBlock.empty(manifest.series(), ref.range());
    }
    Entry entry = entryAt(ref, position);
    // Who reads one record after another has no use for large attachments between them.
    boolean readsAlong = entry.attachments().isEmpty() || entry.bytes() < STRETCH_BYTES / 2;
    return read(ref, entry.block(), readsAlong).within(ref.range());
  }

  /** As {@link HistoryReader#blockBytes}. */
  int blockBytes(long position) {
    SpanRef ref = pieceAt(position);
    return ref.isIdle() ? 0 : entryAt(ref, position).block().header().contentBytes();
  }

  /** As {@link HistoryReader#attachment}. */
  StoredBlock attachment(long position, int number) {
    SpanRef ref = pieceAt(position);
    List<Location> attachments = ref.isIdle() ? List.of() : entryAt(ref, position).attachments();
    if (number >= attachments.size()) {
      throw new MalformedException("The cold store has another node's copy of that record.");
    }
    return read(ref, attachments.get(number), true);
  }

  /** For a position that the store has, or that follows one which it has. */
  Boundary boundaryAt(long position) {
    if (manifest.series().kind().positionsAreTimes()) {
      return Boundary.ofTime(position);
    }
    for (Span span : manifest.spans()) {
      if (span.end().position() == position) {
        return span.end();
      }
    }
    Optional<Boundary> edge = index.edgeAt(position);
    if (edge.isPresent()) {
      return edge.get();
    }
    return piece(index.pieceAt(position - 1).orElseGet(() -> pieceAt(position)))
        .blocks()
        .edgeAt(position)
        .orElseGet(() -> block(position).decode().boundaryAt(position));
  }

  /** The last edge of a block that the limit admits, or else where the series starts. */
  Boundary seek(SeekLimit limit) {
    Optional<SpanRef> first = index.firstPiece(ref -> !limit.admits(ref.span().end()));
    Stream<Span> spans =
        first.stream()
            .flatMap(
                ref ->
                    ref.isIdle()
                        ? Stream.of(ref.span())
                        : piece(ref).blocks().entries().stream()
                            .map(Entry::span)
                            .filter(span -> span.range().overlaps(ref.range())));
    return Stream.concat(manifest.spans().stream().map(Span::end), spans.map(Span::start))
        .filter(limit::admits)
        .reduce(manifest.removed(), Boundary::orLater);
  }

  private SpanRef pieceAt(long position) {
    return index
        .pieceAt(position)
        .orElseThrow(
            () ->
                new MalformedException(
                    "The cold store has no position %d of %s."
                        .formatted(position, manifest.series())));
  }

  private Entry entryAt(SpanRef ref, long position) {
    return piece(ref)
        .blocks()
        .entryAt(position)
        .orElseThrow(() -> store.damage(manifest.folder() + ref.name(), "lacks a block"));
  }

  private PieceIndex piece(SpanRef ref) {
    return store.cached(
        manifest.folder() + ref.name(),
        PieceIndex.class,
        (long) INDEX_GROWTH * ref.lengthBytes(),
        () -> PieceIndex.read(store.read(manifest.folder(), ref)).below(ref));
  }

  /** All of a piece's blocks, even those beyond the reference's range. */
  List<Entry> entriesOf(SpanRef ref) {
    return piece(ref).blocks().entries();
  }

  /** The name of the object that has a block, within the series' folder. */
  String objectOf(SpanRef ref, Location block) {
    return placeOf(ref, block).part().name();
  }

  StoredBlock read(SpanRef ref, Location block, boolean readsAlong) {
    if (readsAlong) {
      readAheadOf(ref, block.offset());
    }
    Place place = placeOf(ref, block);
    return read(place.part(), place.offset(), block.header(), readsAlong);
  }

  private Place placeOf(SpanRef ref, Location block) {
    long offset = block.offset();
    for (PieceIndex.Part part : piece(ref).earlier()) {
      if (offset + block.header().storedBytes() <= part.bytes()) {
        return new Place(part, (int) offset);
      }
      offset -= part.bytes();
    }
    return new Place(lastPart(ref), (int) offset);
  }

  /**
   * Begins to read the stretches of a piece that start after that offset, as far as there is room.
   */
  private void readAheadOf(SpanRef ref, long offset) {
    long left =
        Math.min(
            MOST_STRETCHES_AHEAD, store.aheadBytes(manifest.series().kind()) / STRETCH_BYTES - 1);
    List<PieceIndex.Part> earlier = piece(ref).earlier();
    long partStart = 0;
    for (int number = 0; number <= earlier.size() && left > 0; number++) {
      PieceIndex.Part part = number < earlier.size() ? earlier.get(number) : lastPart(ref);
      for (int from = 0; from < part.bytes() && left > 0; from += STRETCH_BYTES) {
        if (partStart + from > offset) {
          Stretch next = stretchAt(part, from);
          store.readAhead(next.key(), next.length(), () -> fetch(next));
          left--;
        }
      }
      partStart += part.bytes();
    }
  }

  private static PieceIndex.Part lastPart(SpanRef ref) {
    return new PieceIndex.Part(ref.name(), ref.offset());
  }

  /** It reaches a little into the next, so that most blocks lie within one. */
  private Stretch stretchAt(PieceIndex.Part part, int offset) {
    int from = offset - offset % STRETCH_BYTES;
    return new Stretch(
        manifest.folder() + part.name(),
        from,
        Math.min(part.bytes() - from, STRETCH_BYTES * 9 / 8));
  }

  private byte[] fetch(Stretch stretch) {
    return store.read(stretch.name(), stretch.from(), stretch.length());
  }

  private StoredBlock read(
      PieceIndex.Part part, int offset, BlockHeader header, boolean readsAlong) {
    int end = offset + header.storedBytes();
    if (end == offset) {
      return new StoredBlock(header, ByteBuffer.allocate(0));
    }
    Stretch around = stretchAt(part, offset);
    boolean isInStretch = readsAlong && end <= around.from() + around.length();
    Stretch wanted = isInStretch ? around : new Stretch(around.name(), offset, end - offset);
    int from = wanted.from();
    int length = wanted.length();
    byte[] bytes =
        isInStretch || length < STRETCH_BYTES
            ? store.cached(wanted.key(), byte[].class, length, () -> fetch(wanted))
            : fetch(wanted);
    try {
      if (bytes.length < length) {
        throw new MalformedException("It is cut short.");
      }
      byte[] stored = Arrays.copyOfRange(bytes, offset - from, end - from);
      return new StoredBlock(header, ByteBuffer.wrap(stored)).checked();
    } catch (MalformedException e) {
      store.forget(wanted.key());
      throw store.damage(wanted.name(), "is damaged", bytes);
    }
  }
}
