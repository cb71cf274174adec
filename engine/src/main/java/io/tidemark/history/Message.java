package io.tidemark.history;

import io.tidemark.host.MessageTopic;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What nodes say to each other about one series. A {@link Survey} is answered by an {@link
 * Inventory}, a {@link Fetch} by an {@link Excerpt}, and an {@link Inquiry} by a {@link Statement}.
 * An answer repeats its question's id.
 */
public sealed interface Message {
  /** The order is part of the format. */
  enum Type {
    SURVEY,
    INVENTORY,
    FETCH,
    EXCERPT,
    INQUIRY,
    STATEMENT;

    private WireWriter writeTo(WireWriter out) {
      return out.varint(ordinal());
    }
  }

  WireWriter writeTo(WireWriter out);

  /** Reads what follows the series. */
  static Message read(WireReader in) {
    return switch (in.oneOf(Type.values())) {
      case SURVEY -> new Survey(in.int64());
      case INVENTORY ->
          new Inventory(
              in.int64(),
              in.natural(),
              Boundary.read(in),
              Ranges.read(in),
              Ranges.read(in),
              Ranges.read(in),
              Boundary.read(in));
      case FETCH ->
          new Fetch(
              in.int64(),
              Range.read(in),
              Micros.read(in),
              in.oneOf(Urgency.values()),
              in.bool()
                  ? Optional.of(new Resume(in.int64(), in.natural(), in.natural()))
                  : Optional.empty());
      case INQUIRY ->
          new Inquiry(in.int64(), in.bool() ? Optional.of(Range.read(in)) : Optional.empty());
      case STATEMENT -> new Statement(in.int64(), Testimony.read(in));
      case EXCERPT ->
          new Excerpt(
              in.int64(),
              in.int64(),
              in.list(Piece::read),
              in.bool() ? Optional.of(Part.read(in)) : Optional.empty());
    };
  }

  default byte[] toBytes(SeriesId series) {
    return writeTo(series.writeTo(MessageTopic.HISTORY.message())).toBytes();
  }

  /** Asks what a node has. */
  record Survey(long id) implements Message {
    @Override
    public WireWriter writeTo(WireWriter out) {
      return Type.SURVEY.writeTo(out).int64(id);
    }
  }

  /**
   * What a node has.
   *
   * @param layoutVersion that of the layout by which it decides what to keep
   * @param removed it has given up all earlier positions
   * @param present all that it can give, which leaves out what it knows to be damaged or unreadable
   * @param cold what it has left to the cold store
   * @param doubtful what it may have, but can't vouch for just now. Nobody frees a copy of that on
   *     its word, and nobody gives it up
   * @param ownRemoval as {@link Coverage#unagreedRemoval}
   */
  record Inventory(
      long id,
      int layoutVersion,
      Boundary removed,
      Ranges present,
      Ranges cold,
      Ranges doubtful,
      Boundary ownRemoval)
      implements Message {
    @Override
    public WireWriter writeTo(WireWriter out) {
      Type.INVENTORY.writeTo(out).int64(id).varint(layoutVersion);
      doubtful.writeTo(cold.writeTo(present.writeTo(removed.writeTo(out))));
      return ownRemoval.writeTo(out);
    }

    /** All that it has, or may turn out to have. */
    Ranges possible() {
      return present.with(cold).with(doubtful);
    }
  }

  /**
   * Asks for the newest pieces of a range. With {@code resume}, it asks for the oldest blocks of
   * the range instead, to go on with a piece that did not fit into one answer.
   *
   * @param fromMicros the pieces go back only to the block in which this time lies. The newest
   *     block of the range is always sent, so that the asker learns how old it is
   */
  record Fetch(long id, Range range, long fromMicros, Urgency urgency, Optional<Resume> resume)
      implements Message {
    @Override
    public WireWriter writeTo(WireWriter out) {
      range
          .writeTo(Type.FETCH.writeTo(out).int64(id))
          .int64(fromMicros)
          .varint(urgency.ordinal())
          .bool(resume.isPresent());
      resume.ifPresent(
          at -> out.int64(at.revision()).varint(at.attachments()).varint(at.partBytes()));
      return out;
    }
  }

  /**
   * The asker has so many attachments of the next record, from an excerpt with that revision.
   * Copies of a record differ between nodes, so under any other revision the record is sent from
   * its start.
   *
   * @param partBytes how much it has of the block after those, which comes in parts
   */
  record Resume(long revision, int attachments, int partBytes) {}

  /**
   * Some of what was asked for, newest piece first. Only the last piece may be incomplete.
   *
   * @param part some of the block that follows the last piece's blocks
   */
  record Excerpt(long id, long revision, List<Piece> pieces, Optional<Part> part)
      implements Message {
    @Override
    public WireWriter writeTo(WireWriter out) {
      Type.EXCERPT
          .writeTo(out)
          .int64(id)
          .int64(revision)
          .list(pieces, (to, piece) -> piece.writeTo(to))
          .bool(part.isPresent());
      part.ifPresent(one -> one.writeTo(out));
      return out;
    }

    long storedBytes() {
      return pieces.stream()
              .flatMap(piece -> piece.blocks().stream())
              .mapToLong(block -> block.header().storedBytes())
              .sum()
          + part.map(one -> one.bytes().length).orElse(0);
    }
  }

  /** Some of the stored bytes of a block that is too large for one message. */
  @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
  record Part(BlockHeader header, int offset, byte[] bytes) {
    static Part read(WireReader in) {
      return new Part(BlockHeader.read(in), in.natural(), in.bytes());
    }

    void writeTo(WireWriter out) {
      header.writeTo(out).varint(offset).bytes(bytes);
    }
  }

  /** The part of one of the sender's files that lies in the range, with its first blocks or all. */
  record Piece(Span span, List<StoredBlock> blocks) {
    static Piece read(WireReader in) {
      return new Piece(Span.read(in), in.list(StoredBlock::read));
    }

    void writeTo(WireWriter out) {
      span.writeTo(out).list(blocks, (to, block) -> block.writeTo(to));
    }
  }

  /** Comes before an upload to the cold store. It names a range if that needs a witness. */
  record Inquiry(long id, Optional<Range> range) implements Message {
    @Override
    public WireWriter writeTo(WireWriter out) {
      Type.INQUIRY.writeTo(out).int64(id).bool(range.isPresent());
      range.ifPresent(one -> one.writeTo(out));
      return out;
    }
  }

  /** What a node has of that range. */
  record Statement(long id, Testimony has) implements Message {
    @Override
    public WireWriter writeTo(WireWriter out) {
      return has.writeTo(Type.STATEMENT.writeTo(out).int64(id));
    }
  }
}
