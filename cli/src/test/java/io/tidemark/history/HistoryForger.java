package io.tidemark.history;

import io.tidemark.history.cold.ColdSeries;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.ColdUpload;
import io.tidemark.host.Disk;
import io.tidemark.host.Tuning;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes a lane's files or objects anew, with every checksum, index and name as a node would. */
public final class HistoryForger {
  private HistoryForger() {}

  public static List<HistoryRecord> records(Catalog lane) throws IOException {
    List<HistoryRecord> records = new ArrayList<>();
    try (HistoryReader reader = lane.reader()) {
      while (records.size() < lane.coverage().end().position()) {
        records.addAll(
            reader.block(records.size()).within(new Range(records.size(), Micros.NEVER)).records());
      }
    }
    return records;
  }

  /** The boundary at each position. */
  public static List<Boundary> chain(List<HistoryRecord> records) {
    List<Boundary> chain = new ArrayList<>(List.of(SeriesKind.LANE.origin()));
    records.forEach(record -> chain.add(chain.get(chain.size() - 1).after(record)));
    return chain;
  }

  /**
   * Its file states these boundaries, true or not. What comes before the first counts as removed.
   */
  public static void write(
      Disk empty, SeriesId id, List<HistoryRecord> records, List<Boundary> stated)
      throws IOException {
    WireWriter out = new WireWriter();
    List<FileIndex.Location> locations = new ArrayList<>();
    for (int i = 0; i < records.size(); i++) {
      StoredBlock block =
          StoredBlock.of(
              id,
              new Block(new Span(stated.get(i), stated.get(i + 1)), List.of(records.get(i))),
              0);
      locations.add(new FileIndex.Location(block.header(), out.raw(block.header().frame()).size()));
      out.raw(block.bytes().toBytes());
    }
    out.raw(HistoryFile.footer(FileIndex.EMPTY.with(locations)));
    try (Disk.File file =
        empty.open(
            new FileTree(empty, id).pathOf(new Span(stated.get(0), stated.get(records.size()))))) {
      file.write(0, out.array(), 0, out.size());
    }
    Catalog catalog = Catalog.open(empty, id);
    catalog.removeBefore(stated.get(0));
    catalog.tidy();
  }

  /** Uploads what the store lacks of the series, as one piece. */
  public static void upload(Catalog from, ColdStore store, ColdStore.Description cluster)
      throws IOException {
    ColdSeries series = new ColdSeries(store, from.id(), cluster);
    ColdSeries.Head head = series.refresh();
    ColdUpload upload = new ColdUpload(series, cluster, Tuning.USUAL, head, 1);
    upload.sweep(Ranges.NONE);
    upload.copy(
        from,
        from.coverage().local().without(head.usable().ranges()).list().get(0),
        record -> true);
    upload.commit(from.coverage().removed());
  }

  /** Deletes the files before that time, which must have been uploaded. */
  public static void leaveToColdStore(Catalog catalog, long beforeMicros) throws IOException {
    catalog
        .removal()
        .firstFilesWithin(catalog.coverage().range(), beforeMicros)
        .forEach(catalog.removal()::leaveToColdStore);
    catalog.tidy();
  }
}
