package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.Hash;
import io.tidemark.history.Range;
import io.tidemark.history.Span;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Optional;

/**
 * Leads to an unbroken span of a series in the cold store, and vouches for it by a hash.
 *
 * @param level 0 for a {@link PieceIndex}. Above that, it leads to a page of references of the
 *     level below
 * @param name of the object that has the piece's index or the page, within the series' folder. It
 *     is empty for a span without records, which needs no object
 * @param hash of those bytes of the object
 */
public record SpanRef(int level, Span span, String name, int offset, int lengthBytes, Hash hash) {
  /** In the names of a piece's objects, this follows what they have in common. */
  public static final String PART = ".part";

  public static final String PAGE = ".page";

  static final char KEEPER_END = ':';

  static SpanRef idle(Span span) {
    return new SpanRef(0, span, "", 0, 0, Hash.NONE);
  }

  static SpanRef read(WireReader in) {
    return new SpanRef(
        in.natural(), Span.read(in), in.string(), in.natural(), in.natural(), Hash.read(in));
  }

  WireWriter writeTo(WireWriter out) {
    span.writeTo(out.varint(level)).string(name).varint(offset).varint(lengthBytes);
    return hash.writeTo(out);
  }

  /** The same for a reader with another identity. Its name then begins with that keeper. */
  SpanRef of(int identity) {
    return keptBy(ColdStore.hex(identity) + KEEPER_END);
  }

  /** The same as a child of that page, whose keeper it has too. */
  SpanRef below(SpanRef page) {
    return keptBy(page.keeper());
  }

  private SpanRef keptBy(String keeper) {
    return isIdle() ? this : new SpanRef(level, span, keeper + name, offset, lengthBytes, hash);
  }

  /** The start of its name that says whose object it is. It is empty for the reader's own. */
  String keeper() {
    return keeperOf(name);
  }

  static String keeperOf(String name) {
    return name.substring(0, name.indexOf(KEEPER_END) + 1);
  }

  Range range() {
    return span.range();
  }

  boolean isIdle() {
    return name.isEmpty();
  }

  /** The same piece, of which only what lies before a boundary counts. */
  SpanRef upTo(Boundary end) {
    return new SpanRef(level, new Span(span.start(), end), name, offset, lengthBytes, hash);
  }

  /** The same piece, of which only what lies after a boundary counts. */
  SpanRef from(Boundary start) {
    return new SpanRef(level, new Span(start, span.end()), name, offset, lengthBytes, hash);
  }

  /** How many objects a piece has. They are numbered from 0, and it is named after the last. */
  int parts() {
    int from = name.indexOf(PART) + PART.length();
    return Integer.parseInt(name, from, name.indexOf('.', from), 10) + 1;
  }

  /** The prefix that its objects share with those of the manifests with nearly the same number. */
  String neighbours() {
    return neighboursOf(name);
  }

  /** The same for any name within a series' folder that {@link ColdUpload#prefixOf} begins. */
  static String neighboursOf(String name) {
    return name.substring(0, name.indexOf('-') - 1);
  }

  /** The prefix of its own objects' names, and of no others. */
  Optional<String> objects() {
    return isIdle()
        ? Optional.empty()
        : Optional.of(level > 0 ? name : name.substring(0, name.indexOf(PART) + PART.length()));
  }
}
