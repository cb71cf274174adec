package io.tidemark.lane.store;

import io.tidemark.host.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Saves incarnations on a disk that has no byte left for the journal, since no other holder of
 * three can restart until this one has saved its incarnation. Each is the name of an empty file,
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

  /** Blocks. */
  IncarnationNotes(HeldFile clusterFile, Worker worker) throws IOException {
    this.clusterFile = clusterFile;
    this.worker = worker;
    for (String name : clusterFile.disk().list(JournalSegment.FOLDER)) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        found.add(new Note(part(parts, 1), part(parts, 2), part(parts, 3), part(parts, 4)));
      }
    }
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
            clusterFile.disk().open(note.path()).close();
          }
          return true;
        },
        done,
        error -> done.accept(false));
  }

  /** For those that the journal has synced. One that stays is found again at a start. */
  public void delete(List<Note> notes) {
    worker.attempt(
        () -> {
          clusterFile.requireFolder();
          for (Note note : notes) {
            clusterFile.disk().delete(note.path());
          }
          return true;
        },
        deleted -> {},
        error -> {});
  }
}
