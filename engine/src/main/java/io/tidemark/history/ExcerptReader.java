package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.history.Message.Fetch;
import io.tidemark.history.Message.Piece;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the answer to one {@link Fetch}, in one blocking job. */
final class ExcerptReader {
  private final HistoryReader reader;
  private final List<Piece> pieces = new ArrayList<>();
  private long bytesLeft;

  private ExcerptReader(HistoryReader reader, int maxBytes) {
    this.reader = reader;
    bytesLeft = maxBytes;
  }

  /**
   * Stops once it has {@code maxBytes}, and at the first position that can't be read.
   *
   * @param revision the one that the excerpt will state
   */
  static List<Piece> read(Catalog catalog, Fetch fetch, long revision, int maxBytes)
      throws IOException {
    try (HistoryReader reader = catalog.reader()) {
      ExcerptReader excerpt = new ExcerptReader(reader, maxBytes);
      try {
        excerpt.readPieces(fetch, revision);
      } catch (MissingHistoryException | MalformedException missing) {
        // What was read so far is sound, and the asker looks elsewhere for the rest.
      }
      excerpt.pieces.removeIf(piece -> piece.blocks().isEmpty());
      return excerpt.pieces;
    }
  }

  private void readPieces(Fetch fetch, long revision) throws IOException {
    Range wanted = fetch.range();
    if (fetch.resume().isPresent()) {
      Message.Resume resume = fetch.resume().get();
      Range range = reader.file(wanted.from()).range().within(wanted);
      readPiece(range, resume.revision() == revision ? resume.attachments() : 0);
      return;
    }
    while (!wanted.isEmpty() && bytesLeft > 0) {
      Range range = reader.file(wanted.until() - 1).range().within(wanted);
      readPiece(range, 0);
      wanted = new Range(wanted.from(), range.from());
    }
  }

  private void readPiece(Range range, int skippedAttachments) throws IOException {
    Span span =
        new Span(
            boundaryAt(range.from(), range.from()), boundaryAt(range.until(), range.until() - 1));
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
        blocks.add(reader.stored(position, locations.get(i)).within(range));
        bytesLeft -= blocks.get(blocks.size() - 1).maxBytesInFile();
      }
      position = entry.span().end().position();
    }
  }

  /** The boundary at a position, from the block that covers it or the position just before it. */
  private Boundary boundaryAt(long position, long covered) throws IOException {
    Span span = reader.entry(covered).span();
    if (position == span.start().position()) {
      return span.start();
    }
    return position == span.end().position()
        ? span.end()
        : reader.block(covered).boundaryAt(position);
  }
}
