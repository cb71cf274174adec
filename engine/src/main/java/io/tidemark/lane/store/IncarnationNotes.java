package io.tidemark.lane.store;

import io.tidemark.host.Markers;
import io.tidemark.host.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Saves incarnations on a disk that has no byte left for the journal, since no other holder of
 * three can restart until this one has saved its incarnation. Each is one of the {@link Markers},
 * {@code lanes/incarnation-LANE-NODE-NUMBER-NONCE}, which stays until the journal has it too.
 */
public final class IncarnationNotes {
  /** An int that is not negative, in hexadecimal. */
  private static final String PART = "-([0-7]?[0-9a-f]{1,7})";

  private static final Pattern NAME = Pattern.compile("incarnation" + PART.repeat(4));

  /** One node's incarnation in one lane. No part is negative. */
  public record Note(int lane, int node, int number, int nonce) {
    private String path() {
      return "%s/incarnation-%x-%x-%x-%x"
          .formatted(JournalSegment.FOLDER, lane, node, number, nonce);
    }
  }

  private final HeldFile clusterFile;
  private final Worker worker;
  private final List<Note> found = new ArrayList<>();

  /** After the start, only the worker uses it. */
  private final Set<Note> onDisk = new LinkedHashSet<>();

  /** Blocks. */
  IncarnationNotes(HeldFile clusterFile, Worker worker) throws IOException {
    this.clusterFile = clusterFile;
    this.worker = worker;
    for (String name : Markers.list(clusterFile.disk(), JournalSegment.FOLDER)) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        found.add(new Note(part(parts, 1), part(parts, 2), part(parts, 3), part(parts, 4)));
      }
    }
    onDisk.addAll(found);
  }

  private static int part(Matcher parts, int index) {
    return Integer.parseInt(parts.group(index), 16);
  }

  /** Those that earlier processes have left. */
  public List<Note> foundAtStart(int lane) {
    return found.stream().filter(note -> note.lane() == lane).toList();
  }

  /** Tries once, and says whether all are durable. */
  public void write(List<Note> notes, Consumer<Boolean> done) {
    worker.attempt(
        () -> {
          clusterFile.requireFolder();
          for (Note note : notes) {
            Markers.add(clusterFile.disk(), note.path());
            removeEarlier(note);
          }
          return true;
        },
        done,
        error -> done.accept(false));
  }

  /** So that a node which keeps restarting does not use up the room. */
  private void removeEarlier(Note saved) throws IOException {
    onDisk.add(saved);
    for (Note note : List.copyOf(onDisk)) {
      if (note.lane == saved.lane && note.node == saved.node && note.number < saved.number) {
        remove(note);
      }
    }
  }

  private void remove(Note note) throws IOException {
    Markers.remove(clusterFile.disk(), note.path());
    onDisk.remove(note);
  }

  /** For those that the journal has synced. One that stays is found again at a start. */
  public void delete(List<Note> notes) {
    worker.attempt(
        () -> {
          clusterFile.requireFolder();
          for (Note note : notes) {
            remove(note);
          }
          return true;
        },
        deleted -> {},
        error -> {});
  }
}
