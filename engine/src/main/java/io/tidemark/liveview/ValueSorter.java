package io.tidemark.liveview;

import io.tidemark.owner.archive.Run;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Takes one key's partials apart, and sorts the pieces on the disk by a hash of their distinct
 * values, and then by step. For one job.
 */
final class ValueSorter implements AutoCloseable {
  /** Each run that is being read takes a buffer. */
  private static final int MOST_MERGED = 32;

  private static final int PIECE_BYTES = 48;

  private record Piece(long hash, long step, int offset, int length) {}

  /** Its entries have been through so many merges. */
  private record Sorted(Run run, int merges) {}

  private final ViewScratch.Share scratch;
  private final long mostBytes;
  private final List<Piece> unsorted = new ArrayList<>();
  private final WireWriter written = new WireWriter();
  private final Partial partial = new Partial();

  /** Oldest first, and so with ever fewer merges. */
  private final List<Sorted> sorted = new ArrayList<>();

  ValueSorter(ViewScratch.Share scratch, long mostBytes) {
    this.scratch = scratch;
    this.mostBytes = mostBytes;
  }

  /** The window's last step must come last. */
  void add(long step, WireReader ofStep) throws IOException {
    partial.clear();
    partial.merge(ofStep);
    for (int piece = 0; piece < partial.pieces(); piece++) {
      int offset = written.size();
      partial.writePiece(piece, written);
      unsorted.add(
          new Piece(partial.fixedPieceHash(piece) >>> 2, step, offset, written.size() - offset));
      if (written.size() + (long) PIECE_BYTES * unsorted.size() > mostBytes) {
        spill();
      }
    }
  }

  /** Gives each piece as a partial of its own, under its hash. */
  void drain(Run.Entries pieces) throws IOException {
    spill();
    Run.readMerged(runsOf(sorted), pieces);
  }

  @Override
  public void close() {
    runsOf(sorted).forEach(scratch::discard);
  }

  private void spill() throws IOException {
    if (unsorted.isEmpty()) {
      return;
    }
    unsorted.sort(Comparator.comparingLong(Piece::hash));
    Run run =
        scratch.write(
            writer -> {
              for (Piece piece : unsorted) {
                writer.add(
                    piece.hash(), piece.step(), written.array(), piece.offset(), piece.length());
              }
            });
    sorted.add(new Sorted(run, 0));
    unsorted.clear();
    written.clear();
    mergeWhatIsDue();
  }

  private void mergeWhatIsDue() throws IOException {
    for (int merges = 0;
        sorted.size() >= MOST_MERGED && sorted.get(sorted.size() - MOST_MERGED).merges() == merges;
        merges++) {
      List<Sorted> newest = sorted.subList(sorted.size() - MOST_MERGED, sorted.size());
      List<Run> runs = runsOf(newest);
      Run merged = scratch.write(writer -> Run.readMerged(runs, writer));
      runs.forEach(scratch::discard);
      newest.clear();
      sorted.add(new Sorted(merged, merges + 1));
    }
  }

  private static List<Run> runsOf(List<Sorted> all) {
    return all.stream().map(Sorted::run).toList();
  }
}
