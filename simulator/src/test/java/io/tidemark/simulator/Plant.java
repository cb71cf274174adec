package io.tidemark.simulator;

import io.tidemark.simulator.check.Promise;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A bug, kept as a patch in {@code src/test/resources/plants} and never in the engine. It is
 * compiled into a folder of its own, and runs with a private copy of all Tidemark's classes.
 *
 * <pre>
 * # What the bug is.
 * breaks: RIGHT_ANSWERS|NOT_EARLY
 * needs: CRASH (optional: seeds without one of these faults or sequences are skipped)
 * story: lane.HistoryTransferTest aMethod (instead of those two, for a bug that chance would not find)
 * file: engine owner/Shard.java (if the lines have left this file, all of the module is searched)
 * - a line to find, without its indent
 * + what takes its place
 * </pre>
 */
record Plant(String name, List<String> lines) {
  private static final Path PLANTS = Path.of("src/test/resources/plants");

  /** With {@code -Dplants=REGEX}, only those of such names. */
  static List<Plant> all() throws IOException {
    List<Plant> plants = new ArrayList<>();
    try (Stream<Path> files = Files.list(PLANTS)) {
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString();
        if (name.matches(System.getProperty("plants", ".*"))) {
          plants.add(new Plant(name, Files.readAllLines(file)));
        }
      }
    }
    return plants;
  }

  static boolean exists(String name) {
    return Files.exists(PLANTS.resolve(name));
  }

  /** The promises that it may be caught breaking. A wrong final may first contradict another. */
  List<String> breaks() {
    List<String> promises = new ArrayList<>(choices("breaks: "));
    if (promises.contains(Promise.RIGHT_ANSWERS.name())) {
      promises.addAll(List.of(Promise.FINALS_NEVER_DIFFER.name(), Promise.COUNTED_ONCE.name()));
    }
    return promises;
  }

  List<String> needs() {
    return choices("needs: ");
  }

  /** The class and the method of the test that must catch it, or nothing if a seed must. */
  List<String> story() {
    return values(lines, "story: ").stream().flatMap(line -> Stream.of(line.split(" "))).toList();
  }

  private List<String> choices(String prefix) {
    return values(lines, prefix).stream().flatMap(line -> Stream.of(line.split("\\|"))).toList();
  }

  /** The classes of the patched system. */
  URLClassLoader grow(Path folder) throws IOException {
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", folder.toString()));
    for (Map.Entry<Path, String> source : patchedSources().entrySet()) {
      Path file = folder.resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException("The plant " + name + " no longer compiles:\n" + errors);
    }
    List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
    for (String entry : classPath.split(File.pathSeparator)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  /** The text of each patched file, by its path. It fails if a patch no longer applies. */
  Map<Path, String> patchedSources() throws IOException {
    Map<Path, String> sources = new TreeMap<>();
    String[] hunks = String.join("\n", lines).split("\nfile: ");
    for (String hunk : Arrays.copyOfRange(hunks, 1, hunks.length)) {
      List<String> hunkLines = hunk.lines().toList();
      Pattern old = inAnyLayout(values(hunkLines, "- "));
      Path file = fileWith(old, hunkLines.get(0));
      String source = sources.getOrDefault(file, Files.readString(file));
      long matches = old.matcher(source).results().count();
      if (matches != 1) {
        throw outdated(hunkLines.get(0), matches);
      }
      String replacement = String.join("\n", values(hunkLines, "+ "));
      sources.put(file, old.matcher(source).replaceFirst(Matcher.quoteReplacement(replacement)));
    }
    return sources;
  }

  /** White space does not matter, so that reformatting the engine uproots no plant. */
  private static Pattern inAnyLayout(List<String> lines) {
    return Pattern.compile(
        Arrays.stream(String.join(" ", lines).split("\\s+"))
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s+")));
  }

  /** The named file, or else the only one in its module to which the code can have moved. */
  private Path fileWith(Pattern code, String place) throws IOException {
    String[] moduleAndFile = place.split(" ");
    Path module = Path.of("..", moduleAndFile[0], "src/main/java/io/tidemark");
    Path named = module.resolve(moduleAndFile[1]);
    if (has(named, code)) {
      return named;
    }
    List<Path> found = new ArrayList<>();
    try (Stream<Path> files = Files.walk(module)) {
      for (Path file : files.toList()) {
        if (has(file, code)) {
          found.add(file);
        }
      }
    }
    if (found.size() != 1) {
      throw outdated(place, found.size());
    }
    return found.get(0);
  }

  private static boolean has(Path file, Pattern code) throws IOException {
    return Files.isRegularFile(file) && code.matcher(Files.readString(file)).find();
  }

  private IllegalStateException outdated(String place, long matches) {
    return new IllegalStateException(
        "The plant %s must match one place, but its lines for %s match %d. Bring it up to date."
            .formatted(name, place, matches));
  }

  private static List<String> values(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()).strip())
        .toList();
  }

  @Override
  public String toString() {
    return name;
  }
}
