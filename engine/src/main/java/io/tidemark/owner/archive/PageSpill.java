package io.tidemark.owner.archive;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Pages that have gone to a {@link ScratchFile} together. Their bytes lie in pieces of their own,
 * and a {@link Run} lists them by window. It also lists the <em>drops</em>: copies in earlier
 * spills that have since turned out to be repeats.
 *
 * @param pieces the pages' bytes
 */
public record PageSpill(Run listing, List<Held> pieces) {
  private static final int PIECE_BYTES = 1 << 20;

  /** A piece that is needed for as long as that window is. */
  public record Held(long lastWindow, ScratchFile.Piece piece) {}

  /** {@code windows} must be in order. */
  public static PageSpill write(List<KeptPages.InMemory> windows, ScratchFile.Writing file)
      throws IOException {
    List<Held> pieces = new ArrayList<>();
    List<PageView> pages = windows.stream().flatMap(window -> window.pages().stream()).toList();
    Iterator<PageLocation.Spilled> places = writePages(pages, file, pieces).iterator();
    Run.Writer listing = new Run.Writer(file);
    WireWriter entry = new WireWriter();
    for (KeptPages.InMemory window : windows) {
      for (PageView view : window.pages()) {
        PageLocation.Spilled place = places.next();
        entry.clear();
        view.at(place)
            .write(
                entry
                    .bool(true)
                    .varint(place.piece().segment())
                    .varint(place.piece().offset())
                    .varint(place.piece().lengthBytes()));
        listing.add(window.window(), window.window(), entry.array(), 0, entry.size());
      }
      for (long drop : window.drops()) {
        entry.clear();
        entry.bool(false).varint(drop);
        listing.add(window.window(), window.window(), entry.array(), 0, entry.size());
      }
    }
    return new PageSpill(listing.finish(), pieces);
  }

  private static List<PageLocation.Spilled> writePages(
      List<PageView> pages, ScratchFile.Writing file, List<Held> pieces) throws IOException {
    List<PageLocation.Spilled> places = new ArrayList<>();
    PageCodec codec = new PageCodec(pages);
    WireWriter bytes = new WireWriter();
    IntArrayList ends = new IntArrayList();
    for (PageView view : pages) {
      codec.write(requireNonNull(view.page()), new int[0], bytes);
      ends.add(bytes.size());
      if (bytes.size() >= PIECE_BYTES || places.size() + ends.size() == pages.size()) {
        ScratchFile.Piece piece = file.append(bytes.array(), bytes.size());
        pieces.add(new Held(view.window(), piece));
        for (int i = 0, start = 0; i < ends.size(); start = ends.getInt(i++)) {
          int length = ends.getInt(i) - start;
          places.add(
              new PageLocation.Spilled(
                  piece.part(start, length), Checksums.of(bytes.array(), start, length)));
        }
        bytes.clear();
        ends.clear();
      }
    }
    return places;
  }

  /** Writes events that all count, of any windows, for a job that will soon read them back. */
  public static PageView writeAndClear(
      EventPage page, ScratchFile.Writing file, List<ScratchFile.Piece> pieces) throws IOException {
    PageView view = PageView.of(Micros.NEVER, 0, page);
    List<Held> held = new ArrayList<>();
    PageView written = view.at(writePages(List.of(view), file, held).get(0));
    pieces.add(held.get(0).piece());
    page.clear();
    return written;
  }

  /** Adds the entry of a listing at which the cursor stands to its window's pages or drops. */
  static void read(Run.Cursor listing, List<PageView> pages, LongArrayList drops) {
    WireReader in = listing.value();
    if (in.bool()) {
      var piece =
          new ScratchFile.Piece(listing.piece().scratch(), in.varint(), in.varint(), in.natural());
      pages.add(
          PageView.read(listing.key(), in, checksum -> new PageLocation.Spilled(piece, checksum)));
    } else {
      drops.add(in.varint());
    }
  }

  /** Moves the parts of large finals that are in memory to the file, and adds their pieces. */
  public static WindowFinals write(WindowFinals finals, ScratchFile.Writing file, List<Held> pieces)
      throws IOException {
    List<WindowFinals.Part> parts = new ArrayList<>();
    for (WindowFinals.Part part : finals.parts()) {
      byte[] bytes = part.bytes();
      if (bytes == null) {
        parts.add(part);
      } else {
        ScratchFile.Piece piece = file.append(bytes, bytes.length);
        pieces.add(new Held(finals.window(), piece));
        parts.add(part.at(new PageLocation.Spilled(piece, Checksums.of(bytes, 0, bytes.length))));
      }
    }
    return finals.withParts(parts);
  }
}
