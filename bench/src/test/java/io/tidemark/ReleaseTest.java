package io.tidemark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.server.local.Ports;
import io.tidemark.wire.Build;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An event becomes a final from each way of installing Tidemark, outside the checkout. */
@Tag("slow")
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final String VERSION = Build.CURRENT.version();

  /** A Java without a compiler, and a Maven that fails. */
  private static final String ONLY_A_JRE = "JAVA_HOME=$PWD/jre PATH=$PWD/no-maven:$PATH ";

  private static final String FROM_ARCHIVE = ONLY_A_JRE + "'un packed/tidemark'";

  @TempDir private static Path dir;

  @BeforeAll
  static void build() throws Exception {
    run(
        """
        "$ROOT/release/build" .
        mkdir 'un packed' no-maven
        tar -xzf tidemark-*.tar.gz -C 'un packed' --strip-components 1
        ln -s "$(type -P false)" no-maven/mvn
        "$JDK/bin/jlink" --output jre \
          --add-modules java.se,jdk.management,jdk.unsupported,jdk.net,jdk.crypto.ec
        """);
  }

  @Test
  void theArchiveRunsWithAJreAloneAndNamesItsVersion() throws Exception {
    assertThat(run(FROM_ARCHIVE + " --version")).startsWith("tidemark " + VERSION + " (");
    assertThat(onCluster(FROM_ARCHIVE, url -> quickStart(url) + "; curl -s " + url + "/metrics"))
        .containsPattern("\"status\":\"final\",\"count\":1,\"sum\":1200")
        .containsPattern("tidemark_build_info\\{commit=\".+\",version=\"" + VERSION + "\"} 1");
  }

  @Test
  void everyLibraryIsListedWithItsLicence() throws Exception {
    List<String> listed =
        Pattern.compile("\\([\\w.-]+:([\\w.-]+):([\\w.-]+) - ")
            .matcher(Files.readString(dir.resolve("un packed/THIRD-PARTY.txt")))
            .results()
            .map(library -> library.group(1) + "-" + library.group(2))
            .toList();

    assertThat(run("find 'un packed' -name '*.jar' ! -name 'tidemark-*' -printf '%f\\n'").lines())
        .hasSizeGreaterThan(50)
        .allMatch(jar -> listed.stream().anyMatch(jar::startsWith));
  }

  @Test
  void everyLinkInTheInstalledManualWorks() throws Exception {
    assumeTrue(!run("command -v python3 || true").isBlank());

    assertThat(dir.resolve("un packed/journal/bugs")).isNotEmptyDirectory();
    assertThat(run("\"$ROOT/check/links.py\" 'un packed'")).isEmpty();
  }

  @Test
  void thePackageRunsWithAJreAlone() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/dpkg-deb")));
    run("dpkg-deb --extract tidemark_%s_all.deb installed".formatted(VERSION));

    assertThat(onCluster(ONLY_A_JRE + "installed/usr/bin/tidemark", ReleaseTest::quickStart))
        .contains("\"status\":\"final\",\"count\":1,\"sum\":1200");
    assertThat(dir.resolve("installed/lib/systemd/system/tidemark.service"))
        .content()
        .contains("ExecStart=/opt/tidemark/tidemark node");
  }

  @Test
  void aCloneBuildsItselfAndNamesItsCommit() throws Exception {
    assumeTrue(Files.exists(ROOT.resolve(".git")));
    run("git clone -q --depth 1 \"file://$ROOT\" clone");

    assertThat(onCluster("clone/tidemark", ReleaseTest::quickStart))
        .contains("\"status\":\"final\",\"count\":1,\"sum\":1200");
    assertThat(run("clone/tidemark --version"))
        .contains(run("git -C clone describe --always").strip());
  }

  @Test
  void aMavenProjectWithAnOlderNettyGetsTheClientByTheDocumentedSnippet() throws Exception {
    String guide = Files.readString(ROOT.resolve("docs/reference/java-client.md"));
    String snippet =
        guide.substring(guide.indexOf("<repositories>"), guide.indexOf("</dependencies>"));
    Files.writeString(
        dir.resolve("pom.xml"),
        """
        <project>
          <modelVersion>4.0.0</modelVersion>
          <groupId>example</groupId><artifactId>user</artifactId><version>1</version>
          %s
            <dependency>
              <groupId>io.netty</groupId><artifactId>netty-handler</artifactId>
              <version>4.1.127.Final</version>
            </dependency>
          </dependencies>
        </project>
        """
            .formatted(
                snippet.replace(
                    "file:///opt/tidemark/", dir.resolve("un packed").toUri().toString())));
    // Maven would otherwise go on using the jar that it has kept from an earlier run.
    run(
        """
        plugin=org.apache.maven.plugins:maven-dependency-plugin:3.8.1
        mvn -B -q $plugin:purge-local-repository -DmanualInclude=io.tidemark:tidemark-client-shaded
        mvn -B -q $plugin:copy-dependencies -DoutputDirectory=jars
        """);

    assertThat(run("ls jars")).contains("netty-transport-4.1.127").doesNotContain("-4.2.");
    assertThat(
            onCluster(
                FROM_ARCHIVE,
                url ->
                    "\"$JDK/bin/java\" -cp 'jars/*' 'un packed/examples/SendAndWatch.java' " + url))
        .contains("sum=4200");
  }

  private static String quickStart(String url) {
    return "'un packed/examples/quickstart.sh' " + url;
  }

  private static String onCluster(String launcher, Function<String, String> client)
      throws Exception {
    int port = Ports.findFree(6);
    Path data = Files.createTempDirectory(dir, "cluster").getFileName();
    run("%s up --dir %s --nodes 3 --port %d --detach".formatted(launcher, data, port));
    try {
      return run(client.apply("http://127.0.0.1:" + port));
    } finally {
      run(launcher + " down --dir " + data);
    }
  }

  private static String run(String script) throws Exception {
    var shell =
        new ProcessBuilder("bash", "-ec", script).directory(dir.toFile()).redirectErrorStream(true);
    shell.environment().put("ROOT", ROOT.toString());
    shell.environment().put("JDK", System.getProperty("java.home"));
    Process process = shell.start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s%n%s", script, said).isZero();
    return said;
  }
}
