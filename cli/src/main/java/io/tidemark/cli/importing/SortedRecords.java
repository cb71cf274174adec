package io.tidemark.cli.importing;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Names;
import io.tidemark.input.EventReader;
import io.tidemark.input.InputMapping;
import io.tidemark.input.InputRow;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An export's records, checked and sorted by time on disk. Each of a few lanes gets those of some
 * partitions, so that one thread can write that lane and those archives.
 */
final class SortedRecords {
  private static final int MAX_LANES = 4;

  /** One lane's records, by their {@code earliest}. */
  interface Cursor {
    @Nullable Event next() throws IOException;
  }

  private final Layout layout;
  private final List<ExternalSorter> sorters;
  private final MessageDigest digest;
  private long earliestMicros = Micros.NEVER;
  private long latestMicros = Micros.BEGINNING;
  private long checksum;

  SortedRecords(Layout layout, Path scratch, long budgetBytes) {
    this.layout = layout;
    int lanes = Math.min(MAX_LANES, layout.cluster().size());
    sorters =
        Stream.generate(() -> new ExternalSorter(scratch, budgetBytes / lanes))
            .limit(lanes)
            .toList();
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Fails by {@link SetupException} at the first record that no cluster could have saved. */
  void read(InputStream in, long nowMicros) throws IOException {
    // An export has the usual names of the two kinds, whatever the cluster called them.
    var reader =
        new EventReader(
            in, InputMapping.NONE, Settings.DEFAULTS, layout.schema().fields(), Set.of());
    var key = new SortKey();
    var encoded = new EventWriter(256);
    for (InputRow row = reader.next(); row != null; row = reader.next()) {
      Optional<String> fault =
          row instanceof InputRow.Faulty faulty
              ? Optional.of(faulty.fault())
              : faultOf(((InputRow.Sound) row).event(), nowMicros)
                  .or(
                      () ->
                          reader.unknownColumns().stream()
                              .findFirst()
                              .map("The field '%s' is unknown. Add it with --sql."::formatted));
      if (fault.isPresent()) {
        throw new SetupException(
            "Line %d: %s Nothing was imported.".formatted(row.line(), fault.get()));
      }
      Event event = ((InputRow.Sound) row).event();
      encoded.clear();
      encoded.add(event);
      digest.update(encoded.array(), 0, encoded.size());
      key.clear().number(event.savedStamp().earliest()).tail().bytes(encoded.toBytes());
      sorters.get(laneOf(layout.partitionOf(event.key()))).add(key);
      earliestMicros = Math.min(earliestMicros, event.savedStamp().earliest());
      latestMicros = Math.max(latestMicros, event.savedStamp().latest());
      checksum += event.savedStamp().earliest();
    }
    if (count() == 0) {
      throw new SetupException(EventReader.NO_EVENTS);
    }
  }

  /** A name that follows from the records, the layout and those losses. Call it once. */
  UUID nameWith(LossRecords losses) {
    return UUID.nameUUIDFromBytes(
        digest.digest(
            losses.writeTo(layout.writeTo(new WireWriter()), new ChangeLists()).toBytes()));
  }

  long count() {
    return sorters.stream().mapToLong(ExternalSorter::added).sum();
  }

  /** As {@code FILE.coverage} has it. */
  long checksum() {
    return checksum;
  }

  /** From the start of the first stamp to the end of the last. */
  Stamp span() {
    return new Stamp(earliestMicros, latestMicros);
  }

  int laneOf(int partition) {
    return partition % sorters.size();
  }

  /** Once for each lane, on any thread. */
  Cursor of(int lane) throws IOException {
    ExternalSorter.Source rows = lane < sorters.size() ? sorters.get(lane).sorted() : () -> null;
    return () -> {
      byte[] row = rows.next();
      if (row == null) {
        return null;
      }
      var fields = new SortKey.Fields(row);
      fields.number();
      EventCursor event = new EventBatch(fields.tail().bytes()).cursor();
      event.next();
      return event.toEvent();
    };
  }

  private Optional<String> faultOf(Event event, long nowMicros) {
    Stamp stamp = event.stamp();
    long widestMicros = layout.settings().maxUncertaintyMicros();
    if (stamp == null) {
      return Optional.of(
          "A record needs 'earliest' and 'latest', as `audit --records` writes them.");
    } else if (stamp.earliest() <= 0 || stamp.earliest() > nowMicros + widestMicros) {
      return Optional.of(
          "Its time is in the future or before 1970. Give microseconds since the Unix epoch.");
    } else if (stamp.uncertainty() > widestMicros) {
      return Optional.of(
          "The stamp is %s wide, and max_uncertainty is %s. Give the settings of the cluster that saved it."
              .formatted(Micros.format(stamp.uncertainty()), Micros.format(widestMicros)));
    }
    return Names.faultOf(event);
  }
}
