package io.tidemark.history;

import static java.util.Objects.requireNonNull;

import io.tidemark.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * One series in the cold store: its chain of manifests, as one epoch sees it. Any thread may use
 * it. Its calls block, and throw as those of the {@link ColdStore} do.
 */
final class ColdSeries implements RemoteSeries {
  /** An older manifest serves readers if the newest is damaged. */
  static final int KEPT_MANIFESTS = 3;

  private static final int LISTED_MANIFESTS = 32;

  /**
   * The newest manifest at some moment.
   *
   * @param usable the same without what this epoch has cut off. The next manifest is made from it
   * @param sequences those of the manifests that were listed, newest first
   */
  record Head(Manifest stored, Manifest usable, List<Long> sequences) {}

  private final ColdStore store;
  private final SeriesId id;
  private final Epoch epoch;
  private final AtomicReference<Optional<Head>> known = new AtomicReference<>(Optional.empty());

  ColdSeries(ColdStore store, SeriesId id, Epoch epoch) {
    this.store = store;
    this.id = id;
    this.epoch = epoch;
  }

  ColdStore store() {
    return store;
  }

  Epoch epoch() {
    return epoch;
  }

  String manifestName(long sequence) {
    return id + "/manifests/" + ColdStore.countdown(sequence);
  }

  /** Reads the newest manifest. */
  Head refresh() {
    Optional<Head> before = requireNonNull(known.get());
    List<Long> sequences = sequences();
    long newest = sequences.isEmpty() ? 0 : sequences.get(0);
    long seen = before.map(head -> head.stored.sequence()).orElse(0L);
    if (newest < seen) {
      throw store.damage(manifestName(seen), "is missing");
    }
    Head head =
        head(newest == 0 ? Manifest.none(id, epoch) : manifestOr(newest, before), sequences);
    known.updateAndGet(
        other -> other.filter(one -> one.stored.sequence() > newest).or(() -> Optional.of(head)));
    return head;
  }

  @Override
  public StoredBlock block(long position) throws MissingHistoryException {
    return read(position, reader -> reader.block(position));
  }

  @Override
  public StoredBlock attachment(long position, int index) throws MissingHistoryException {
    return read(position, reader -> reader.attachment(position, index));
  }

  @Override
  public Boundary seek(long position, SeekLimit limit) throws MissingHistoryException {
    return read(position, reader -> reader.seek(limit));
  }

  /**
   * Reads what lies at a position, by the manifest that was read last, or else by the newest.
   *
   * @throws MissingHistoryException if the store does not have it, or gives it damaged twice
   */
  <T> T read(long position, Function<ColdReader, T> reading) throws MissingHistoryException {
    Optional<Manifest> last = requireNonNull(known.get()).map(Head::usable);
    try {
      return reading.apply(new ColdReader(store, last.orElseGet(this::newestReadable)));
    } catch (MalformedException stale) {
      try {
        return reading.apply(new ColdReader(store, newestReadable()));
      } catch (MalformedException e) {
        throw new MissingHistoryException(restOfPiece(position), String.valueOf(e.getMessage()));
      }
    }
  }

  /** What a reader should pass over after damage at a position. */
  private Range restOfPiece(long position) {
    Manifest manifest =
        requireNonNull(known.get()).map(Head::usable).orElse(Manifest.none(id, epoch));
    Optional<ColdRef> ref;
    try {
      ref = new ColdIndex(store, manifest).pieceAt(position);
    } catch (MalformedException pageIsDamaged) {
      ref = manifest.refs().stream().filter(one -> one.range().contains(position)).findFirst();
    }
    return new Range(position, ref.map(one -> one.range().until()).orElse(position + 1));
  }

  /** What the newest manifest has. Its holes are gaps. */
  Coverage coverage() throws MissingHistoryException {
    try {
      return newest().coverage();
    } catch (MalformedException e) {
      throw new MissingHistoryException(Range.ALL, String.valueOf(e.getMessage()));
    }
  }

  /** For a reader that remembers no manifest: it fails if the store shows that one is missing. */
  Manifest newest() {
    Manifest manifest = refresh().usable;
    // An upload may have come between the two listings.
    if (hasObjectsOfLaterManifests(manifest.sequence())
        && refresh().stored.sequence() == manifest.sequence()) {
      throw store.damage(manifestName(manifest.sequence() + 1), "is missing");
    }
    return manifest;
  }

  /** The next manifest's objects are written before it. Any later ones show that it was written. */
  private boolean hasObjectsOfLaterManifests(long newest) {
    String folder = id + "/";
    if (newest > 0) {
      return !store.list(folder + ColdUpload.prefixOf(newest + 2), 1).isEmpty();
    }
    String first = folder + ColdUpload.prefixOf(1);
    return store.list(folder + "data/", 2).stream()
        .flatMap(thousand -> store.list(thousand, Integer.MAX_VALUE).stream())
        .anyMatch(name -> !name.startsWith(first));
  }

  private Manifest newestReadable() {
    try {
      return refresh().usable;
    } catch (MalformedException damaged) {
      Optional<Head> last = requireNonNull(known.get());
      List<Long> sequences = last.isPresent() ? List.of() : sequences();
      return last.or(
              () -> sequences.stream().skip(1).findFirst().map(n -> head(manifest(n), sequences)))
          .orElseThrow(() -> damaged)
          .usable;
    }
  }

  private List<Long> sequences() {
    String folder = id + "/manifests/";
    return store.list(folder, LISTED_MANIFESTS).stream()
        .map(name -> name.substring(folder.length()))
        .filter(name -> name.matches("[0-7][0-9a-f]{15}"))
        .map(name -> Long.MAX_VALUE - Long.parseLong(name, 16))
        .toList();
  }

  /** A node that has read a manifest before it was damaged writes the next, and so mends it. */
  private Manifest manifestOr(long sequence, Optional<Head> remembered) {
    try {
      return manifest(sequence);
    } catch (MalformedException damaged) {
      return remembered
          .map(Head::stored)
          .filter(one -> one.sequence() == sequence)
          .orElseThrow(() -> damaged);
    }
  }

  private Manifest manifest(long sequence) {
    return store.document(
        manifestName(sequence),
        in -> {
          Manifest found = Manifest.read(in);
          if (!found.series().equals(id) || found.sequence() != sequence) {
            throw new MalformedException("A manifest lies under the name of another.");
          }
          return found;
        });
  }

  private Head head(Manifest stored, List<Long> sequences) {
    return new Head(
        stored,
        stored.epoch().equals(epoch)
            ? stored
            : new ColdIndex(store, stored).cutAt(epoch.partsFrom(stored.epoch()), epoch),
        sequences);
  }
}
