package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.http.connection.HttpRoute;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.wire.TrustedAuthorities;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @TempDir private Path folder;

  @Test
  void aCertificateIsGoodForLocalhostOnlyIfItsNodeIsThere() throws Exception {
    assertThat(hostsOfCertificateFor("a.example")).containsExactly("a.example");
    assertThat(hostsOfCertificateFor("10.0.0.7")).containsExactly("10.0.0.7");
    assertThat(hostsOfCertificateFor("127.0.0.1")).containsExactly("localhost", "127.0.0.1");
  }

  @Test
  void aSubjectNamesOneNodeOrNone() {
    assertThat(names("CN=london-0,O=Bank")).isTrue();
    assertThat(names("O=ends in a backslash\\\\,CN=london-0")).isTrue();
    assertThat(names("CN=london-0+OU=payments")).isTrue();

    assertThat(names("CN=tokyo-0,CN=london-0")).isFalse();
    assertThat(names("CN=london-0,CN=tokyo-0")).isFalse();
    assertThat(names("CN=tokyo-0,O=x\\,CN=london-0")).isFalse();
    assertThat(names("O=london-0")).isFalse();
  }

  @Test
  void missingCredentialsOrAMissingRightLetNobodyIn() {
    assertThatNullPointerException().isThrownBy(() -> Tokens.of(null));
    assertThatNullPointerException().isThrownBy(() -> HttpRoute.of("GET /x", null, call -> null));

    Tokens none = Tokens.of(new SecurityConfig(folder, List.of()));
    assertThat(none.caller(null).permissions()).isEmpty();
    assertThat(none.caller("").permissions()).isEmpty();
  }

  @Test
  void aClientTrustsEveryAuthorityInABundle() throws Exception {
    var first = new SecurityConfig(folder.resolve("first"), List.of());
    var second = new SecurityConfig(folder.resolve("second"), List.of());
    CertificateAuthority.create(first);
    CertificateAuthority.create(second);
    Path bundle = folder.resolve("bundle.pem");
    Files.writeString(
        bundle, Files.readString(first.authority()) + Files.readString(second.authority()));

    assertThat(TrustedAuthorities.read(bundle).size()).isEqualTo(2);

    Files.writeString(bundle, "");
    assertThatThrownBy(() -> Credentials.trusting(bundle)).hasMessageContaining("Can't read");
  }

  @Test
  void theAuthorityThatSignsIsTheOneThatTheKeyBelongsTo() throws Exception {
    var own = new SecurityConfig(folder.resolve("own"), List.of());
    var other = new SecurityConfig(folder.resolve("other"), List.of());
    CertificateAuthority.create(own).issue("a", "a.example");
    CertificateAuthority.create(other);
    String foreign = Files.readString(other.authority());
    Files.writeString(own.authority(), foreign + Files.readString(own.authority()));

    CertificateAuthority.load(own).issue("b", "b.example");

    assertThat(authorityKeyIn(own.certificate("b")))
        .isEqualTo(authorityKeyIn(own.certificate("a")));
    Files.writeString(own.authority(), foreign);
    assertThatThrownBy(() -> CertificateAuthority.load(own)).hasMessageContaining("belongs to no");

    Files.delete(own.key("ca"));
    assertThatThrownBy(() -> CertificateAuthority.load(own)).hasMessageContaining("Put it back");
  }

  private static byte[] authorityKeyIn(Path certificate) throws Exception {
    return TrustedAuthorities.certificates(certificate).get(0).getExtensionValue("2.5.29.35");
  }

  @Test
  void aPrivateKeyBesideTheAuthoritiesIsPassedOver() throws Exception {
    var security = new SecurityConfig(folder.resolve("tls"), List.of());
    CertificateAuthority.create(security);
    String certificate = Files.readString(security.authority());
    String key = Files.readString(security.key("ca"));
    Path bundle = folder.resolve("bundle.pem");

    Files.writeString(bundle, certificate + key);
    assertThat(TrustedAuthorities.read(bundle).size()).isEqualTo(1);
    Files.writeString(bundle, key + certificate + key + certificate);
    assertThat(TrustedAuthorities.read(bundle).size()).isEqualTo(2);
    Files.writeString(bundle, "\uFEFF" + certificate + key);
    assertThat(TrustedAuthorities.read(bundle).size()).isEqualTo(1);
    Files.writeString(bundle, key);
    assertThatThrownBy(() -> Credentials.trusting(bundle)).hasMessageContaining("Can't read");
  }

  @Test
  void anAuthorityThatIsCommentedOutIsNotTrusted() throws Exception {
    var security = new SecurityConfig(folder.resolve("tls"), List.of());
    CertificateAuthority.create(security);
    String certificate = Files.readString(security.authority());
    Path bundle = folder.resolve("bundle.pem");

    for (String retired : List.of("# " + certificate, certificate.replaceAll("(?m)^", "# "))) {
      Files.writeString(bundle, retired + certificate);
      assertThat(TrustedAuthorities.read(bundle).size()).isEqualTo(1);
      Files.writeString(bundle, retired);
      assertThatThrownBy(() -> Credentials.trusting(bundle)).hasMessageContaining("Can't read");
    }
  }

  private static boolean names(String subject) {
    return Tls.names(new X500Principal(subject), "london-0");
  }

  private List<Object> hostsOfCertificateFor(String host) throws Exception {
    var security = new SecurityConfig(folder, List.of());
    CertificateAuthority.create(security).issue("node", host);
    try (InputStream pem = Files.newInputStream(security.certificate("node"))) {
      var issued =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
      return issued.getSubjectAlternativeNames().stream().<Object>map(name -> name.get(1)).toList();
    }
  }
}
