package io.tidemark.history.cold;

import static java.util.Objects.requireNonNull;

import io.tidemark.history.Boundary;
import io.tidemark.history.Coverage;
import io.tidemark.history.Epoch;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.RemoteSeries;
import io.tidemark.history.SeekLimit;
import io.tidemark.history.SeriesId;
import io.tidemark.history.StoredBlock;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * One series in the cold store: its chain of manifests, as one epoch sees it. Any thread may use
 * it. Its calls block, and throw as those of the {@link ColdStore} do.
 */
public final class ColdSeries implements RemoteSeries {
  /** An older manifest serves readers if the newest is damaged. */
  static final int KEPT_MANIFESTS = 3;

  private static final int LISTED_MANIFESTS = 32;

  /** How a node has come by the newest manifest. */
  enum Source {
    READ,
    /** It is damaged, but was read before that. */
    REMEMBERED,
    /**
     * It is damaged for good. What stands for it is the last sound one under its number, so it
     * lacks what was added since.
     */
    REBUILT
  }

  /**
   * The newest manifest at some moment.
   *
   * @param own the same without what this epoch has cut off. The next manifest is made from it
   * @param usable that, with all that the {@link SeriesAncestry} adds. Readers go by it
   * @param sequences those of the manifests that were listed, newest first
   */
  public record Head(
      Manifest stored, Manifest own, Manifest usable, List<Long> sequences, Source source) {}

  private final ColdStore store;
  private final SeriesId id;
  private final Epoch epoch;
  private final boolean cuts;
  private final SeriesAncestry ancestry;
  private final AtomicReference<Optional<Head>> known = new AtomicReference<>(Optional.empty());

  private final KnownDamage damage = new KnownDamage();

  public ColdSeries(ColdStore store, SeriesId id, ColdStore.Description cluster) {
    this(store, id, cluster.epochOf(id), cluster.ancestorsOf(id), true);
  }

  private ColdSeries(
      ColdStore store, SeriesId id, Epoch epoch, List<Ancestor> ancestors, boolean cuts) {
    this.store = store;
    this.id = id;
    this.epoch = epoch;
    this.cuts = cuts;
    ancestry = new SeriesAncestry(store, id, ancestors);
  }

  /** Only what one identity has stored itself, as that epoch sees it. */
  public static ColdSeries withoutAncestors(ColdStore store, SeriesId id, Epoch epoch) {
    return new ColdSeries(store, id, epoch, List.of(), true);
  }

  /** The same, in whatever epoch it was written. */
  static ColdSeries asStored(ColdStore store, SeriesId id) {
    return new ColdSeries(store, id, Epoch.FIRST, List.of(), false);
  }

  SeriesAncestry ancestry() {
    return ancestry;
  }

  ColdStore store() {
    return store;
  }

  Epoch epoch() {
    return epoch;
  }

  KnownDamage damage() {
    return damage;
  }

  String manifestName(long sequence) {
    return id + "/manifests/" + ColdStore.countdown(sequence);
  }

  /** Reads the newest manifest. It fails if that is older than one which it has seen. */
  public Head refresh() {
    return refresh(ColdSeries::refresh);
  }

  private Head refresh(Function<ColdSeries, Head> ofAncestor) {
    Optional<Head> before = requireNonNull(known.get());
    List<Long> sequences = sequences();
    long newest = sequences.isEmpty() ? 0 : sequences.get(0);
    long seen = before.map(head -> head.stored.sequence()).orElse(0L);
    if (newest < seen) {
      throw missing(seen);
    }
    Head head =
        withAncestors(
            newest == 0
                ? head(Manifest.none(id, epoch), sequences, Source.READ)
                : headAt(sequences, before),
            ofAncestor);
    known.updateAndGet(
        other -> other.filter(one -> one.stored.sequence() > newest).or(() -> Optional.of(head)));
    return head;
  }

  /** The same, but it also fails if the store's objects show that a later one is missing. */
  Head newest() {
    Head head = refresh(ColdSeries::newest);
    long sequence = head.stored.sequence();
    // An upload may have come between the two listings.
    if (hasObjectsOfLaterManifests(sequence)) {
      head = refresh();
      if (head.stored.sequence() == sequence) {
        throw missing(sequence + 1);
      }
    }
    return head;
  }

  @Override
  public StoredBlock block(long position) throws MissingHistoryException {
    return read(position, reader -> reader.block(position));
  }

  @Override
  public int blockBytes(long position) throws MissingHistoryException {
    return read(position, reader -> reader.blockBytes(position));
  }

  @Override
  public StoredBlock attachment(long position, int index) throws MissingHistoryException {
    return read(position, reader -> reader.attachment(position, index));
  }

  @Override
  public Boundary seek(long position, SeekLimit limit) throws MissingHistoryException {
    try {
      return read(position, reader -> reader.seek(limit));
    } catch (MissingHistoryException e) {
      // It has failed at the piece that has the limit, which need not have that position.
      new ManifestTree(store, lastKnown())
          .lowest(ref -> !limit.admits(ref.span().end()))
          .ifPresent(ref -> damage.suspect(Ranges.of(ref.range()).without(damage.lost())));
      throw e;
    }
  }

  /**
   * Reads what lies at a position, by the manifest that was read last, or else by the newest.
   *
   * @throws MissingHistoryException if the store does not have it, or gives it damaged twice
   */
  <T> T read(long position, Function<ManifestReader, T> reading) throws MissingHistoryException {
    Optional<Manifest> last = requireNonNull(known.get()).map(Head::usable);
    try {
      return reading.apply(new ManifestReader(store, last.orElseGet(this::newestReadable)));
    } catch (MalformedException stale) {
      try {
        return reading.apply(new ManifestReader(store, newestReadable()));
      } catch (MalformedException e) {
        Range rest = restOfPiece(position);
        damage.suspect(Ranges.of(rest).without(damage.lost()));
        throw new MissingHistoryException(rest, String.valueOf(e.getMessage()));
      }
    }
  }

  private Manifest lastKnown() {
    return requireNonNull(known.get()).map(Head::usable).orElse(Manifest.none(id, epoch));
  }

  /** What a reader should pass over after damage at a position. */
  private Range restOfPiece(long position) {
    Manifest manifest = lastKnown();
    Optional<SpanRef> ref;
    try {
      ref = new ManifestTree(store, manifest).pieceAt(position);
    } catch (MalformedException pageIsDamaged) {
      ref = manifest.refs().stream().filter(one -> one.range().contains(position)).findFirst();
    }
    return new Range(position, ref.map(one -> one.range().until()).orElse(position + 1));
  }

  /** What the newest manifest has. Its holes are gaps. */
  public Coverage coverage() throws MissingHistoryException {
    try {
      Head head = newest();
      if (head.source != Source.READ) {
        throw damaged(head);
      }
      return head.usable.coverage();
    } catch (MalformedException e) {
      throw new MissingHistoryException(Range.ALL, String.valueOf(e.getMessage()));
    }
  }

  /** Nothing, unless the newest manifest can be read. */
  public Coverage coverageOrNone() {
    try {
      return coverage();
    } catch (MissingHistoryException e) {
      return Coverage.empty(id.kind());
    }
  }

  private MalformedException missing(long sequence) {
    damage.noteManifest(true);
    return store.damage(manifestName(sequence), "is missing");
  }

  /** What is wrong with a head that could not be read. */
  MalformedException damaged(Head head) {
    return store.damage(manifestName(head.stored.sequence()), "is damaged");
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
              () ->
                  sequences.stream()
                      .skip(1)
                      .findFirst()
                      .map(n -> head(manifest(n), sequences, Source.READ))
                      .map(head -> withAncestors(head, ColdSeries::refresh)))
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
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  /** The next manifest takes the place of a damaged one, and so mends the series. */
  private Head headAt(List<Long> sequences, Optional<Head> before) {
    long newest = sequences.get(0);
    try {
      return head(manifest(newest), sequences, Source.READ);
    } catch (MalformedException damaged) {
      return before
          .filter(one -> one.stored.sequence() == newest && one.source != Source.REBUILT)
          .map(one -> head(one.stored, sequences, Source.REMEMBERED))
          .or(() -> rebuilt(sequences).map(one -> head(one, sequences, Source.REBUILT)))
          .orElseThrow(() -> damaged);
    }
  }

  /** Empty unless all manifests after the last sound one are there, and damaged for good. */
  private Optional<Manifest> rebuilt(List<Long> sequences) {
    long newest = sequences.get(0);
    long sound = newest;
    while (sequences.contains(sound) && store.isDamagedForGood(manifestName(sound))) {
      sound--;
    }
    if (sound == newest || (sound > 0 && !sequences.contains(sound))) {
      return Optional.empty();
    }
    Manifest manifest = sound == 0 ? Manifest.none(id, epoch) : manifest(sound);
    while (manifest.sequence() < newest) {
      manifest = manifest.next(Manifest.UNKNOWN_UPLOAD, 0);
    }
    return Optional.of(manifest);
  }

  /** Decodes the newest manifest that is not damaged, with what follows it in its object. */
  <T> Optional<T> newestSound(BiFunction<Manifest, WireReader, T> decoder) {
    for (long sequence : sequences()) {
      Optional<T> found = ColdStore.unlessDamaged(() -> manifest(sequence, decoder));
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  private Manifest manifest(long sequence) {
    return manifest(sequence, (found, rest) -> found);
  }

  private <T> T manifest(long sequence, BiFunction<Manifest, WireReader, T> decoder) {
    return store.document(
        manifestName(sequence),
        Format.SUPERSEDING_MANIFEST,
        in -> {
          Manifest found = Manifest.read(in);
          if (!found.series().equals(id) || found.sequence() != sequence) {
            throw new MalformedException("A manifest lies under the name of another.");
          }
          return decoder.apply(found, in);
        });
  }

  private Head head(Manifest stored, List<Long> sequences, Source source) {
    Manifest own =
        !cuts || stored.epoch().equals(epoch)
            ? stored
            : new ManifestTree(store, stored).cutAt(epoch.partsFrom(stored.epoch()), epoch);
    return new Head(stored, own, own, sequences, source);
  }

  private Head withAncestors(Head head, Function<ColdSeries, Head> ofAncestor) {
    return new Head(
        head.stored, head.own, ancestry.beneath(head.own, ofAncestor), head.sequences, head.source);
  }

  /** The same head, in which all from that position on is superseded. */
  Head cutAt(Head head, long position) {
    return new Head(
        head.stored,
        new ManifestTree(store, head.own).cutAt(position, epoch),
        new ManifestTree(store, head.usable).cutAt(position, epoch),
        head.sequences,
        head.source);
  }

  /** Leaves room for the manifest that follows that one. */
  void deleteOldManifests(Head head) {
    head.sequences.stream()
        .skip(KEPT_MANIFESTS - 1)
        .forEach(sequence -> store.delete(manifestName(sequence)));
  }
}
