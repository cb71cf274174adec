package io.tidemark.history.cold;

import io.tidemark.history.FileIndex;
import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds out what the cold store really has of one {@link Manifest}. A manifest is only a claim: its
 * objects were read back when they were new, perhaps months ago. So nothing is deleted, or counted
 * as stored in place of a copy, on any word but this.
 *
 * <p>It serves one job, and uses nothing that was listed or read before. Its calls block, and throw
 * {@link io.tidemark.host.ColdStoreException} if the store fails, since that proves nothing.
 */
final class ReadBackCheck {
  /**
   * What has been examined. The rest of what was asked about is unknown.
   *
   * @param lost whole blocks, even beyond what was asked about: no boundary within one can be read
   */
  record Finding(Ranges sound, Ranges lost) {
    Ranges examined() {
      return sound.with(lost);
    }
  }

  private final ColdStore store;
  private final Manifest manifest;
  private final ManifestTree index;
  private final ManifestReader reader;
  private String listedPrefix = "";
  private List<String> listed = List.of();
  private long bytesRead;

  ReadBackCheck(ColdStore store, Manifest manifest) {
    this.store = store.afresh();
    this.manifest = manifest;
    index = new ManifestTree(this.store, manifest);
    reader = new ManifestReader(this.store, manifest);
  }

  long bytesRead() {
    return bytesRead;
  }

  /** Looks for the objects of the newest so many pieces. That does not show damage within one. */
  Finding list(Ranges wanted, int maxPieces) {
    return examine(wanted, false, maxPieces, Long.MAX_VALUE);
  }

  /** Reads and checks every block, newest piece first, until about so many bytes have been read. */
  Finding read(Ranges wanted, int maxPieces, long maxBytes) {
    return examine(wanted, true, maxPieces, maxBytes);
  }

  /** The same without a limit. Returns what is lost. */
  Ranges lostOf(Ranges wanted) {
    return read(wanted, Integer.MAX_VALUE, Long.MAX_VALUE).lost();
  }

  /** The pieces that have or touch some positions. */
  Ranges piecesAround(Ranges positions) {
    return new Ranges(
        positions.list().stream()
            .flatMap(range -> Stream.of(range.from() - 1, range.until()))
            .filter(manifest.ranges()::contains)
            .map(position -> index.lowestAt(position).range())
            .toList());
  }

  /** The ranges of the pages that can't be read, of those above some positions. */
  List<Range> lostPagesAbove(Ranges positions) {
    List<Range> pages = new ArrayList<>();
    for (Ranges left = positions.within(manifest.ranges()); !left.isEmpty(); ) {
      SpanRef ref = index.lowestAt(left.end() - 1);
      if (ref.level() > 0) {
        pages.add(ref.range());
      }
      left = left.without(ref.range());
    }
    return pages;
  }

  private Finding examine(Ranges wanted, boolean reads, int maxPieces, long maxBytes) {
    Ranges all = wanted.within(manifest.ranges());
    Ranges left = all;
    List<Range> lost = new ArrayList<>();
    long before = bytesRead;
    for (int n = 0; !left.isEmpty() && n < maxPieces && bytesRead - before < maxBytes; n++) {
      SpanRef ref = index.lowestAt(left.end() - 1);
      if (ref.level() > 0) {
        lost.add(ref.range());
      } else if (!ref.isIdle()) {
        List<String> objects = listObjects(ref);
        if (reads || objects.size() < ref.parts()) {
          lost.addAll(lostBlocks(ref, objects, left.within(ref.range()), reads));
        }
      }
      left = left.without(ref.range());
    }
    Ranges examined = all.without(left);
    return new Finding(
        examined.without(new Ranges(lost)), manifest.ranges().within(new Ranges(lost)));
  }

  /** The other blocks of a piece may be the only copy of theirs, so they still count. */
  private List<Range> lostBlocks(SpanRef ref, List<String> objects, Ranges wanted, boolean reads) {
    Optional<List<Entry>> entries =
        objects.contains(ref.name())
            ? ColdStore.unlessDamaged(() -> reader.entriesOf(ref))
            : Optional.empty();
    if (entries.isEmpty()) {
      return List.of(ref.range());
    }
    List<Range> lost = new ArrayList<>();
    for (Entry entry : entries.get()) {
      Range range = entry.span().range().within(ref.range());
      if (!wanted.within(range).isEmpty() && !isSound(ref, entry, objects, reads)) {
        lost.add(range);
      }
    }
    return lost;
  }

  private boolean isSound(SpanRef ref, Entry entry, List<String> objects, boolean reads) {
    bytesRead += reads ? entry.bytes() : 0;
    return entry.locations(Range.ALL).stream()
        .allMatch(
            block ->
                ColdStore.unlessDamaged(
                        () ->
                            objects.contains(reader.objectOf(ref, block))
                                && (!reads || isReadable(ref, block)))
                    .orElse(false));
  }

  /** It throws {@link MalformedException} in place of false, so that it is tried again. */
  private boolean isReadable(SpanRef ref, FileIndex.Location block) {
    return reader.read(ref, block, true).header().equals(block.header());
  }

  /** By their names within the series' folder. One listing serves a piece's neighbours too. */
  private List<String> listObjects(SpanRef piece) {
    if (!piece.neighbours().equals(listedPrefix)) {
      listed =
          store.list(manifest.folder() + piece.neighbours(), Integer.MAX_VALUE).stream()
              .map(name -> name.substring(manifest.folder().length()))
              .toList();
      listedPrefix = piece.neighbours();
    }
    String prefix = piece.objects().orElseThrow();
    return listed.stream().filter(name -> name.startsWith(prefix)).toList();
  }
}
