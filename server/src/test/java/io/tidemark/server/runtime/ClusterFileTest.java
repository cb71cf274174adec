package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
  private static final String SMALLEST =
      """
      format = 1
      id = "x"
      [settings]
      replicas = 3
      [[node]]
      name = "a"
      region = "london"
      peer = "a.example:7401"
      client = "[::1]:7400"
      data = "data"
      """;

  @TempDir private Path folder;

  @Test
  void whatIsWrittenIsReadBack() throws IOException {
    var node =
        new NodeEntry(
            HostPort.parse("[::1]:1"),
            HostPort.parse("https://b:2"),
            "0.0.0.0",
            folder.resolve("d \"1\""),
            new ClockSpec(-5, 7, -50, 6, 1_799_070_000_123_456L));
    var security =
        new SecurityConfig(
            folder.resolve("tls"),
            List.of(
                new SecurityConfig.Token(
                    "t", "ab".repeat(32), Set.of(Permission.READ, Permission.SEND))));
    Cluster cluster = Cluster.standard(1, Settings.of(Map.of("grace", "3s", "signal_kind", "tap")));
    var file = new ClusterFile("id", cluster, List.of(node), true, true, 50_000, security);

    file.write(folder.resolve("c.toml"));

    assertThat(ClusterFile.read(folder.resolve("c.toml"))).isEqualTo(file);
  }

  @Test
  void aClientsHostThatNoUrlCanHaveIsRefused() throws IOException {
    String text = SMALLEST.replace("[::1]", "db_1");
    Path path = Files.writeString(folder.resolve("c.toml"), text);

    assertThatThrownBy(() -> ClusterFile.read(path)).hasMessageContaining("'db_1' can't be");

    Files.writeString(path, SMALLEST.replace("a.example", "db_1"));
    assertThat(ClusterFile.read(path).node(0).peer().host()).isEqualTo("db_1");
  }

  @Test
  void aNewFileKeepsAnAbsoluteDataFolderThatLiesBesideIt() throws IOException {
    Path data = folder.resolve("data");
    var node = new NodeEntry(HostPort.parse("a:1"), HostPort.parse("a:2"), null, data, null);
    Cluster cluster = Cluster.standard(1, Settings.of(Map.of()));
    var file = new ClusterFile("id", cluster, List.of(node), false, false, 0, null);

    assertThat(file.loadableText(folder.resolve("c.toml"))).contains("data = \"" + data + "\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"../data", "data", "/var/data", "FOLDER/data"})
  void aChangeOfMembersKeepsRelativePathsRelativeAndAbsoluteOnesAbsolute(String spelt)
      throws IOException {
    String base = spelt.replace("FOLDER", folder.toString());
    var text = new StringBuilder("format = 1\nid = \"x\"\n");
    text.append("[security]\ncertificates = \"%s/tls\"\n".formatted(base));
    text.append(
        "token = [{name = 't', sha256 = '%s', rights = ['read']}]\n".formatted("0".repeat(64)));
    for (String name : List.of("a", "b", "c")) {
      text.append(
          """
          [[node]]
          name = "%s"
          region = "tokyo"
          peer = "%1$s.example:7401"
          client = "%1$s.example:7400"
          data = "%2$s/%1$s-disk"
          """
              .formatted(name, base));
    }
    Path path = Files.writeString(folder.resolve("c.toml"), text);
    ClusterFile file = ClusterFile.read(path);
    var added =
        new NodeEntry(
            HostPort.parse("d:1"), HostPort.parse("d:2"), null, file.dataFolderFor("d"), null);

    file.withJoined(new ClusterFile.Joined("d", "a-later-region", ""), added)
        .withRemoved(Set.of("b"))
        .write(path);

    assertThat(Files.readString(path))
        .contains(
            Stream.of("tls", "a-disk", "b-disk", "c-disk", "d")
                .map(last -> "= \"%s/%s\"".formatted(base, last))
                .toList());
  }

  @ParameterizedTest
  @CsvSource({"node, 1, can't have 2 nodes", "joined, 1, can't grow", "joined, 2, can't grow"})
  void aFileWithTwoFoundersOrWithOneThatHasGrownIsRefused(String table, int more, String message)
      throws IOException {
    var text = new StringBuilder(SMALLEST);
    for (int node = 0; node < more; node++) {
      text.append(
          """
          [[%s]]
          name = "b%d"
          region = "tokyo"
          peer = "b%2$d.example:7401"
          client = "b%2$d.example:7400"
          data = "data"
          """
              .formatted(table, node));
    }
    Path path = Files.writeString(folder.resolve("c.toml"), text);

    assertThatThrownBy(() -> ClusterFile.read(path))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      format = 1     | format = 2      | 'format' at the top must be 1
      id = "x"       | id = x          | not TOML near line 2
      replicas = 3   | replica = 3     | 'replica' is unknown
      replicas = 3   | window = 5      | '5' is not a duration
      replicas = 3   | replicas = 2    | replicas must be 3 or 5
      london         | paris           | 'region' in [[node]] number 1 must be one of
      data =         | dta =           | 'dta' in [[node]] number 1 is unknown
      a.example:7401 | a.example       | 'a.example' is not an address
      a.example:7401 | [::1]:7400      | [::1]:7400 is used twice
      name = "a"     | name = "../a"   | 'name' in [[node]] number 1 must be 1 to 63
      id = "x"       | wan = true      | 'wan' at the top needs simulated = true
      """)
  void aMistakeIsNamed(String right, String wrong, String message) throws IOException {
    Path path = Files.writeString(folder.resolve("c.toml"), SMALLEST.replace(right, wrong));

    assertThatThrownBy(() -> ClusterFile.read(path))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(message);
  }
}
