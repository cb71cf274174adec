package io.tidemark.owner.state;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.Identities;
import io.tidemark.event.Event;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The remembered copies that may be of one event, as they stood at one moment, for a job to read.
 */
public final class KnownCopies {
  /** A saved copy, and whether this owner knows that it counts. */
  public record Copy(Event event, boolean counts) {
    public long earliest() {
      return event.savedStamp().earliest();
    }
  }

  private final Event wanted;
  private final long identity;
  private final List<Copy> inMemory = new ArrayList<>();
  private final List<CopyPlace> onDisk = new ArrayList<>();
  private final List<CopyPlace> places;
  private final KeptPages kept;
  private final long exactFromMicros;
  private final boolean isWithheld;

  KnownCopies(PartitionState state, Event wanted) {
    this.wanted = wanted;
    this.identity = RecentIds.identity(state.hash, columnsOf(wanted), 0);
    this.places = state.placesOf(identity, Micros.BEGINNING, Micros.NEVER);
    this.exactFromMicros = state.exactFromMicros();
    for (CopyPlace place : places) {
      if (place.isInMemory()) {
        inMemory.add(copyOf(SavedCopy.at(place)));
      } else {
        onDisk.add(place);
      }
    }
    this.isWithheld = places.stream().anyMatch(state::withholds);
    this.kept = state.keptAt(onDisk);
  }

  /** One row, with the event's key, kind and id. */
  private static EventColumns columnsOf(Event event) {
    EventColumns columns = new EventColumns();
    columns.add(event.withStamp(new Stamp(0, 0)));
    return columns;
  }

  /** As {@link EventPage#identities}. */
  public static long identityOf(Event event) {
    long[] identity = new long[1];
    new Identities().fill(columnsOf(event), 0, 1, identity);
    return identity[0];
  }

  public static boolean isSameEvent(Event one, Event other) {
    return one.kind() == other.kind()
        && one.id().equals(other.id())
        && one.key().equals(other.key());
  }

  private Copy copyOf(SavedCopy copy) {
    return new Copy(
        copy.events().event(copy.row()), copy.counts() && copy.place().window() >= exactFromMicros);
  }

  /** How many there are. Any of them may turn out to be of another event. */
  public int size() {
    return places.size();
  }

  /** Whether one is marked as dropped, but may yet count. */
  public boolean isWithheld() {
    return isWithheld;
  }

  /** False only if the page holds none of them, however its window is cut into pages. */
  public boolean mayBeIn(PageView view) {
    return places.stream()
        .anyMatch(
            place ->
                place.window() == view.window()
                    && place.mayStartIn(view.earliest(), view.lastEarliest()));
  }

  public List<Copy> read(Archive archive) throws DamagedException {
    long[] identities = new long[onDisk.size()];
    Arrays.fill(identities, identity);
    List<Copy> copies = new ArrayList<>(inMemory);
    for (SavedCopy copy : SavedCopy.read(archive, kept, onDisk, identities)) {
      copies.add(copyOf(copy));
    }
    copies.removeIf(copy -> !isSameEvent(copy.event(), wanted));
    return copies;
  }
}
