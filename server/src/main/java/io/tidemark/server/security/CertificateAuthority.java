package io.tidemark.server.security;

import io.netty.util.NetUtil;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.wire.TrustedAuthorities;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The cluster's own certificate authority. A node's certificate has its name as common name. */
public final class CertificateAuthority {
  private static final Duration LIFETIME = Duration.ofDays(3_650);
  private static final String SIGNATURE = "SHA256withECDSA";
  private static final X500Name NAME = new X500Name("CN=Tidemark cluster authority");

  private final SecurityConfig security;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(
      SecurityConfig security, X509CertificateHolder certificate, PrivateKey key) {
    this.security = security;
    this.certificate = certificate;
    this.key = key;
  }

  static CertificateAuthority create(SecurityConfig security) throws IOException {
    try {
      KeyPair keys = newKeys();
      var draft =
          draft(NAME, NAME, keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      var authority =
          new CertificateAuthority(security, sign(draft, keys.getPrivate()), keys.getPrivate());
      authority.save("ca", authority.certificate, keys);
      return authority;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new SetupException("Can't make a certificate authority: " + e.getMessage(), e);
    }
  }

  /** Needs {@code ca.key}, which nodes never do. */
  public static CertificateAuthority load(SecurityConfig security) throws IOException {
    if (Files.notExists(security.key("ca"))) {
      throw new SetupException(
          "A new certificate needs the authority's key. Put it back as %s, and run this again."
              .formatted(security.key("ca")));
    }
    List<X509Certificate> trusted = trustedBy(security);
    PrivateKey key =
        new JcaPEMKeyConverter().getPrivateKey(read(security.key("ca"), PrivateKeyInfo.class));
    try {
      for (X509Certificate authority : trusted) {
        if (belongsTo(key, authority)) {
          return new CertificateAuthority(
              security, new X509CertificateHolder(authority.getEncoded()), key);
        }
      }
    } catch (CertificateException e) {
      throw unreadable(security, e);
    }
    throw new SetupException(
        "%s belongs to no authority in %s. Copy both from `tidemark init`."
            .formatted(security.key("ca"), security.authority()));
  }

  private static boolean belongsTo(PrivateKey key, X509Certificate authority) {
    try {
      Signature signature = Signature.getInstance(SIGNATURE);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(authority.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException anotherKindOfKey) {
      return false;
    }
  }

  /** The authorities in {@code ca.pem}, of which there is at least one. */
  static List<X509Certificate> trustedBy(SecurityConfig security) {
    try {
      return TrustedAuthorities.certificates(security.authority());
    } catch (IOException | CertificateException e) {
      throw unreadable(security, e);
    }
  }

  private static SetupException unreadable(SecurityConfig security, Exception cause) {
    return new SetupException(
        "Can't read a certificate from "
            + security.authority()
            + ". Copy that file from `tidemark init`.",
        cause);
  }

  /** Writes a new key and certificate for a node that clients reach at {@code host}. */
  public void issue(String node, String host) throws IOException {
    issue(node, List.of(host), KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
  }

  /** The same for a gateway. Its certificate is only a server's: see {@link GatewayTrust}. */
  public void issue(GatewayEntry gateway) throws IOException {
    issue(
        SecurityConfig.subjectOfGateway(gateway.name()),
        Stream.concat(Stream.of(gateway.client().host()), gateway.aliases().stream()).toList(),
        KeyPurposeId.id_kp_serverAuth);
  }

  /** Makes the certificates of those gateways that have none. */
  public static void issueMissing(SecurityConfig security, List<GatewayEntry> gateways)
      throws IOException {
    CertificateAuthority authority = null;
    for (GatewayEntry gateway : gateways) {
      if (Files.notExists(security.certificate(SecurityConfig.subjectOfGateway(gateway.name())))) {
        authority = authority != null ? authority : load(security);
        authority.issue(gateway);
      }
    }
  }

  private void issue(String node, List<String> hosts, KeyPurposeId... uses) throws IOException {
    try {
      KeyPair keys = newKeys();

      var draft =
          draft(certificate.getSubject(), new X500Name("CN=" + node), keys)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
              .addExtension(Extension.subjectAlternativeName, false, hostNames(hosts));
      save(node, sign(draft, key), keys);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new SetupException("Can't make a certificate for " + node + ": " + e.getMessage(), e);
    }
  }

  /** Whether a cluster's own authority made that certificate, and not for this host. */
  public static boolean wasIssuedForAnotherHost(Path file, String host) throws IOException {
    X509CertificateHolder issued = read(file, X509CertificateHolder.class);
    GeneralNames names =
        GeneralNames.fromExtensions(issued.getExtensions(), Extension.subjectAlternativeName);
    return issued.getIssuer().equals(NAME)
        && names != null
        && !List.of(names.getNames()).containsAll(List.of(hostNames(List.of(host)).getNames()));
  }

  /** Only a node that is itself on loopback may pass for localhost. */
  private static GeneralNames hostNames(List<String> hosts) {
    List<String> loopback = List.of("localhost", "127.0.0.1");
    return new GeneralNames(
        hosts.stream()
            .flatMap(host -> loopback.contains(host) ? loopback.stream() : Stream.of(host))
            .map(
                name ->
                    new GeneralName(
                        NetUtil.createByteArrayFromIpAddressString(name) == null
                            ? GeneralName.dNSName
                            : GeneralName.iPAddress,
                        name))
            .toArray(GeneralName[]::new));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys)
      throws IOException, GeneralSecurityException {
    // Backdated, so that a node whose clock is far behind can still be reached and told so.
    Instant from = Instant.now().minus(Duration.ofDays(30));
    var serial = new BigInteger(127, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer,
            serial,
            Date.from(from),
            Date.from(from.plus(LIFETIME)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws OperatorCreationException {
    return draft.build(new JcaContentSignerBuilder(SIGNATURE).build(key));
  }

  private void save(String name, X509CertificateHolder signed, KeyPair keys) throws IOException {
    Credentials.writeSecret(security.key(name), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    Files.writeString(security.certificate(name), pem("CERTIFICATE", signed.getEncoded()));
  }

  private static String pem(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private static <T> T read(Path path, Class<T> type) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(path))) {
      Object found = parser.readObject();
      if (!type.isInstance(found)) {
        throw new SetupException(path + " is not a file that `tidemark init` made.");
      }
      return type.cast(found);
    }
  }
}
