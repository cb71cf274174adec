package io.tidemark.history;

import io.tidemark.fuzz.FuzzTarget;
import io.tidemark.history.Message.Excerpt;
import io.tidemark.history.Message.Piece;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The decoders of history's messages, indexes and coverage; an input's first byte chooses one. The
 * blocks of an excerpt get right checksums, and are then copied into a gap and read back.
 */
public final class HistoryDecoders implements FuzzTarget {
  private static final int MESSAGE = 0;
  private static final int INDEX = 1;
  private static final int COVERAGE = 2;
  private static final int END = 50;

  @Override
  public void read(byte[] input) throws IOException {
    try {
      WireReader in = new WireReader(input);
      switch (in.int8() % 3) {
        case INDEX -> FileIndex.read(in).entryAt(END / 2);
        case COVERAGE ->
            Coverage.read(in, Format.COVERAGE_FILE.version())
                .removedBefore(Boundary.ofTime(END))
                .present();
        default -> {
          SeriesId series = SeriesId.read(in);
          if (Message.read(in) instanceof Excerpt excerpt) {
            for (Piece piece : excerpt.pieces()) {
              copyAndRead(series, piece);
            }
            excerpt.part().ifPresent(part -> PartialBlock.NONE.with(part).complete());
          }
        }
      }
    } catch (MalformedException | MissingHistoryException declared) {
      return;
    }
  }

  private static void copyAndRead(SeriesId series, Piece piece) throws IOException {
    Catalog catalog = new Catalog(new SimulatedDisk(0), series);
    HistoryWriter draft = catalog.draft(piece.span().start());
    draft.copy(piece.blocks().stream().map(HistoryDecoders::withRightChecksum).toList());
    if (draft.index().isEmpty()) {
      return;
    }
    catalog.skipTo(draft.span().end());
    if (catalog.adopt(draft)) {
      Range range = draft.span().range();
      Range middle = new Range(range.from() + range.size() / 2, range.until());
      ExcerptReader.read(catalog, fetch(middle), 0, 1 << 20, 1 << 20);
      try (HistoryReader reader = catalog.reader()) {
        reader.lastBoundaryBefore(END / 2);
        reader.attachment(range.from(), 0);
      }
    }
  }

  private static StoredBlock withRightChecksum(StoredBlock block) {
    BlockHeader old = block.header();
    ByteBuffer stored = block.stored();
    return new StoredBlock(
        new BlockHeader(
            old.series(),
            old.span(),
            old.attachmentsBefore(),
            old.codec(),
            old.contentBytes(),
            old.storedBytes(),
            Checksums.of(stored.array(), stored.arrayOffset(), stored.remaining())),
        stored);
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    Catalog lane = new Catalog(new SimulatedDisk(0), SeriesId.lane(1));
    lane.append(LongStream.range(0, END).mapToObj(HistoryDecoders::record).toList(), END);
    Catalog archive = new Catalog(new SimulatedDisk(0), SeriesId.archive(1));
    archive.attach(7, 0, List.of(ByteBuffer.allocate(3), ByteBuffer.allocate(5)));
    archive.append(record(7), 2, 9);
    archive.append(List.of(record(20), record(30)), END);
    List<byte[]> seeds = new ArrayList<>();
    for (Catalog catalog : List.of(lane, archive)) {
      Message.Fetch fetch = fetch(new Range(0, END));
      Coverage coverage = catalog.coverage();

      for (Message message :
          List.of(
              fetch,
              ExcerptReader.read(catalog, fetch, 0, 1 << 20, 1 << 20),
              ExcerptReader.read(catalog, fetch, 0, 1 << 20, 4),
              new Message.Inventory(
                  1,
                  2,
                  coverage.end(),
                  coverage.present(),
                  coverage.cold(),
                  coverage.gaps(),
                  coverage.removed()))) {
        byte[] bytes = message.toBytes(catalog.id());
        bytes[0] = MESSAGE;
        seeds.add(bytes);
      }
      seeds.add(
          catalog
              .outlineAt(0, false)
              .orElseThrow()
              .index()
              .writeTo(new WireWriter().int8(INDEX))
              .toBytes());
      catalog.skipTo(Boundary.ofTime(2 * END));
      seeds.add(catalog.coverage().writeTo(new WireWriter().int8(COVERAGE)).toBytes());
    }
    return seeds;
  }

  private static HistoryRecord record(long position) {
    return HistoryRecord.ofTime(position, new byte[2]);
  }

  private static Message.Fetch fetch(Range range) {
    return new Message.Fetch(1, range, 0, Urgency.OLD, Optional.empty());
  }
}
