package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.history.Message.Excerpt;
import io.tidemark.history.Message.Fetch;
import io.tidemark.history.Message.Part;
import io.tidemark.history.Message.Piece;
import io.tidemark.host.DiskUnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the answer to one {@link Fetch}, in one blocking job. */
final class ExcerptReader {
  private final HistoryReader reader;
  private final List<Piece> pieces = new ArrayList<>();
  private final int partBytes;
  private Optional<Part> part = Optional.empty();
  private long bytesLeft;

  private ExcerptReader(HistoryReader reader, int maxBytes, int partBytes) {
    this.partBytes = partBytes;
    this.reader = reader;
    bytesLeft = maxBytes;
  }

  /**
   * Stops once it has {@code maxBytes}, and at the first position that can't be read.
   *
   * @param revision the one that the excerpt will state
   * @param partBytes of a block that is larger, only so much is read, and that ends the excerpt
   */
  static Excerpt read(Catalog catalog, Fetch fetch, long revision, int maxBytes, int partBytes)
      throws IOException {
    try (HistoryReader reader = catalog.reader()) {
      ExcerptReader excerpt = new ExcerptReader(reader, maxBytes, partBytes);
      try {
        excerpt.readPieces(fetch, revision);
      } catch (MissingHistoryException | DiskUnavailableException e) {
        // What was read so far is sound, and the asker looks elsewhere for the rest.
      }
      if (excerpt.part.isEmpty()) {
        excerpt.pieces.removeIf(piece -> piece.blocks().isEmpty());
      }
      return new Excerpt(fetch.id(), revision, excerpt.pieces, excerpt.part);
    }
  }

  private void readPieces(Fetch fetch, long revision) throws IOException {
    Range wanted = fetch.range();
    if (fetch.resume().isPresent()) {
      Message.Resume resume = fetch.resume().get();
      Range range = reader.fileRange(wanted.from()).within(wanted);
      boolean isSameCopy = resume.revision() == revision;
      readPiece(range, isSameCopy ? resume.attachments() : 0, isSameCopy ? resume.partBytes() : 0);
      return;
    }
    while (!wanted.isEmpty() && bytesLeft > 0) {
      Range range = reader.fileRange(wanted.until() - 1).within(wanted);
      Optional<Boundary> cut = reader.lastBlockStartBefore(fetch.fromMicros(), range);
      readPiece(new Range(cut.map(Boundary::position).orElse(range.from()), range.until()), 0, 0);
      wanted = new Range(wanted.from(), cut.isPresent() ? wanted.from() : range.from());
    }
  }

  private void readPiece(Range range, int skippedAttachments, int skippedBytes) throws IOException {
    Span span =
        new Span(
            reader.boundaryAt(range.from(), range.from()),
            reader.boundaryAt(range.until(), range.until() - 1));
    List<StoredBlock> blocks = new ArrayList<>();
    pieces.add(new Piece(span, blocks));
    int skipped = skippedAttachments;
    for (long position = range.from(); position < range.until(); skipped = 0) {
      Entry entry = reader.entry(position);
      List<Location> locations = entry.locations(range);
      for (int i = Math.min(skipped, locations.size() - 1); i < locations.size(); i++) {
        if (bytesLeft <= 0) {
          return;
        }
        BlockHeader header = locations.get(i).header();
        if (header.storedBytes() > partBytes) {
          int offset = blocks.isEmpty() && skippedBytes < header.storedBytes() ? skippedBytes : 0;
          byte[] bytes = reader.readPart(position, locations.get(i), offset, partBytes);
          part = Optional.of(new Part(header, offset, bytes));
          bytesLeft = 0;
          return;
        }
        blocks.add(reader.read(position, locations.get(i), block -> block.within(range)));
        bytesLeft -=
            blocks.get(blocks.size() - 1).header().storedBytes() + BlockHeader.MAX_FRAME_BYTES;
      }
      position = entry.span().end().position();
    }
  }
}
