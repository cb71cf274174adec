package io.tidemark.history;

import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One series as a running node's {@link HistoryService} gives it. While a reader goes on in order,
 * the answers grow, and the next is asked for ahead. One thread at a time may use it.
 */
final class ServedSeries implements RemoteSeries {
  private static final int FIRST_ANSWER_BYTES = 16 << 10;

  /** For a reader that has said where it will go on in order. */
  private static final int EXPECTED_ANSWER_BYTES = 256 << 10;

  private record Attached(long position, int index) {}

  private final HistoryRequest.Sender node;
  private final SeriesId id;
  private final int mostBytes;

  /** The last answer's blocks of records, by where they start. */
  private final NavigableMap<Long, StoredBlock> blocks = new TreeMap<>();

  private final Map<Attached, StoredBlock> attachments = new HashMap<>();

  /** A reader comes back to a record between its attachments, which may take many answers. */
  private Optional<StoredBlock> lastGiven = Optional.empty();

  private Optional<CompletableFuture<byte[]>> ahead = Optional.empty();
  private int answerBytes = FIRST_ANSWER_BYTES;
  private boolean isInOrder;
  private final CompletableFuture<byte[]> extent;

  /** It asks for the coverage, and does not wait. */
  ServedSeries(HistoryRequest.Sender node, SeriesId id, int mostBytes) {
    this.node = node;
    this.id = id;
    this.mostBytes =
        Math.max(4 * FIRST_ANSWER_BYTES, Math.min(mostBytes, HistoryRequest.Blocks.MAX_BYTES));
    extent = node.send(new HistoryRequest.Extent(id));
  }

  /** It is empty if the node does not answer. */
  Coverage coverage() {
    try {
      return await(0, extent, in -> Coverage.read(in, Format.COVERAGE_FILE.version()));
    } catch (MissingHistoryException e) {
      return Coverage.empty(id.kind());
    }
  }

  @Override
  public void expect(long position) {
    isInOrder = true;
    if (ahead.isEmpty() && held(position).isEmpty()) {
      answerBytes = Math.max(answerBytes, Math.min(mostBytes, EXPECTED_ANSWER_BYTES));
      ahead = Optional.of(ask(position, 0));
    }
  }

  @Override
  public StoredBlock block(long position) throws MissingHistoryException {
    lastGiven = Optional.of(find(position, 0, () -> held(position)));
    return lastGiven.orElseThrow();
  }

  private Optional<StoredBlock> held(long position) {
    Predicate<StoredBlock> covers = block -> block.header().span().range().contains(position);
    return lastGiven
        .filter(covers)
        .or(
            () ->
                Optional.ofNullable(blocks.floorEntry(position))
                    .map(Map.Entry::getValue)
                    .filter(covers));
  }

  @Override
  public StoredBlock attachment(long position, int index) throws MissingHistoryException {
    return find(
        position,
        index + 1,
        () -> Optional.ofNullable(attachments.get(new Attached(position, index))));
  }

  @Override
  public Boundary seek(long position, SeekLimit limit) throws MissingHistoryException {
    return await(
        position,
        node.send(new HistoryRequest.Seek(id, limit.reachMicros(), limit.frontierMicros())),
        Boundary::read);
  }

  @Override
  public void forgetReadAhead() {
    blocks.clear();
    attachments.clear();
    lastGiven = Optional.empty();
    ahead = Optional.empty();
    answerBytes = FIRST_ANSWER_BYTES;
    isInOrder = false;
  }

  private StoredBlock find(long position, int skipped, Supplier<Optional<StoredBlock>> held)
      throws MissingHistoryException {
    if (held.get().isEmpty() && ahead.isPresent()) {
      try {
        take(position, ahead.get());
      } catch (MissingHistoryException e) {
        // That may not be what the reader wants.
      }
    }
    if (held.get().isEmpty()) {
      take(position, ask(position, skipped));
    }
    return held.get()
        .orElseThrow(
            () ->
                new MissingHistoryException(
                    Range.at(position),
                    "The node gave other blocks of " + id + " than it was asked for."));
  }

  private CompletableFuture<byte[]> ask(long position, int skipped) {
    return node.send(new HistoryRequest.Blocks(id, position, skipped, answerBytes));
  }

  private void take(long position, CompletableFuture<byte[]> answer)
      throws MissingHistoryException {
    ahead = Optional.empty();
    BlockRun run = await(position, answer, BlockRun::read);
    blocks.clear();
    attachments.clear();
    for (StoredBlock block : run.blocks()) {
      BlockHeader header = block.header();
      long start = header.span().start().position();
      if (header.isOf(id) && header.isAttachment()) {
        attachments.put(new Attached(start, header.attachmentsBefore()), block);
      } else if (header.isOf(id)) {
        blocks.put(start, block);
      }
    }
    boolean asksAhead = isInOrder || answerBytes == mostBytes;
    answerBytes = Math.min(mostBytes, 4 * answerBytes);
    if (asksAhead) {
      ahead = Optional.of(ask(run.nextPosition(), run.nextSkipped()));
    }
  }

  private static <T> T await(
      long position, CompletableFuture<byte[]> answer, Function<WireReader, T> decoder)
      throws MissingHistoryException {
    try {
      WireReader in = new WireReader(answer.join());
      if (!in.bool()) {
        throw new MissingHistoryException(Range.read(in), in.string());
      }
      return decoder.apply(in);
    } catch (CompletionException | MalformedException e) {
      throw new MissingHistoryException(Range.at(position), String.valueOf(e.getMessage()));
    }
  }
}
