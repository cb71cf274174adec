package io.tidemark.cli.use;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Names;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.input.EventReader;
import io.tidemark.input.EventReader.Mode;
import io.tidemark.input.InputMapping;
import io.tidemark.input.InputRow;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An input's rows. Those that no node of this cluster would take are faulty. */
final class SendableRows {
  /** The fault of a row that may be sound. */
  private static final String UNSURE =
      "No node is sure which fields the cluster has, so an unknown column may be one. Try again.";

  private final EventReader reader;
  private final ConfirmedFields fields;
  private final Settings settings;
  private final boolean live;

  SendableRows(InputStream in, InputMapping mapping, TidemarkClient client, boolean live)
      throws IOException {
    this.settings = client.layout().settings();
    this.live = live;
    fields = new ConfirmedFields(client);
    Set<Mode> modes =
        live ? Set.of(Mode.REFUSE_UNKNOWN_COLUMNS, Mode.LIVE) : Set.of(Mode.REFUSE_UNKNOWN_COLUMNS);
    InputStream begun = live ? awaitFirstByte(fields.watch(in)) : in;
    List<Field> known = fields.get();
    String doubt = fields.takeDoubt() ? "\n" + UNSURE : "";
    try {
      reader = new EventReader(begun, mapping, settings, known, modes);
    } catch (IllegalArgumentException e) {
      throw nothingSent(e, doubt);
    }
    reader.follow(fields::get);
  }

  /** A pipe's header may name fields that were added while the pipe was silent. */
  private static InputStream awaitFirstByte(InputStream in) throws IOException {
    InputStream buffered = new BufferedInputStream(in);
    buffered.mark(1);
    if (buffered.read() >= 0) {
      buffered.reset();
    }
    return buffered;
  }

  boolean isCsv() {
    return reader.hasHeader();
  }

  /** Null after the last. */
  @Nullable InputRow next() throws IOException {
    InputRow row = reader.next();
    if (fields.takeDoubt() && row instanceof InputRow.Faulty) {
      return new InputRow.Faulty(row.line(), row.id(), UNSURE);
    }
    if (!(row instanceof InputRow.Sound sound)) {
      return row;
    }
    // A pipe's times are left to the node, whose receipt has the contract's code for each fault.
    Optional<String> fault =
        Names.faultOf(sound.event()).or(() -> live ? Optional.empty() : timeFault(sound.event()));
    return fault.isEmpty() ? row : new InputRow.Faulty(row.line(), row.id(), fault.get());
  }

  static Receipt refusalFor(String fault) {
    return new Receipt.Refused(
        fault.equals(UNSURE) ? Refusal.UNAVAILABLE : Refusal.MALFORMED, fault);
  }

  /** What a node would answer, if the event's own time is over a horizon from the present. */
  Optional<Receipt> outsideHorizon(Event event, long nowMicros) {
    return outsideHorizon(event.sent(), nowMicros)
        .or(
            () ->
                outsideHorizon(event.stamp() == null ? null : event.stamp().earliest(), nowMicros));
  }

  private Optional<Receipt> outsideHorizon(@Nullable Long timeMicros, long nowMicros) {
    if (timeMicros == null || Math.abs(timeMicros - nowMicros) <= settings.horizonMicros()) {
      return Optional.empty();
    }
    String gap =
        "By this machine's clock, its time is over the horizon of "
            + Micros.format(settings.horizonMicros());
    return Optional.of(
        timeMicros < nowMicros
            ? new Receipt.Refused(
                Refusal.PAST_HORIZON,
                gap + " ago. It is too late to count this event, but `replay` takes any age.")
            : new Receipt.Refused(Refusal.IN_THE_FUTURE, gap + " ahead. Is its time zone right?"));
  }

  /** For a file that has been read to its end. */
  void requireNamedColumns() {
    try {
      reader.requireNamedColumns();
    } catch (IllegalArgumentException e) {
      throw nothingSent(e, "");
    }
  }

  private static SetupException nothingSent(IllegalArgumentException cause, String more) {
    return new SetupException(cause.getMessage() + more + "\nNothing was sent.", cause);
  }

  /** What every node would refuse, whatever its clock says. */
  private Optional<String> timeFault(Event event) {
    Stamp stamp = event.stamp();
    if (stamp != null && stamp.uncertainty() > settings.maxUncertaintyMicros()) {
      return Optional.of(
          "The stamp is %s wide; the cluster's max_uncertainty is %s."
              .formatted(
                  Micros.format(stamp.uncertainty()),
                  Micros.format(settings.maxUncertaintyMicros())));
    }
    return Optional.ofNullable(event.sent())
        .flatMap(Micros::mistakenUnit)
        .or(() -> Optional.ofNullable(stamp).map(Stamp::midpoint).flatMap(Micros::mistakenUnit))
        .map(unit -> "Its time looks like " + unit + ". Give microseconds, or ISO 8601.");
  }
}
