package io.tidemark.cli.use;

import static java.util.stream.Collectors.toSet;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All that senders have told the cluster of one file, and what follows from it.
 *
 * <p>A sender says which events it will send, and with which {@code sent}, before it sends them. So
 * their copies are stamped between that entry's time, less one uncertainty, and a horizon after its
 * {@code sent}.
 *
 * <p>Any token can write any entry. So only the reader's own say what is saved. Those of other
 * tokens only say where to look.
 *
 * @param nowMicros by the node that answered
 * @param losses how many losses have been accepted
 * @param token the name of the reader's
 * @param entries oldest first
 */
record FileHistory(long nowMicros, long losses, String token, List<Entry> entries) {
  static final FileHistory NONE = new FileHistory(0, 0, "", List.of());

  record Entry(long timeMicros, String token, FileProgress progress) {
    /** Whether an event that is sent under both entries surely counts once. */
    boolean countsOnceWith(Entry other, Settings settings) {
      long spanMicros =
          Math.max(progress.sent(), other.progress.sent()) - Math.min(timeMicros, other.timeMicros);
      return progress.sent() == other.progress.sent()
          || spanMicros + settings.maxUncertaintyMicros() <= settings.horizonMicros();
    }
  }

  /** The round that a sender goes on with, or begins. */
  long roundFor(SentFile file, boolean again) {
    if (again) {
      return newestRound(entries.stream()) + 1;
    }
    List<Entry> same = where(one -> one.events() == file.events()).toList();
    long own = newestRound(same.stream().filter(this::isOwn));
    return own >= 0 ? own : Math.max(0, newestRound(same.stream()));
  }

  private static long newestRound(Stream<Entry> among) {
    return among.mapToLong(entry -> entry.progress().round()).max().orElse(-1);
  }

  /**
   * An entry of a token that has sent the file, but not in this round, which the reader has not
   * joined either. The round may then be a false one, and to send in it would count the file again.
   */
  Optional<Entry> outsideOf(SentFile file, long round) {
    Set<String> joined = of(file, round).stream().map(Entry::token).collect(toSet());
    return joined.isEmpty() || joined.contains(token)
        ? Optional.empty()
        : where(one -> one.events() == file.events())
            .filter(other -> !joined.contains(other.token()))
            .findFirst();
  }

  boolean isOwn(Entry entry) {
    return entry.token().equals(token);
  }

  /** Ids are used again, so a false claim can point at the events of another file or round. */
  boolean isOfRound(Event copy, Event event, SentFile file, long round, Settings settings) {
    long beganMicros = of(file, round).get(0).timeMicros();
    return copy.savedStamp().latest() + settings.maxUncertaintyMicros() >= beganMicros
        && copy.amount() == event.amount()
        && Objects.equals(copy.device(), event.device())
        && copy.fields().equals(event.fields());
  }

  /** An entry that shows the file to have been sent as other events, and not yet again. */
  Optional<Entry> withOtherOptions(SentFile file, long round) {
    return savedBefore(file, round) == file.count()
        ? Optional.empty()
        : where(one -> one.events() != file.events())
            .filter(other -> other.progress().round() == round || of(file, round).isEmpty())
            .findFirst();
  }

  List<Entry> of(SentFile file, long round) {
    return where(one -> one.events() == file.events() && one.round() == round).toList();
  }

  /** All events before this one are saved. */
  long savedBefore(SentFile file, long round) {
    return of(file, round).stream()
        .filter(this::isOwn)
        .map(Entry::progress)
        .filter(one -> one.losses() == losses)
        .mapToLong(one -> Math.min(one.saved(), file.count()))
        .max()
        .orElse(0);
  }

  /** The entries whose copies might count beside those of the given one. */
  List<Entry> rivalsOf(Entry own, SentFile file, Settings settings) {
    FileProgress planned = own.progress();
    return of(file, planned.round()).stream()
        .filter(
            one ->
                Math.max(one.progress().from(), planned.from())
                    < Math.min(one.progress().to(), planned.to()))
        .filter(one -> !one.countsOnceWith(own, settings))
        .toList();
  }

  /** From when on the file's ids make new events, and are no repeats of an earlier round's. */
  long idsFreeFromMicros(SentFile file, long round, Settings settings) {
    return where(one -> one.ids() == file.ids() && one.round() < round && one.from() < one.to())
        .mapToLong(entry -> entry.progress().sent())
        .map(sent -> sent + 3 * settings.horizonMicros() + settings.maxUncertaintyMicros())
        .max()
        .orElse(Micros.BEGINNING);
  }

  private Stream<Entry> where(Predicate<FileProgress> wanted) {
    return entries.stream().filter(entry -> wanted.test(entry.progress()));
  }
}
