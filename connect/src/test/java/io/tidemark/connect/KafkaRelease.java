package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.apache.kafka.connect.storage.Converter;

/**
 * A version of Kafka as a user installs it: its own jars from Maven Central, and plugins that each
 * have a class loader of their own.
 */
record KafkaRelease(String classPath, Path plugins) {
  private static final String POM =
      """
      <project><modelVersion>4.0.0</modelVersion>
      <groupId>test</groupId><artifactId>kafka</artifactId><version>1</version><dependencies>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>1.7.36</version></dependency>
      <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>%1$s</version></dependency>
      <dependency><groupId>org.apache.kafka</groupId><artifactId>connect-runtime</artifactId><version>%1$s</version></dependency>
      </dependencies></project>
      """;

  private static final Pattern OF_THE_PLUGIN =
      Pattern.compile(
          ".*(/(connect|kafka|json|client|protocol)/target/(classes|[^/]*[0-9T]\\.jar)"
              + "|/(hash4j|jackson-core|netty-(buffer|codec-base|common|handler|resolver|transport|transport-native-unix-common))-[0-9][^/]*\\.jar)");

  static KafkaRelease fetch(String version, Path dir) throws Exception {
    Files.createDirectories(dir);
    Files.writeString(dir.resolve("pom.xml"), POM.formatted(version));
    maven(dir, "dependency:copy-dependencies", "-DoutputDirectory=libs");
    pack(dir.resolve("libs/process.jar"), KafkaProcess.class);
    return new KafkaRelease(
        dir.resolve("libs") + "/*", Files.createDirectory(dir.resolve("plugins")));
  }

  /** The plugin, of the classes under test. */
  void installTidemark() throws IOException {
    Path plugin = Files.createDirectory(plugins.resolve("tidemark"));
    int count = 0;
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      if (OF_THE_PLUGIN.matcher(entry).matches()) {
        Path jar = plugin.resolve(count++ + ".jar");
        if (entry.endsWith(".jar")) {
          Files.copy(Path.of(entry), jar);
        } else {
          jar("cf", jar.toString(), "-C", entry, ".");
        }
      }
    }
  }

  void installConverter(Class<? extends Converter> type) throws Exception {
    Path services = Files.createDirectories(plugins.resolveSibling("manifest/META-INF/services"));
    Files.writeString(services.resolve(Converter.class.getName()), type.getName());
    Path jar = Files.createDirectory(plugins.resolve("converter")).resolve("converter.jar");
    pack(jar, type);
    jar("uf", jar.toString(), "-C", plugins.resolveSibling("manifest").toString(), "META-INF");
  }

  private static void pack(Path jar, Class<?> type) throws Exception {
    Path classes = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    jar(
        "cf",
        jar.toString(),
        "-C",
        classes.toString(),
        type.getName().replace('.', '/') + ".class");
  }

  private static void jar(String... arguments) {
    assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  static void maven(Path dir, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.addAll(List.of(System.getProperty("maven.home") + "/bin/mvn", "-B", "-q"));
    command.addAll(List.of(arguments));
    File log = dir.resolve("maven.log").toFile();
    var maven = new ProcessBuilder(command).directory(dir.toFile());
    int exit = maven.redirectErrorStream(true).redirectOutput(log).start().waitFor();
    assertThat(exit).as(Files.readString(log.toPath())).isZero();
  }
}
