package io.tidemark.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.cli.Main;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.objectweb.asm.Type;
import picocli.CommandLine;

/** Programs for an earlier release keep working. {@code RecordedClustersTest} repeats its reads. */
class OlderProgramsTest {
  /** A break of 0.4.0, which CHANGELOG.md lists. */
  private static final Pattern REPLACED_BY_RECOVER =
      Pattern.compile("^(adopt|restore) .*|(?<=^members remove) --accept-loss");

  @TempDir private Path dir;

  static List<Path> releases() throws IOException {
    try (Stream<Path> folders = Files.list(RecordedCluster.RELEASES)) {
      return folders.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void theJavaApiHasLostNoMemberAndAListenerNeedsNoNewMethod(Path release) throws Exception {
    List<String> old = Files.readAllLines(release.resolve("java-api.txt"));
    List<String> members = new ArrayList<>();
    for (String name : old.stream().map(line -> line.split(" ", -1)[0]).distinct().toList()) {
      Class<?> type = Class.forName(name);
      Stream.of(type.getFields())
          .forEach(
              one ->
                  members.add(
                      name + " " + one.getName() + " " + Type.getDescriptor(one.getType())));
      Stream.of(type.getConstructors())
          .forEach(one -> members.add(name + " <init> " + Type.getConstructorDescriptor(one)));
      for (Method method : type.getMethods()) {
        String line = name + " " + method.getName() + " " + Type.getMethodDescriptor(method);
        members.add(line);
        if (Modifier.isAbstract(method.getModifiers()) && !type.isSealed()) {
          assertThat(old.contains(line + " abstract")).as("programs implement %s", line).isTrue();
        }
      }
    }

    assertThat(
            old.stream()
                .map(line -> line.replace(" abstract", ""))
                .filter(line -> !members.contains(line)))
        .as("what the API has lost")
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("releases")
  void everyCommandStillTakesItsOptions(Path release) throws IOException {
    CommandLine tidemark = Main.commandLine();
    for (String line : Files.readAllLines(release.resolve("commands.txt"))) {
      CommandLine command = tidemark;
      String kept = REPLACED_BY_RECOVER.matcher(line).replaceAll("");
      for (String word : kept.isEmpty() ? new String[0] : kept.split(" ", -1)) {
        if (word.startsWith("--")) {
          assertThat(command.getCommandSpec().optionsMap()).as(line).containsKey(word);
        } else {
          assertThat(command.getSubcommands()).as(line).containsKey(word);
          command = command.getSubcommands().get(word);
        }
      }
    }
  }

  @Tag("slow")
  @Timeout(300)
  @ParameterizedTest
  @MethodSource("releases")
  void itsExamplesRunUnchanged(Path release) throws Exception {
    try (FileSystem zip = FileSystems.newFileSystem(release.resolve("examples.zip"));
        Stream<Path> files = Files.list(zip.getPath(""))) {
      for (Path file : files.toList()) {
        Files.copy(file, dir.resolve(file.toString()));
      }
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");

    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady()) {
      String node = cluster.address(0);
      assertThat(run(java, "-cp", classes, "SendAndWatch.java", node))
          .contains("corner-shop", "4200");
      assertThat(
              run(java, "-cp", classes, Main.class.getName(), "send", "--url", node, "events.csv"))
          .containsPattern("Saved (\\d+) of \\1 events");
      assumeTrue(
          run("sh", "-c", "command -v curl; command -v python3; true").lines().count() == 2,
          "curl or python3 is not installed");
      assertThat(run("sh", "quickstart.sh", node))
          .contains("\"final\",\"count\":1,\"sum\":1200", "\"signal\":\"s1\"");
      assertThat(run("python3", "quickstart.py", node))
          .endsWith("3 authorizations are final, for 4200 cents.\n");
    }
  }

  private String run(String... command) throws Exception {
    Path output = dir.resolve("output");
    var program = new ProcessBuilder(command);
    // As if the Python client of this build were installed.
    program.environment().put("PYTHONPATH", Path.of("../python").toAbsolutePath().toString());
    program.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    int exit =
        program
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start()
            .waitFor();
    assertThat(exit).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }
}
