package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientConfigTest {
  @TempDir Path dir;

  @Test
  void aPrivateKeyBesideTheAuthoritiesIsPassedOver() throws IOException {
    SecurityConfig security = new Credentials(dir).create(null, List.of());
    String certificate = Files.readString(security.authority());
    String key = Files.readString(security.key("ca"));

    assertThat(trusting(certificate + key).tls).isNotNull();
    assertThat(trusting(key + certificate).tls).isNotNull();
    assertThatThrownBy(() -> trusting(key)).hasMessageContaining("not a PEM file of certificates");
  }

  @Test
  void anEmptyFileOfAuthoritiesIsRefusedAtOnce() {
    assertThatThrownBy(() -> trusting("")).hasMessageContaining("not a PEM file of certificates");
  }

  private ClientConfig trusting(String pem) throws IOException {
    return new ClientConfig(List.of("https://127.0.0.1:7400"))
        .trust(Files.writeString(dir.resolve("bundle.pem"), pem));
  }
}
