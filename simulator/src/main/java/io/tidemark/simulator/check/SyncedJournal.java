package io.tidemark.simulator.check;

import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.testkit.world.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds entries in what one disk has synced of its lanes. A chunk stores an entry in another form,
 * perhaps compressed, so a search for its bytes does not find it there. It is instead read back
 * from a copy of the synced files, as it would be after a power cut.
 */
final class SyncedJournal {
  /** It serves for as long as none of those files changes. */
  private record Copy(List<SimulatedDisk.FileVersion> versions, SavedLane lane) {}

  private final SimulatedDisk disk;
  private final Map<Integer, Copy> copies = new HashMap<>();

  SyncedJournal(SimulatedDisk disk) {
    this.disk = disk;
  }

  boolean has(int lane, long number, LaneEntry entry) {
    try {
      Optional<SavedLane> saved = read(lane);
      return saved.isPresent()
          && saved
              .get()
              .entry(number)
              .filter(found -> Arrays.equals(found.entry().bytes(), entry.bytes()))
              .isPresent();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Which of those entries of a lane it has, by number. */
  BitSet entriesOf(int lane, Map<Integer, LaneEntry> entries) {
    try {
      BitSet found = new BitSet();
      Optional<SavedLane> saved = read(lane);
      if (saved.isEmpty()) {
        return found;
      }
      for (Map.Entry<Integer, LaneEntry> wanted : entries.entrySet()) {
        int number = wanted.getKey();
        byte[] bytes = wanted.getValue().bytes();
        found.set(
            number,
            saved
                .get()
                .entry(number)
                .filter(one -> Arrays.equals(one.entry().bytes(), bytes))
                .isPresent());
      }
      return found;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether an entry that reaches that time passes the test. The newest are tried first. */
  boolean hasEntry(int lane, long fromMicros, Predicate<LaneEntry> test) {
    try {
      Optional<SavedLane> saved = read(lane);
      for (Range range : saved.map(one -> one.ranges().newestFirst()).orElse(List.of())) {
        for (long number = range.until(); number > range.from(); number--) {
          Optional<LaneEntry> entry = saved.get().entry(number).map(StoredEntry::entry);
          if (entry.filter(test).isPresent()) {
            return true;
          } else if (entry.filter(one -> one.reachMicros() < fromMicros).isPresent()) {
            break;
          }
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The paths of the files in which a lane's entries can be. */
  static Predicate<String> filesOf(int lane) {
    String chunks = SeriesId.lane(lane).folder() + "/";
    return path -> path.startsWith("lanes/") || path.startsWith(chunks);
  }

  /** Empty if the disk has been emptied. */
  private Optional<SavedLane> read(int lane) throws IOException {
    Predicate<String> isOfLane = filesOf(lane);
    List<SimulatedDisk.FileVersion> versions = disk.syncedVersions(isOfLane);
    if (versions.stream().noneMatch(file -> file.path().equals("lanes/cluster"))) {
      return Optional.empty();
    }
    if (!copies.containsKey(lane) || !copies.get(lane).versions().equals(versions)) {
      copies.put(lane, new Copy(versions, JournalReader.open(disk.snapshot(isOfLane)).lane(lane)));
    }
    return Optional.of(copies.get(lane).lane());
  }
}
