package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tidemark.cli.operate.OperatorCalls.Outcome;
import io.tidemark.server.runtime.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The chart, with a cluster file for the namespace payments. Tests are skipped without helm. */
final class HelmChart {
  static final String FOLDER = "../release/helm";

  private final Path dir;

  /** Each of {@code nodes} is its region's name and its number there. */
  HelmChart(Path dir, String... nodes) {
    require("helm");
    this.dir = dir;
    String hosts =
        Stream.of(nodes)
            .map(node -> hostOf(node) + "@" + node.replaceFirst("-\\d+$", ""))
            .collect(Collectors.joining(","));
    succeed(
        "init", "--dir", dir, "--data=/var/lib/tidemark", "--clock-bound=50ms", "--hosts", hosts);
  }

  static String hostOf(String node) {
    return node + ".tidemark.payments.svc.cluster.local";
  }

  static void require(String program) {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, program))),
        program + " is not installed");
  }

  Path clusterFile() {
    return dir.resolve(ClusterFile.NAME);
  }

  /** The only Kubernetes that the programs of a test can find is one that is described here. */
  Path kubeconfig() {
    return dir.resolve("kubeconfig");
  }

  ProcessBuilder program(List<String> words) {
    var builder = new ProcessBuilder(words);
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().put("HOME", dir.toString());
    builder.environment().put("KUBECONFIG", kubeconfig().toString());
    return builder;
  }

  Outcome run(List<String> words) throws IOException, InterruptedException {
    Path err = dir.resolve("err");
    Process process = program(words).redirectError(err.toFile()).start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), out, Files.readString(err));
  }

  Outcome helm(String command, String... options) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(List.of(("helm " + command).split(" ", -1)));
    words.addAll(
        List.of(
            FOLDER,
            "--namespace=payments",
            "--set-file=clusterFile=" + clusterFile(),
            "--set=image.repository=registry.invalid/tidemark"));
    words.addAll(List.of(options));
    return run(words);
  }

  /** The StatefulSet of that name, as it is rendered. */
  JsonNode statefulSet(String name, String... options) throws IOException, InterruptedException {
    Outcome rendered = helm("template", options);
    assertThat(rendered.exit()).as(rendered.err()).isZero();
    var reader = new YAMLMapper().readerFor(JsonNode.class);
    try (var documents = reader.<JsonNode>readValues(rendered.out())) {
      return documents.readAll().stream()
          .filter(one -> one != null && one.path("kind").asText().equals("StatefulSet"))
          .filter(one -> one.at("/metadata/name").asText().equals(name))
          .findFirst()
          .orElseThrow();
    }
  }
}
