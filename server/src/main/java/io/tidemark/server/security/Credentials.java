package io.tidemark.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.cluster.Cluster;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A cluster's secrets in a folder: certificates in {@code tls/}, and tokens in {@code tokens/}. */
public final class Credentials {
  private static final Pattern CERTIFICATE =
      Pattern.compile("(?m)^-----BEGIN (X509 )?CERTIFICATE-----[^-]*-----END[^-]*-----");

  private final Path folder;

  public Credentials(Path folder) {
    this.folder = folder.toAbsolutePath().normalize();
  }

  /** Makes an authority, a certificate for each node, and a token for each right. */
  public SecurityConfig create(Cluster cluster, List<NodeEntry> nodes) throws IOException {
    List<SecurityConfig.Token> tokens = new ArrayList<>();
    for (Permission permission : Permission.values()) {
      String token = Tokens.generate();
      writeSecret(tokenFile(permission), token + "\n");
      Set<Permission> permissions =
          switch (permission) {
            case ADMINISTER -> EnumSet.allOf(Permission.class);
            case HOLD -> EnumSet.of(Permission.SEND, Permission.READ, Permission.HOLD);
            default -> EnumSet.of(permission);
          };
      tokens.add(
          new SecurityConfig.Token(
              nameOf(permission), HexFormat.of().formatHex(Tokens.hash(token)), permissions));
    }
    var security = new SecurityConfig(folder.resolve("tls"), tokens);
    CertificateAuthority authority = CertificateAuthority.create(security);
    for (int node = 0; node < nodes.size(); node++) {
      authority.issue(cluster.name(node), nodes.get(node).client().host());
    }
    return security;
  }

  /** The token to hold may also send and read, and the one to administer has every right. */
  public Path tokenFile(Permission permission) {
    return folder.resolve("tokens").resolve(nameOf(permission) + ".token");
  }

  public String token(Permission permission) {
    try {
      return Files.readString(tokenFile(permission)).strip();
    } catch (IOException e) {
      throw new SetupException("Can't read the token " + tokenFile(permission) + ".", e);
    }
  }

  /** For a client that trusts only the authorities in a PEM file. */
  public static SSLContext trusting(Path authority) {
    try {
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(authoritiesIn(authority));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new SetupException("Can't read a certificate from " + authority + ".", e);
    }
  }

  static KeyStore authoritiesIn(Path file) throws IOException, GeneralSecurityException {
    try (InputStream pem = new ByteArrayInputStream(certificatesIn(file))) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trusted.setCertificateEntry("authority-" + trusted.size(), each);
      }
      if (trusted.size() == 0) {
        throw new CertificateException("The file has no certificate.");
      }
      return trusted;
    }
  }

  /** Java refuses a PEM file that has anything else, such as a key. Other formats stay whole. */
  private static byte[] certificatesIn(Path file) throws IOException {
    String whole = Files.readString(file, ISO_8859_1);
    List<String> blocks = CERTIFICATE.matcher(whole).results().map(MatchResult::group).toList();
    return (blocks.isEmpty() ? whole : String.join("\n", blocks)).getBytes(ISO_8859_1);
  }

  /** The file is its owner's alone from the moment that it exists. */
  static void writeSecret(Path path, String text) throws IOException {
    Files.createDirectories(path.getParent());
    Files.deleteIfExists(path);
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(path, text);
  }

  private static String nameOf(Permission permission) {
    return permission.name().toLowerCase(Locale.ROOT);
  }
}
