package io.tidemark.node;

import io.tidemark.cluster.Layout;
import io.tidemark.history.SeriesId;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What a client must know of a node before it reads that node's history.
 *
 * @param rank that of the {@link #description}, which is costly to read
 * @param series those of which it may have something
 * @param addresses where clients reach each node, by its number. That of a removed one is empty
 */
@SuppressWarnings("ArrayRecordComponent") // Summaries are never compared.
public record HistorySummary(
    int identity,
    int node,
    int epoch,
    long rank,
    long keepMicros,
    long removedBeforeMicros,
    List<SeriesId> series,
    List<String> addresses,
    byte[] descriptionBytes) {
  static HistorySummary of(
      int identity,
      int node,
      ClusterDescription cluster,
      long removedBeforeMicros,
      List<SeriesId> series,
      IntFunction<String> addressOf) {
    Layout layout = cluster.layout();
    return new HistorySummary(
        identity,
        node,
        cluster.epochNumber(),
        cluster.rank(),
        layout.settings().keepMicros(),
        removedBeforeMicros,
        series,
        IntStream.range(0, layout.cluster().size())
            .mapToObj(one -> layout.isMember(one) ? addressOf.apply(one) : "")
            .toList(),
        cluster.writeTo(new WireWriter()).toBytes());
  }

  public static HistorySummary read(WireReader in) {
    int version = in.int8();
    if (!Format.SERVED_HISTORY.reads(version)) {
      throw new MalformedException(
          "It gives history in format %d, and this program reads only format %s. Run the release that it runs."
              .formatted(version, Format.SERVED_HISTORY.readableVersions()));
    }
    return new HistorySummary(
        in.int32(),
        in.natural(),
        in.int32(),
        in.int64(),
        in.int64(),
        version > 1 ? Micros.read(in) : Micros.BEGINNING,
        in.list(SeriesId::read),
        in.list(WireReader::string),
        in.bytes());
  }

  public WireWriter writeTo(WireWriter out) {
    out.int8(Format.SERVED_HISTORY.version()).int32(identity).varint(node).int32(epoch);
    out.int64(rank)
        .int64(keepMicros)
        .int64(removedBeforeMicros)
        .list(series, (to, id) -> id.writeTo(to));
    return out.list(addresses, WireWriter::string).bytes(descriptionBytes);
  }

  public ClusterDescription description() {
    return ClusterDescription.read(new WireReader(descriptionBytes));
  }
}
