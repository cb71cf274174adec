package io.tidemark.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Reads a PEM file of certificate authorities, for nodes, commands and the Java client alike. */
public final class TrustedAuthorities {
  private static final Pattern CERTIFICATE =
      Pattern.compile(
          "(?m)(?:^|(?<=\\A\\xEF\\xBB\\xBF))-----BEGIN (X509 )?CERTIFICATE-----[^-]*-----END[^-]*-----");

  private TrustedAuthorities() {}

  /** For a client that trusts only those in the file. */
  public static SSLContext context(Path file) throws IOException, GeneralSecurityException {
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(read(file));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  public static KeyStore read(Path file) throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    for (X509Certificate each : certificates(file)) {
      trusted.setCertificateEntry("authority-" + trusted.size(), each);
    }
    return trusted;
  }

  /** At least one, in the order of the file. */
  public static List<X509Certificate> certificates(Path file)
      throws IOException, CertificateException {
    InputStream pem = new ByteArrayInputStream(certificatesIn(file));
    var found = CertificateFactory.getInstance("X.509").generateCertificates(pem);
    if (found.isEmpty()) {
      throw new CertificateException("The file has no certificate.");
    }
    return found.stream().map(X509Certificate.class::cast).toList();
  }

  /**
   * Java refuses a PEM file that has anything else, such as a key, and newer versions read a
   * certificate that is commented out. Other formats stay whole.
   */
  private static byte[] certificatesIn(Path file) throws IOException {
    String whole = Files.readString(file, ISO_8859_1);
    List<String> blocks = CERTIFICATE.matcher(whole).results().map(MatchResult::group).toList();
    boolean isPem = whole.contains("-----BEGIN") && !whole.startsWith("-----BEGIN PKCS7");
    return (isPem ? String.join("\n", blocks) : whole).getBytes(ISO_8859_1);
  }
}
