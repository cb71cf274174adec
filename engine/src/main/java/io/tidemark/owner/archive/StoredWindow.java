package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.history.HistoryRecord;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One window as an archive has it. Its record is below, and the pages and parts are attachments.
 *
 * <pre>
 * 80 00  author:varint  digest:int64  {@link PackedFinals}:bytes  parts:list  {@link PageView}*
 * </pre>
 *
 * A record that {@link Format8Archive} reads begins with a varint, and none is padded as 80 00 is.
 *
 * @param author the node that computed it, which a copy keeps
 * @param digest as {@link WindowFinals#digest}
 * @param packedFinals empty if there are no finals, or they are in parts
 * @param pages those of the copies whose {@code earliest} is in the window
 */
public record StoredWindow(
    int partition,
    long startMicros,
    long endMicros,
    int author,
    long digest,
    byte[] packedFinals,
    List<WindowFinals.Part> parts,
    List<PageView> pages) {
  private static final int NOBODY = -1;
  private static final int MARK = 0x80;

  static StoredWindow empty(int partition, long window, long endMicros) {
    return new StoredWindow(
        partition, window, endMicros, NOBODY, 0, new byte[0], List.of(), List.of());
  }

  /** Each page and each part of the finals must have its place in the archive. */
  static StoredWindow of(WindowFinals finals, long endMicros, int author, List<PageView> pages) {
    byte[] block = finals.oneBlock().map(ResultBlock::bytes).orElse(new byte[0]);
    byte[] packed = block.length == 0 ? block : PackedFinals.pack(block);
    return new StoredWindow(
        finals.partition(),
        finals.window(),
        endMicros,
        author,
        finals.digest(),
        packed,
        finals.parts(),
        pages);
  }

  /** For a record that stands for one window. */
  public static StoredWindow of(int partition, HistoryRecord record, Settings settings) {
    return read(partition, record, record.position() + settings.windowMicros());
  }

  static StoredWindow read(int partition, HistoryRecord record, long endMicros) {
    WireReader in = new WireReader(record.body());
    if (in.int8() != MARK || in.int8() != 0) {
      return Format8Archive.readWindow(partition, record, endMicros);
    }
    int author = in.natural();
    long digest = in.int64();
    byte[] packed = in.bytes();
    int finalsChecksum = Checksums.of(packed, 0, packed.length);
    List<WindowFinals.Part> parts = in.list(WindowFinals.Part::read);
    List<PageView> pages = new ArrayList<>();
    while (in.remaining() > 0) {
      pages.add(
          PageView.read(
              record.position(),
              in,
              checksum -> new PageLocation.Archived(pages.size(), checksum, finalsChecksum)));
    }
    return new StoredWindow(
        partition, record.position(), endMicros, author, digest, packed, parts, pages);
  }

  HistoryRecord toRecord() {
    WireWriter out = new WireWriter(packedFinals.length + 64 * (1 + pages.size()));
    out.int8(MARK).int8(0).varint(author).int64(digest).bytes(packedFinals);
    out.list(parts, (to, part) -> part.write(to));
    pages.forEach(page -> page.write(out));
    return HistoryRecord.ofTime(startMicros, out.toBytes());
  }

  /** {@link Archive#finals(StoredWindow)} does this, and takes a failure for damage. */
  WindowFinals unpackFinals() {
    byte[] block =
        packedFinals.length == 0 ? packedFinals : PackedFinals.unpack(new WireReader(packedFinals));
    return new WindowFinals(
        new ResultBlock(partition, startMicros, Stage.FINAL, true, block), null, parts, digest);
  }

  /** About what its finals take in an answer. */
  public long finalsBytes() {
    return packedFinals.length * 3L / 2
        + parts.stream().mapToLong(WindowFinals.Part::lengthBytes).sum();
  }

  /** About the most that they take, which costs a look at their first bytes. */
  long unpackedBytes() {
    return PackedFinals.unpackedBytes(packedFinals)
        + parts.stream().mapToLong(WindowFinals.Part::lengthBytes).sum();
  }

  boolean isEmpty() {
    return finalsBytes() == 0 && pages.isEmpty();
  }
}
