package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The script {@code tidemark}, with a build that is there and a Java that only says its flags. */
class LauncherTest {
  @TempDir Path root;

  @Test
  void aWarningIsNotTakenForANodesFlags() throws Exception {
    assertThat(startNode("echo '[warning] no large pages'; echo -Dtidemark.processes=1 -Xmx1g"))
        .startsWith("0 started -Dtidemark.processes=1 -Xmx1g -cp");
  }

  @Test
  void aNodesCacheComesAfterItsClassPath() throws Exception {
    assertThat(startNode("echo -Dtidemark.processes=1; echo '@/my  lib/start.args'"))
        .endsWith("/* @/my  lib/start.args io.tidemark.cli.Main node\n");
  }

  @Test
  void aNodeDoesNotStartWithoutItsFlags() throws Exception {
    assertThat(startNode("echo 'no memory'; exit 1")).startsWith("75 ").contains("no memory");
  }

  @Test
  void javaHomeIsObeyedEvenIfItIsTooOld() throws Exception {
    startNode("");
    Map<String, String> home =
        Map.of("JAVA_HOME", root.resolve("jdk").toString(), "TIDEMARK_JAVA", "");
    Files.writeString(root.resolve("jdk/release"), "JAVA_VERSION=\"17\"");
    assertThat(launch("status", home)).startsWith("0 started");

    Files.writeString(root.resolve("jdk/release"), "JAVA_VERSION=\"11\"");
    assertThat(launch("status", home)).startsWith("1 ").contains("jdk is not Java 17 or newer");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void javaReadsItsArgumentsAsUtf8WithoutALocale() throws Exception {
    startNode("");
    Path java = root.resolve("jdk/bin/java");
    script(java, "echo $LC_ALL");

    assertThat(launch("get", Map.of("TIDEMARK_JAVA", java.toString(), "LC_ALL", "C")))
        .isEqualTo("0 C.UTF-8\n");
  }

  private String startNode(String flagsProgram) throws IOException, InterruptedException {
    Path bin = Files.createDirectories(root.resolve("jdk/bin"));
    Files.writeString(root.resolve("jdk/release"), "JAVA_VERSION=\"21\"");
    script(
        bin.resolve("java"),
        "case $* in *JvmFlags) " + flagsProgram + " ;; *) echo started \"$@\" ;; esac");
    script(bin.resolve("sha1sum"), "[ $# -gt 0 ] || cat >/dev/null; echo built");
    Files.createDirectories(root.resolve("target/dist/built"));
    Files.createDirectories(root.resolve("module/src/main"));
    Files.createFile(root.resolve("module/pom.xml"));
    Files.createFile(root.resolve("pom.xml"));
    Files.copy(Path.of("../tidemark"), root.resolve("tidemark"));
    return launch("node", Map.of("TIDEMARK_JAVA", bin.resolve("java").toString()));
  }

  private String launch(String verb, Map<String, String> variables)
      throws IOException, InterruptedException {
    var command =
        new ProcessBuilder("bash", root.resolve("tidemark").toString(), verb)
            .redirectErrorStream(true);
    command.environment().putAll(variables);
    command
        .environment()
        .put("PATH", root.resolve("jdk/bin") + File.pathSeparator + System.getenv("PATH"));
    Process process = command.start();
    String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return process.waitFor() + " " + said;
  }

  private static void script(Path path, String text) throws IOException {
    Files.writeString(path, "#!/bin/sh\n" + text + "\n");
    assertThat(path.toFile().setExecutable(true)).isTrue();
  }
}
