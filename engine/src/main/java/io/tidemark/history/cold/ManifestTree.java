package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.Epoch;
import io.tidemark.history.Hash;
import io.tidemark.history.Range;
import io.tidemark.history.Span;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches and changes the tree below one {@link Manifest}. Its calls block.
 *
 * <pre>
 * the manifest   | piece | ... |  page of pages  | page | page | piece | piece |
 *                                /      |      \
 *                             page    page    page        each with 32 references
 * </pre>
 *
 * A page covers an unbroken span, so every hole shows in the manifest. A page never changes: to
 * change what it leads to, its references are taken back into the manifest. With a piece every
 * three minutes, 13 months take three levels of pages.
 */
public final class ManifestTree {
  /** One manifest gives up no more objects than these, so that it stays small. */
  private static final int MAX_GARBAGE = 256;

  private record Page(List<SpanRef> refs) {}

  private final ColdStore store;
  private final Manifest manifest;

  public ManifestTree(ColdStore store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
  }

  public Optional<SpanRef> pieceAt(long position) {
    return firstPiece(ref -> ref.range().until() > position)
        .filter(piece -> piece.range().contains(position));
  }

  /** For a position that the manifest has: its piece, or else the page above that can't be read. */
  SpanRef lowestAt(long position) {
    return lowest(ref -> ref.range().until() > position).orElseThrow();
  }

  /** As {@link #firstPiece}, but it ends at a page that can't be read. */
  Optional<SpanRef> lowest(Predicate<SpanRef> test) {
    Optional<SpanRef> found = Optional.empty();
    for (List<SpanRef> refs = manifest.refs(); !refs.isEmpty(); ) {
      found = refs.stream().filter(test).findFirst();
      refs = found.map(this::readableChildren).orElse(List.of());
    }
    return found;
  }

  private static Optional<SpanRef> refAt(List<SpanRef> refs, long position) {
    return refs.stream().filter(ref -> ref.range().contains(position)).findFirst();
  }

  /** The boundary at that position, if a piece begins or ends there. It reads the fewest pages. */
  Optional<Boundary> edgeAt(long position) {
    for (List<SpanRef> refs = manifest.refs(); !refs.isEmpty(); ) {
      Optional<Boundary> edge =
          refs.stream()
              .flatMap(ref -> Stream.of(ref.span().start(), ref.span().end()))
              .filter(one -> one.position() == position)
              .findFirst();
      if (edge.isPresent()) {
        return edge;
      }
      refs = refAt(refs, position).map(this::readableChildren).orElse(List.of());
    }
    return Optional.empty();
  }

  /** The first piece that passes a test. All later pieces must pass it too, and their pages. */
  Optional<SpanRef> firstPiece(Predicate<SpanRef> test) {
    Optional<SpanRef> found = manifest.refs().stream().filter(test).findFirst();
    while (found.isPresent() && found.get().level() > 0) {
      found = children(found.get()).stream().filter(test).findFirst();
    }
    return found;
  }

  /** The last edge of a piece that lies wholly before a time, or else where the series starts. */
  Boundary lastEdgeBefore(long micros) {
    Boundary edge = manifest.removed();
    for (List<SpanRef> refs = manifest.refs(); !refs.isEmpty(); ) {
      List<SpanRef> below = List.of();
      for (SpanRef ref : refs) {
        if (!ref.span().end().isBefore(micros)) {
          below = ref.span().start().isBefore(micros) ? readableChildren(ref) : below;
          break;
        }
        edge = edge.orLater(ref.span().end());
      }
      refs = below;
    }
    return edge;
  }

  /** In a new epoch, in which all from that position on is superseded. */
  Manifest cutAt(long position, Epoch epoch) {
    List<SpanRef> kept = new ArrayList<>();
    List<SpanRef> superseded = new ArrayList<>(manifest.superseded());
    List<String> garbage = new ArrayList<>();
    for (Deque<SpanRef> left = new ArrayDeque<>(manifest.refs()); !left.isEmpty(); ) {
      SpanRef ref = left.remove();
      if (ref.range().until() <= position) {
        kept.add(ref);
      } else if (ref.range().from() >= position) {
        superseded.add(ref);
      } else if (ref.level() > 0) {
        unpack(ref, left, garbage);
      } else {
        kept.add(ref.upTo(new ManifestReader(store, manifest).boundaryAt(position)));
        superseded.add(ref);
      }
    }
    superseded.removeIf(SpanRef::isIdle);
    // Positions that were removed may be used again too.
    Boundary removed = manifest.removed();
    if (position < removed.position()) {
      removed =
          manifest.series().kind().positionsAreTimes()
              ? Boundary.ofTime(position)
              : new Boundary(position, removed.frontierMicros(), removed.reachMicros(), Hash.NONE);
    }
    return manifest.with(kept, superseded, garbage).with(epoch, removed);
  }

  /**
   * With a hole for a piece that replaces what is lost. Whatever that touches is superseded, and so
   * stays until {@code keep} has passed all of it. Its other positions are still read from it.
   *
   * @param lostPages the ranges of those that go whole if the span touches them
   */
  Manifest without(Span lost, List<Range> lostPages) {
    List<SpanRef> kept = new ArrayList<>();
    List<SpanRef> superseded = new ArrayList<>(manifest.superseded());
    List<String> garbage = new ArrayList<>();
    for (Deque<SpanRef> left = new ArrayDeque<>(manifest.refs()); !left.isEmpty(); ) {
      SpanRef ref = left.remove();
      if (!ref.range().overlaps(lost.range())) {
        kept.add(ref);
      } else if (ref.level() > 0 && lostPages.contains(ref.range())) {
        superseded.add(ref);
      } else if (ref.level() > 0) {
        unpack(ref, left, garbage);
      } else {
        if (ref.range().from() < lost.range().from()) {
          kept.add(ref.upTo(lost.start()));
        }
        if (ref.range().until() > lost.range().until()) {
          kept.add(ref.from(lost.end()));
        }
        if (!ref.isIdle() && !isAmong(ref, superseded)) {
          superseded.add(ref);
        }
      }
    }
    return manifest.with(kept, superseded, garbage);
  }

  /**
   * Only what is not removed, and lies before a position and in none of those spans. A page that
   * one of them has mended is superseded.
   */
  Manifest between(List<Span> spans, long until) {
    List<SpanRef> kept = new ArrayList<>();
    List<SpanRef> superseded = new ArrayList<>();
    Range wanted = new Range(manifest.removed().position(), until);
    for (Deque<SpanRef> left = new ArrayDeque<>(manifest.refs()); !left.isEmpty(); ) {
      SpanRef ref = left.remove();
      Range needed = ref.range().within(wanted);
      Optional<Span> other = spans.stream().filter(one -> one.range().overlaps(needed)).findFirst();
      if (needed.isEmpty() || other.filter(one -> one.range().contains(needed)).isPresent()) {
        continue;
      }
      if (other.isEmpty() && ref.range().until() <= until) {
        kept.add(ref);
      } else if (ref.level() > 0 && other.isPresent() && readableChildren(ref).isEmpty()) {
        superseded.add(ref);
      } else if (ref.level() > 0) {
        unpack(ref, left, new ArrayList<>());
      } else if (other.isEmpty()) {
        kept.add(ref.upTo(new ManifestReader(store, manifest).boundaryAt(until)));
      } else {
        Span span = other.get();
        if (needed.from() < span.range().from()) {
          kept.add(ref.upTo(span.start()));
        }
        if (needed.until() > span.range().until()) {
          left.addFirst(ref.from(span.end()));
        }
      }
    }
    return manifest.with(kept, superseded, List.of());
  }

  /** Whether its objects serve one of those too. */
  private static boolean isAmong(SpanRef ref, List<SpanRef> refs) {
    return refs.stream().anyMatch(one -> one.name().equals(ref.name()));
  }

  /**
   * It begins at that boundary, and is without the earlier pieces that lie wholly before that time,
   * or the oldest of them.
   */
  public Manifest removeBefore(Boundary first, long keptFromMicros) {
    Boundary removed = manifest.removed().orLater(first);
    List<String> garbage = new ArrayList<>();
    List<SpanRef> refs =
        dropOldest(
            manifest.refs(),
            edge -> edge.position() <= removed.position() && edge.isBefore(keptFromMicros),
            ref -> isAmong(ref, manifest.superseded()),
            garbage);
    List<SpanRef> superseded =
        dropOldest(
            manifest.superseded().stream()
                .sorted(Comparator.comparingLong(ref -> ref.span().end().latestMicros()))
                .toList(),
            edge -> edge.isBefore(Math.min(removed.latestMicros(), keptFromMicros)),
            ref -> isAmong(ref, refs),
            garbage);
    return manifest.with(refs, superseded, garbage).with(manifest.epoch(), removed);
  }

  /** A page that is lost goes like a piece, and leaves behind the objects that it led to. */
  private List<SpanRef> dropOldest(
      List<SpanRef> refs,
      Predicate<Boundary> isRemoved,
      Predicate<SpanRef> isShared,
      List<String> garbage) {
    Deque<SpanRef> left = new ArrayDeque<>(refs);
    while (!left.isEmpty() && manifest.garbage().size() + garbage.size() < MAX_GARBAGE) {
      SpanRef ref = left.element();
      if (isRemoved.test(ref.span().start()) && !readableChildren(ref).isEmpty()) {
        unpack(left.remove(), left, garbage);
      } else if (isRemoved.test(ref.span().end())) {
        left.remove().objects().filter(unused -> !isShared.test(ref)).ifPresent(garbage::add);
      } else {
        break;
      }
    }
    return List.copyOf(left);
  }

  /**
   * With a page in the place of each unbroken run of so many references of one level. The oldest
   * stay as they are, since {@code keep} would unpack them again.
   *
   * @param pages stores a page
   */
  public Manifest packed(int pageRefs, Function<byte[], String> pages) {
    List<SpanRef> all = new ArrayList<>();
    for (SpanRef ref : manifest.refs()) {
      all.add(ref);
      while (all.size() >= 2 * pageRefs && isRun(all.subList(all.size() - pageRefs, all.size()))) {
        List<SpanRef> run = all.subList(all.size() - pageRefs, all.size());
        byte[] bytes = new WireWriter().list(run, (to, one) -> one.writeTo(to)).toBytes();
        Span span = new Span(run.get(0).span().start(), run.get(pageRefs - 1).span().end());
        Hash hash = Hash.of(bytes, 0, bytes.length);
        int level = run.get(0).level() + 1;
        run.clear();
        all.add(new SpanRef(level, span, pages.apply(bytes), 0, bytes.length, hash));
      }
    }
    return manifest.with(all, manifest.superseded(), List.of());
  }

  private static boolean isRun(List<SpanRef> refs) {
    return IntStream.range(1, refs.size())
        .allMatch(
            i ->
                refs.get(i).level() == refs.get(0).level()
                    && refs.get(i).range().from() == refs.get(i - 1).range().until());
  }

  private void unpack(SpanRef page, Deque<SpanRef> left, List<String> garbage) {
    List<SpanRef> children = children(page);
    for (int i = children.size() - 1; i >= 0; i--) {
      left.addFirst(children.get(i));
    }
    page.objects().ifPresent(garbage::add);
  }

  /** None for a piece, and for a page that is missing or damaged. */
  private List<SpanRef> readableChildren(SpanRef ref) {
    return ref.level() == 0
        ? List.of()
        : ColdStore.unlessDamaged(() -> children(ref)).orElse(List.of());
  }

  private List<SpanRef> children(SpanRef page) {
    store.keepWayDownFrom(page.level());
    return store
        .cached(
            manifest.folder() + page.name(),
            Page.class,
            4L * page.lengthBytes(),
            () ->
                new Page(
                    store.read(manifest.folder(), page).list(in -> SpanRef.read(in).below(page))))
        .refs();
  }
}
