package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.runtime.HostPort;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineTest {
  private static final Map<String, String> HOSTS_FILE =
      Map.of(
          "own.example", "127.0.1.1",
          "near.example", "127.0.1.2",
          "far.example", "192.0.2.2",
          "localhost", "127.0.0.1");

  @ParameterizedTest
  @CsvSource({
    "own.example,,true,far.example,all addresses",
    "own.example,,true,near.example,127.0.1.1",
    "own.example,,false,far.example,127.0.1.1",
    "own.example,127.0.1.1,true,far.example,127.0.1.1",
    "localhost,,true,far.example,127.0.0.1",
    "127.0.1.1,,true,far.example,127.0.1.1",
    "192.0.2.1,,true,far.example,192.0.2.1"
  })
  void onlyANameThatOtherMachinesMustReachIsNotBoundToLoopback(
      String host, @Nullable String listen, boolean hasCredentials, String other, String bound) {
    var own = new HostPort(host, 7401);

    InetSocketAddress address =
        Machine.bindAddress(
            own,
            listen,
            hasCredentials,
            /* insecure= */ !hasCredentials,
            List.of(own, new HostPort(other, 7401)),
            one -> new InetSocketAddress(HOSTS_FILE.getOrDefault(one.host(), one.host()), 7401));

    assertThat(Machine.describe(address)).isEqualTo(bound);
    assertThat(address.getPort()).isEqualTo(7401);
  }
}
