package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Some windows of one archive, on their way to fill gaps in another. The source checks every
 * checksum as it reads, and the receiver checks them again.
 *
 * <p>It does not say which windows the source has removed. That is the source's own business, and
 * another archive or the lanes may still have them.
 */
public record ArchiveChunk(List<Part> parts) {
  public static final ArchiveChunk EMPTY = new ArchiveChunk(List.of());

  private static final int MAX_PARTS = 256;

  /**
   * How much of a window that is too large for one chunk has been copied. Owners cut a window into
   * different pages, so a copy can go on only from a source with the same list of pages.
   */
  public record Resume(long window, int listChecksum, int pages) {
    public static final Resume NONE = new Resume(Micros.NEVER, 0, 0);

    public WireWriter writeTo(WireWriter out) {
      return out.int64(window).int32(listChecksum).varint(pages);
    }

    public static Resume read(WireReader in) {
      return new Resume(in.int64(), in.int32(), in.natural());
    }
  }

  /** A page of events, as it is stored. */
  record StoredPage(PageView view, byte[] bytes) {}

  /**
   * The windows from {@code fromMicros} up to and including that of {@code start}. As in a {@link
   * Seal}, all but the last are empty.
   *
   * @param start how many of the last window's pages come before these
   * @param finals null if more pages follow in a later chunk
   */
  public record Part(long fromMicros, Resume start, List<StoredPage> pages, byte[] finals) {}

  /** Takes about {@code maxBytes} of what an archive has of the wanted windows, oldest first. */
  public static ArchiveChunk of(Archive archive, ArchiveGaps wanted, Resume resume, int maxBytes)
      throws IOException {
    Seal last = archive.last();
    if (last == null) {
      return EMPTY;
    }
    List<Part> parts = new ArrayList<>();
    long room = maxBytes;
    long next = wanted.firstFrom(Micros.BEGINNING);
    for (int steps = 0; next < last.untilMicros() && room > 0 && steps < MAX_PARTS; steps++) {
      Seal seal = archive.nextExact(next);
      if (seal == null) {
        break;
      } else if (seal.exactStartMicros() > next) {
        next = wanted.firstFrom(seal.exactStartMicros());
        continue;
      }
      long until = Math.min(seal.untilMicros(), wanted.skip(next));
      try {
        Part part = part(archive, next, seal.before(until), resume, room);
        parts.add(part);
        room -= part.finals == null ? room : bytesOf(part);
      } catch (DamagedException damage) {
        // Another source may have this window. The owner's own scrubber finds the damage.
      }
      next = wanted.firstFrom(until);
    }
    return new ArchiveChunk(parts);
  }

  private static Part part(Archive archive, long fromMicros, Seal seal, Resume resume, long room)
      throws DamagedException {
    long window = archive.windowOf(seal);
    List<PageView> views = archive.pages(seal);
    boolean resumes =
        resume.window == window
            && resume.listChecksum == seal.pages().checksum()
            && resume.pages <= views.size();
    Resume start = new Resume(window, seal.pages().checksum(), resumes ? resume.pages : 0);
    List<StoredPage> pages = new ArrayList<>();
    long left = room;
    for (PageView view : views.subList(start.pages, views.size())) {
      if (left <= 0) {
        return new Part(fromMicros, start, pages, null);
      }
      pages.add(new StoredPage(view, archive.read(window, view.extent())));
      left -= view.extent().lengthBytes();
    }
    return new Part(fromMicros, start, pages, archive.finals(seal).bytes());
  }

  public long bytes() {
    return parts.stream().mapToLong(ArchiveChunk::bytesOf).sum();
  }

  private static long bytesOf(Part part) {
    return Seal.BYTES
        + (part.finals == null ? 0 : part.finals.length)
        + part.pages.stream().mapToLong(page -> page.bytes.length).sum();
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(parts, ArchiveChunk::writePart);
  }

  private static void writePart(WireWriter out, Part part) {
    part.start.writeTo(out.int64(part.fromMicros));
    out.list(
        part.pages,
        (to, page) -> {
          page.view.write(page.view.extent(), to);
          to.bytes(page.bytes);
        });
    out.bool(part.finals != null);
    if (part.finals != null) {
      out.int32(Checksums.of(part.finals, 0, part.finals.length)).bytes(part.finals);
    }
  }

  public static ArchiveChunk read(WireReader in, Settings settings) {
    return new ArchiveChunk(in.list(from -> readPart(from, settings)));
  }

  private static Part readPart(WireReader in, Settings settings) {
    long from = in.int64();
    Resume start = Resume.read(in);
    long window = start.window;
    if (!Micros.isTime(from)
        || from > window
        || window >= Micros.NEVER - settings.windowMicros()
        || settings.windowOf(window) != window) {
      throw new MalformedException("A chunk's windows are out of range.");
    }
    List<StoredPage> pages =
        in.list(
            page -> {
              PageView view = PageView.read(window, page);
              return new StoredPage(view, checked(view.extent().checksum(), page.bytes()));
            });
    return new Part(from, start, pages, in.bool() ? checked(in.int32(), in.bytes()) : null);
  }

  private static byte[] checked(int checksum, byte[] bytes) {
    if (Checksums.of(bytes, 0, bytes.length) != checksum) {
      throw new MalformedException("A chunk of an archive fails its checksum.");
    }
    return bytes;
  }
}
