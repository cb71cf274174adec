package io.tidemark.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ClusterCodec;
import io.tidemark.cluster.Settings;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterDirectoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"auto", "32", "500"})
  void theCopyRateIsANumberOrAbsentSinceOlderClientsRefuseAnyOther(String rate) {
    Cluster cluster = Cluster.standard(1, Settings.of(Map.of("copy_mb_per_s", rate)));
    var directory = new ClusterDirectory(cluster, List.of(), List.of("localhost:7000"));
    byte[] bytes = directory.write(new WireWriter()).toBytes();

    assertThat(settingsIn(bytes).getOrDefault("copy_mb_per_s", "32")).containsOnlyDigits();
    assertThat(ClusterDirectory.read(new WireReader(bytes)).founding().settings())
        .isEqualTo(cluster.settings());
  }

  private static Map<String, String> settingsIn(byte[] directory) {
    var in = new WireReader(directory);
    in.list(WireReader::string);
    in.list(row -> row.list(WireReader::natural));
    in.list(member -> ClusterCodec.readMember(member, true));
    return in.list(entry -> Map.entry(entry.string(), entry.string())).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
