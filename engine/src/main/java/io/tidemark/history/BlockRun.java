package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The answer to {@link HistoryRequest.Blocks}.
 *
 * @param nextPosition with {@code nextSkipped}, what to ask for next
 */
record BlockRun(List<StoredBlock> blocks, long nextPosition, int nextSkipped) {
  /**
   * It ends early at what the node lacks, and throws only if that is the first block. It blocks.
   */
  static BlockRun of(HistoryReader reader, HistoryRequest.Blocks request) throws IOException {
    List<StoredBlock> blocks = new ArrayList<>();
    long position = request.position();
    int skipped = request.skipped();
    try {
      BlockHeader record = null;
      for (long bytes = 0; bytes < request.bytes(); ) {
        record = record == null ? reader.header(position) : record;
        StoredBlock block =
            skipped == 0
                ? reader.block(position, stored -> stored)
                : reader.attachment(position, skipped - 1, stored -> stored);
        blocks.add(block);
        bytes += block.header().storedBytes() + BlockHeader.MAX_FRAME_BYTES;
        if (++skipped > record.attachmentsBefore()) {
          position = record.span().end().position();
          skipped = 0;
          record = null;
        }
      }
    } catch (MissingHistoryException e) {
      if (blocks.isEmpty()) {
        throw e;
      }
    }
    return new BlockRun(blocks, position, skipped);
  }

  /** Each block is checked, and has an array of its own. */
  static BlockRun read(WireReader in) {
    return new BlockRun(in.list(BlockRun::readBlock), Micros.read(in), in.natural());
  }

  private static StoredBlock readBlock(WireReader in) {
    StoredBlock view = StoredBlock.read(in).checked();
    return new StoredBlock(view.header(), Slices.of(view.bytes().toBytes()));
  }

  WireWriter writeTo(WireWriter out) {
    return out.list(blocks, (to, block) -> block.writeTo(to))
        .int64(nextPosition)
        .varint(nextSkipped);
  }
}
