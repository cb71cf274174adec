package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.NodeRegistration;
import io.tidemark.server.runtime.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleCertificateTest {
  @TempDir private Path folder;

  @Test
  void aCertificateIsMadeAgainOnlyIfItIsForAnotherHost() throws IOException {
    var security = new SecurityConfig(folder, List.of());
    CertificateAuthority.create(security);
    NodeRegistration.certify(security, "new", "mistyped.example");
    String mistyped = Files.readString(security.certificate("new"));

    NodeRegistration.certify(security, "new", "10.0.0.7");
    String right = Files.readString(security.certificate("new"));
    NodeRegistration.certify(security, "new", "10.0.0.7");

    assertThat(right).isNotEqualTo(mistyped);
    assertThat(security.certificate("new")).hasContent(right);
  }
}
