package io.tidemark.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Boundary;
import io.tidemark.history.Hash;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Commits to every event that a cluster had saved before a frontier, and to its fields and views.
 *
 * <p>A lane's hashes form a chain, so the hash after one entry commits to all before it. A lane's
 * <em>mark</em> is its first entry that has reached the frontier. Anyone can find the marks again,
 * so the text has only one hash of them all. It spells a hash out only where a chain breaks off,
 * since {@code keep} will one day remove that place.
 *
 * @param digest of the marks, of the settings that decide results, and of the rest of the text
 * @param groups a few digits for the marks of each group of lanes. They only help to name a lane
 * @param removedReachMicros that of the closed lanes which {@code keep} had already removed
 */
record Checkpoint(
    String clusterId,
    long frontierMicros,
    String digest,
    List<String> groups,
    List<ChainEnd> ends,
    long removedReachMicros,
    Statements statements) {
  static final int GROUPS = 16;

  private static final String TITLE = "tidemark-checkpoint";
  private static final int MAX_BYTES = 16 << 20;

  /**
   * Where a lane's chain breaks off: the lane was closed, or the loss of the next entries was
   * accepted.
   *
   * @param resumesAt the position of the next entry, or {@code NEVER}
   */
  record ChainEnd(int lane, long position, long resumesAt, long reachMicros, String hash) {
    ChainEnd(int lane, Boundary end, long resumesAt) {
      this(lane, end.position(), resumesAt, end.reachMicros(), end.hash().toString());
    }

    boolean isAt(Boundary boundary) {
      return equals(new ChainEnd(lane, boundary, resumesAt));
    }

    boolean closesLane() {
      return resumesAt == Micros.NEVER;
    }

    String toLine() {
      String place =
          closesLane()
              ? "closed " + lane + " " + position
              : "lost " + lane + " " + position + " " + resumesAt;
      return place + " " + reachMicros + " " + hash;
    }
  }

  /**
   * The first so many scripts of SQL that the cluster accepted. Events have their fields by
   * position, so only these say what each is called, and what the views were.
   */
  record Statements(int count, String hash) {
    static final Statements NONE = of(List.of());

    static Statements of(List<Proposal> accepted) {
      WireWriter out = new WireWriter().list(accepted, (to, one) -> one.writeTo(to));
      return new Statements(accepted.size(), Hash.of(out.array(), 0, out.size()).toString());
    }

    /** No event before the frontier has a field that a later one adds. */
    static List<Proposal> before(long frontierMicros, Layout layout) {
      return layout.history().stream()
          .filter(one -> one.change() instanceof MemberChange.Define)
          .takeWhile(one -> one.timeMicros() < frontierMicros)
          .toList();
    }
  }

  /** {@code marks} are the boundaries after those of the lanes that were open at the frontier. */
  static Checkpoint of(
      String clusterId,
      Settings settings,
      long frontierMicros,
      SortedMap<Integer, Boundary> marks,
      List<ChainEnd> ends,
      long removedReachMicros,
      Statements statements) {
    List<String> texts = new ArrayList<>();
    marks.forEach(
        (lane, mark) -> {
          while (texts.size() <= lane % GROUPS) {
            texts.add("");
          }
          texts.set(lane % GROUPS, texts.get(lane % GROUPS) + lane + " " + mark.hash() + "\n");
        });
    List<String> groups = texts.stream().map(text -> sha256(text).substring(0, 4)).toList();

    String rules =
        Stream.of(
                settings.windowMicros(),
                settings.withinMicros(),
                settings.maxUncertaintyMicros(),
                settings.horizonMicros(),
                settings.matchDevice())
            .map(String::valueOf)
            .collect(Collectors.joining(" ", "", "\n"));
    String rest =
        new Checkpoint(clusterId, frontierMicros, "", groups, ends, removedReachMicros, statements)
            .toText();
    return new Checkpoint(
        clusterId,
        frontierMicros,
        sha256(rest + rules + String.join("", texts)),
        groups,
        ends,
        removedReachMicros,
        statements);
  }

  String toText() {
    List<String> lines =
        new ArrayList<>(
            List.of(
                TITLE + " " + Format.CHECKPOINT.version(),
                "cluster " + URLEncoder.encode(clusterId, UTF_8),
                "frontier " + frontierMicros,
                "sha256 " + digest,
                "lanes " + String.join(" ", groups)));
    if (statements.count() > 0) {
      lines.add("statements " + statements.count() + " " + statements.hash());
    }
    ends.forEach(end -> lines.add(end.toLine()));
    if (removedReachMicros > Micros.BEGINNING) {
      lines.add("removed " + removedReachMicros);
    }
    return String.join("\n", lines) + "\n";
  }

  /** Reads what {@code checkpoint} has printed, with or without {@code --json}. */
  static Checkpoint read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      String text = new String(in.readNBytes(MAX_BYTES), UTF_8).strip();
      return parse(
          text.startsWith("{") ? AuditCommand.JSON.readTree(text).path("text").asText() : text);
    } catch (IllegalArgumentException | JacksonException e) {
      throw new SetupException(
          "%s is not what `tidemark checkpoint` prints. %s".formatted(file, e.getMessage()), e);
    } catch (IOException e) {
      throw new SetupException("Can't read the checkpoint " + file + ".", e);
    }
  }

  static Checkpoint parse(String text) {
    Deque<String[]> lines =
        new ArrayDeque<>(
            text.lines()
                .filter(line -> !line.isBlank())
                .map(line -> line.strip().split("\\s+", -1))
                .toList());
    String version = take(lines, TITLE, 1)[1];
    if (!Format.CHECKPOINT.reads(Long.parseLong(version))) {
      throw new IllegalArgumentException(
          "It has format " + version + ". Run the release that wrote it.");
    }
    String cluster =
        URLDecoder.decode(
            Arrays.stream(take(lines, "cluster", -1)).skip(1).collect(Collectors.joining(" ")),
            UTF_8);
    long frontierMicros = Long.parseLong(take(lines, "frontier", 1)[1]);
    String digest = take(lines, "sha256", 1)[1];
    List<String> groups = Arrays.stream(take(lines, "lanes", -1)).skip(1).toList();
    Statements statements = Statements.NONE;
    if (!lines.isEmpty() && lines.element()[0].equals("statements")) {
      String[] words = take(lines, "statements", 2);
      statements = new Statements(Integer.parseInt(words[1]), words[2]);
      if (statements.count() < 1) {
        throw new IllegalArgumentException("Its line 'statements' counts none.");
      }
    }

    List<ChainEnd> ends = new ArrayList<>();
    long removedReachMicros = Micros.BEGINNING;
    while (!lines.isEmpty()) {
      if (lines.element()[0].equals("removed")) {
        removedReachMicros = Long.parseLong(take(lines, "removed", 1)[1]);
        continue;
      }
      boolean isClosed = lines.element()[0].equals("closed");
      String[] words = isClosed ? take(lines, "closed", 4) : take(lines, "lost", 5);
      ends.add(
          new ChainEnd(
              Integer.parseInt(words[1]),
              Long.parseLong(words[2]),
              isClosed ? Micros.NEVER : Long.parseLong(words[3]),
              Long.parseLong(words[words.length - 2]),
              words[words.length - 1]));
    }
    return new Checkpoint(
        cluster, frontierMicros, digest, groups, ends, removedReachMicros, statements);
  }

  /** The next line, which must have that name and so many values, or any number for -1. */
  private static String[] take(Deque<String[]> lines, String name, int values) {
    String[] words = lines.poll();
    if (words == null || !words[0].equals(name) || (values >= 0 && words.length != 1 + values)) {
      throw new IllegalArgumentException("Its line '" + name + "' is missing or cut off.");
    }
    return words;
  }

  private static String sha256(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Hash.of(bytes, 0, bytes.length).toString();
  }
}
