package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.HistoryWriter;
import io.tidemark.history.Range;
import io.tidemark.history.Span;
import io.tidemark.host.Counter;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.StateFile;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that a skip has taken out of one lane's log, since no term's end showed them to be
 * committed. As a rule they were replaced. But the leader may have lost that end, and they may be
 * the last copy. So they are kept as {@code lanes/LANE_AFTER_LAST_TERM.unconfirmed} until the
 * committed entries with their numbers are at hand. If they lead to the hash at which some holder's
 * gap ends, they are those entries, and join the chunks.
 */
final class UnconfirmedEntries {
  private static final Logger LOG = LoggerFactory.getLogger(UnconfirmedEntries.class);

  /** A crash may leave a file under its temporary name. */
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,9})_(\\d{1,18})_(\\d{1,18})_\\d+\\.unconfirmed(\\.new)?");

  /** One file. */
  record Piece(int lane, Range range, String path) {}

  /** What a file holds: consecutive entries, and the boundary before the first. */
  private record Content(Boundary start, List<HistoryRecord> records) {
    static Content read(WireReader in) {
      Boundary start = Boundary.read(in);
      List<HistoryRecord> records = new ArrayList<>();
      while (in.remaining() > 0) {
        long position = start.position() + records.size();
        records.add(new HistoryRecord(position, in.int64(), in.int64(), in.bytes()));
      }
      return new Content(start, records);
    }

    void writeTo(WireWriter out) {
      start.writeTo(out);
      records.forEach(
          one -> out.int64(one.frontierMicros()).int64(one.reachMicros()).bytes(one.body()));
    }

    List<HistoryRecord> between(long from, long until) {
      return records.stream()
          .filter(one -> from <= one.position() && one.position() < until)
          .toList();
    }

    Boundary boundaryAt(long position) {
      Boundary boundary = start;
      for (HistoryRecord record : between(start.position(), position)) {
        boundary = boundary.after(record);
      }
      return boundary;
    }
  }

  private record Trial(Piece piece, Boundary end) {}

  private final int lane;
  private final Catalog catalog;
  private final LaneLog.Shared shared;
  private final Disk disk;
  private final List<Piece> pieces = new ArrayList<>();

  /** Those that are under way or have failed, so that no file is read again and again. */
  private final Set<Trial> trials = new HashSet<>();

  UnconfirmedEntries(int lane, Catalog catalog, LaneLog.Shared shared) {
    this.lane = lane;
    this.catalog = catalog;
    this.shared = shared;
    disk = shared.host().disk();
  }

  /** The files of all lanes. It blocks. */
  static List<Piece> list(Disk disk) throws IOException {
    List<Piece> found = new ArrayList<>();
    for (String name : disk.list(JournalSegment.FOLDER)) {
      Matcher match = NAME.matcher(name);
      if (match.matches()) {
        Range range = new Range(Long.parseLong(match.group(2)), Long.parseLong(match.group(3)));
        String path = JournalSegment.FOLDER + "/" + name;
        found.add(new Piece(Integer.parseInt(match.group(1)), range, path));
      }
    }
    return found;
  }

  /** As {@link SetAsideEntries#read}. A term and a number name only one entry. It blocks. */
  static List<byte[]> read(Disk disk, int lane, long after, TermEnd end, int maxBytes)
      throws IOException {
    List<byte[]> entries = new ArrayList<>();
    for (Piece piece : list(disk)) {
      if (entries.isEmpty() && piece.lane() == lane && piece.range().contains(after)) {
        long bytes = 0;
        for (HistoryRecord record :
            file(piece).read(disk).map(one -> one.between(after, end.number())).orElse(List.of())) {
          StoredEntry stored = StoredEntry.of(record);
          if (stored.term() != end.term() || bytes > maxBytes) {
            break;
          }
          entries.add(stored.entry().bytes());
          bytes += stored.sizeBytes();
        }
      }
    }
    return entries;
  }

  /** The term of each of a file's entries; none if it is damaged. It blocks. */
  static List<Long> terms(Disk disk, Piece piece) throws IOException {
    return entries(disk, piece).stream().map(StoredEntry::term).toList();
  }

  void add(Piece piece) {
    if (!pieces.contains(piece)) {
      pieces.add(piece);
    }
  }

  boolean isEmpty() {
    return pieces.isEmpty();
  }

  /** They are durable before any record that the journal is given after this call. */
  void keep(LaneState.Run run) {
    shared
        .appender()
        .beforeNextWrite(
            () -> write(disk, JournalSegment.FOLDER, lane, run, shared.chunkBytes()),
            written -> written.forEach(this::add));
  }

  /** A file's entries; none if it is damaged. It blocks. */
  static List<StoredEntry> entries(Disk disk, Piece piece) throws IOException {
    return file(piece).read(disk).stream()
        .flatMap(content -> content.records().stream())
        .map(StoredEntry::of)
        .toList();
  }

  /** Writes files of about that size. It blocks. */
  static List<Piece> write(Disk disk, String folder, int lane, LaneState.Run run, long fileBytes)
      throws IOException {
    List<Piece> written = new ArrayList<>();
    Content content = new Content(run.start(), new ArrayList<>());
    long last = run.start().position() + run.entries().size();
    long bytes = 0;
    for (StoredEntry entry : run.entries()) {
      content.records().add(entry.toRecord());
      bytes += entry.sizeBytes();
      if (bytes >= fileBytes || entry.number() == last) {
        long after = content.start().position();
        String name =
            String.format(
                Locale.ROOT, "%d_%d_%d_%d.unconfirmed", lane, after, entry.number(), entry.term());
        var range = new Range(after, entry.number());
        var piece = new Piece(lane, range, folder + "/" + name);
        file(piece).write(disk, content);
        written.add(piece);
        content = new Content(content.boundaryAt(entry.number()), new ArrayList<>());
        bytes = 0;
      }
    }
    return written;
  }

  /**
   * Puts into the chunks what leads to that committed boundary, as far as they have a gap there.
   */
  void confirmBy(Boundary end) {
    long position = end.position() - 1;
    for (Piece piece : pieces) {
      var trial = new Trial(piece, end);
      if (piece.range().contains(position)
          && catalog.coverage().gaps().contains(position)
          && trials.add(trial)) {
        shared
            .chunkWriting()
            .attempt(
                () -> restore(piece, end),
                restored -> restored.ifPresent(range -> noteRestored(trial, range)),
                error -> trials.remove(trial));
      }
    }
  }

  private Optional<Range> restore(Piece piece, Boundary end) throws IOException {
    Optional<Span> gap = catalog.coverage().gapAt(end.position() - 1);
    Optional<Content> content = file(piece).read(disk);
    if (gap.isEmpty()
        || content.filter(one -> one.boundaryAt(end.position()).equals(end)).isEmpty()) {
      return Optional.empty();
    }
    Boundary start = content.get().boundaryAt(gap.get().start().position());
    HistoryWriter draft = catalog.draft(start);
    try {
      draft.append(content.get().between(start.position(), end.position()), end.position());
      return catalog.adopt(draft) ? Optional.of(draft.span().range()) : Optional.empty();
    } catch (DiskUnavailableException e) {
      catalog.discard(draft);
      throw e;
    }
  }

  private void noteRestored(Trial trial, Range range) {
    trials.remove(trial);
    shared.host().counters().add(Counter.ENTRIES_REPAIRED, range.size());
    LOG.info(
        "Entries {} to {} of lane {} are back from {}.",
        range.from() + 1,
        range.until(),
        lane,
        trial.piece().path());
  }

  /** A file that can't be deleted is found again by the next start. */
  void deleteIf(Predicate<Range> isAtHand) {
    for (Piece piece : List.copyOf(pieces)) {
      if (isAtHand.test(piece.range())) {
        pieces.remove(piece);
        trials.removeIf(trial -> trial.piece().equals(piece));
        shared
            .chunkWriting()
            .attempt(
                () -> {
                  disk.delete(piece.path());
                  return piece;
                },
                deleted -> {},
                error -> {});
      }
    }
  }

  private static StateFile<Content> file(Piece piece) {
    return new StateFile<>(piece.path(), Format.UNCONFIRMED_FILE, Content::read, Content::writeTo);
  }
}
