package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.KeyHash;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The topics that tasks of this name were still waiting for when they stopped. The tasks that
 * remain keep their own holds back while such a topic exists and has none. So a task that comes
 * back finds it covered, and a pattern that was given up delays nothing by itself.
 *
 * <p>A task spells their pattern in the names of holds that lie in the far future. Those stop no
 * frontier, and lapse after a horizon, as the hold did that they replace. A name is {@code
 * SHARED~CHECKSUM.PART.TEXT}, with the text in Base64.
 */
final class LeftTopics {
  /** What one task has left: the name of its {@link TopicsHold}, and the pattern in its place. */
  record Note(String hold, String pattern) {}

  private record NoteOnNode(int node, Note note) {}

  /** A hold's name has at most 64 characters. */
  private static final int PART_LENGTH = 29;

  /** They count against the token's limit, and must leave room for the next task's holds. */
  private static final int MAX_PARTS = 64;

  private static final int CHECKSUM_LENGTH = 8;

  private final TidemarkClient client;
  private final String prefix;
  private final Map<Integer, CompletableFuture<?>> asking = new HashMap<>();
  private final Map<Integer, List<String>> namesByNode = new HashMap<>();
  private final Set<Integer> silent = new HashSet<>();
  private final Set<NoteOnNode> judged = new HashSet<>();

  LeftTopics(TidemarkClient client, String sharedName) {
    this.client = client;
    this.prefix = sharedName + "~";
  }

  /** False if the pattern is too long. It does not wait, but a node takes later calls after it. */
  boolean leave(int[] nodes, Note note) {
    List<String> names = spell(prefix, note);
    if (names.size() > MAX_PARTS) {
      return false;
    }
    // After its restart, a node soon drops a hold that was set only once.
    for (int time = 0; time < 2; time++) {
      for (int node : nodes) {
        for (String name : names) {
          var unused = client.hold(node, name, Micros.NEVER);
        }
      }
    }
    return true;
  }

  /** Does not wait. It asks them all, since any may have been away at a stop, or lost its disk. */
  void refresh(int[] nodes) {
    keepOnly(IntStream.of(nodes).boxed().collect(toSet()));
    for (int node : nodes) {
      CompletableFuture<?> last = asking.get(node);
      if (last == null || last.isDone()) {
        var call = client.listHolds(node, prefix).orTimeout(1, TimeUnit.SECONDS);
        asking.put(node, call.whenComplete((names, failure) -> take(node, names)));
      }
    }
  }

  private synchronized void keepOnly(Set<Integer> nodes) {
    namesByNode.keySet().retainAll(nodes);
  }

  /** What a silent node has said counts until another answers. Nobody could lift it there. */
  private synchronized void take(int node, @Nullable List<String> names) {
    if (names == null) {
      silent.add(node);
    } else {
      silent.remove(node);
      namesByNode.put(node, names);
      namesByNode.keySet().removeAll(silent);
    }
  }

  private synchronized List<Note> notes() {
    return read(prefix, namesByNode.values().stream().flatMap(List::stream).distinct().toList());
  }

  /**
   * Gives each node that lacks a note, and the hold whose lift it must have missed with that. It
   * judges each once, since the task may have come back for its hold before the note lapses.
   */
  synchronized void forEachMissedLift(BiConsumer<Integer, String> lift) {
    List<Note> notes = notes();
    judged.removeIf(one -> !notes.contains(one.note()));
    for (Note note : notes) {
      List<String> parts = spell(prefix, note);
      namesByNode.forEach(
          (node, names) -> {
            if (judged.add(new NoteOnNode(node, note)) && !names.containsAll(parts)) {
              lift.accept(node, note.hold());
            }
          });
    }
  }

  /** Matches their names. Empty if there are none. For any thread. */
  Optional<Predicate<String>> matcher() {
    return notes().stream()
        .map(note -> Pattern.compile(note.pattern()).asMatchPredicate())
        .reduce(Predicate::or);
  }

  static List<String> spell(String prefix, Note note) {
    byte[] bytes = (note.hold() + " " + note.pattern()).getBytes(UTF_8);
    String text = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    List<String> names = new ArrayList<>();
    for (int from = 0; from < text.length(); from += PART_LENGTH) {
      String part = text.substring(from, Math.min(text.length(), from + PART_LENGTH));
      names.add("%s%s.%02x.%s".formatted(prefix, checksumOf(text), names.size(), part));
    }
    return names;
  }

  /** Leaves out a note of which a part is missing. */
  static List<Note> read(String prefix, List<String> names) {
    List<Note> whole = new ArrayList<>();
    names.stream()
        .sorted()
        .map(name -> name.substring(prefix.length()).split("\\."))
        .filter(fields -> fields.length == 3)
        .collect(groupingBy(fields -> fields[0], mapping(fields -> fields[2], joining())))
        .forEach(
            (checksum, text) -> {
              if (checksum.equals(checksumOf(text))) {
                String both = new String(Base64.getUrlDecoder().decode(text), UTF_8);
                int space = both.indexOf(' ');
                whole.add(new Note(both.substring(0, space), both.substring(space + 1)));
              }
            });
    return whole;
  }

  private static String checksumOf(String text) {
    return "%016x".formatted(KeyHash.hash(text)).substring(0, CHECKSUM_LENGTH);
  }
}
