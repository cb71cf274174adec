package io.tidemark.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Reads a PEM file of certificate authorities, for the Java client and the commands alike. */
public final class TrustedAuthorities {
  private static final Pattern CERTIFICATE =
      Pattern.compile("(?m)^-----BEGIN (X509 )?CERTIFICATE-----[^-]*-----END[^-]*-----");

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
}
