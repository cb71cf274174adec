package io.tidemark.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sizes that a user's flags give the heap. Each has several spellings, some of which depend on
 * the machine or the container, so a JVM is asked what it makes of them.
 */
record ChosenHeap(OptionalLong maxMib, OptionalLong startMib) {
  static final Predicate<String> SETS_MAX =
      Pattern.compile("-Xmx.*|-XX:(MaxHeapSize|MaxRAM|MaxRAMPercentage)=.*").asMatchPredicate();
  private static final Predicate<String> SETS_START =
      Pattern.compile("-Xms.*|-XX:(InitialHeapSize|MinHeapSize|InitialRAMPercentage)=.*")
          .asMatchPredicate();

  static ChosenHeap of(List<String> flags) {
    List<String> sizes = flags.stream().filter(SETS_MAX.or(SETS_START)).toList();
    String said = sizes.isEmpty() ? "" : askJvm(sizes);
    return new ChosenHeap(
        sizes.stream().anyMatch(SETS_MAX) ? mib("MaxHeapSize", said, sizes) : OptionalLong.empty(),
        sizes.stream().anyMatch(SETS_START)
            ? mib("InitialHeapSize", said, sizes)
            : OptionalLong.empty());
  }

  private static String askJvm(List<String> flags) {
    List<String> command = new ArrayList<>(flags);
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));
    var jvm = new ProcessBuilder(command).redirectErrorStream(true);
    JvmFlags.JAVA_VARIABLES.forEach(jvm.environment()::remove);
    try (var output = jvm.start().getInputStream()) {
      return new String(output.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static OptionalLong mib(String name, String said, List<String> flags) {
    Matcher size = Pattern.compile("\\b" + name + " += (\\d+)").matcher(said);
    if (!size.find()) {
      throw new SetupException("Java refuses the heap flags " + flags + ": " + said.strip());
    }
    return OptionalLong.of(Long.parseLong(size.group(1)) >> 20);
  }
}
