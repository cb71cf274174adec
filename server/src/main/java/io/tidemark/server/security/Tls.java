package io.tidemark.server.security;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1String;
import org.bouncycastle.asn1.x500.AttributeTypeAndValue;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.X509ObjectIdentifiers;
import org.jspecify.annotations.Nullable;

/**
 * The TLS of one node or gateway: mutual between those, and one-way with clients, who show tokens
 * instead.
 */
public final class Tls {
  /** For a cluster without credentials. It adds nothing, and believes every name. */
  public static final Tls NONE = new Tls(null);

  // Apart, so that a flood on the client port delays no peer.
  private static final HandshakeThreads CLIENT_HANDSHAKES = threads("tls-clients");
  private static final HandshakeThreads PEER_HANDSHAKES = threads("tls-peers");

  private record Contexts(
      SslContext dialing,
      SslContext accepting,
      SslContext acceptingGateways,
      SslContext serving,
      Instant expiry) {}

  private volatile @Nullable Contexts contexts;

  private Tls(@Nullable Contexts contexts) {
    this.contexts = contexts;
  }

  public static Tls of(@Nullable SecurityConfig security, String node) {
    if (security == null) {
      return NONE;
    }
    File certificate = security.certificate(node).toFile();
    File key = security.key(node).toFile();
    // Netty's own reader would also take a certificate that is commented out.
    List<X509Certificate> authorities = CertificateAuthority.trustedBy(security);
    try {
      return new Tls(
          new Contexts(
              // A peer is known by its node's name, not its host's: see proves.
              SslContextBuilder.forClient()
                  .keyManager(certificate, key)
                  .trustManager(authorities)
                  .endpointIdentificationAlgorithm(null)
                  .protocols("TLSv1.3")
                  .build(),
              SslContextBuilder.forServer(certificate, key)
                  .trustManager(authorities)
                  .clientAuth(ClientAuth.REQUIRE)
                  .protocols("TLSv1.3")
                  .build(),
              SslContextBuilder.forServer(certificate, key)
                  .trustManager(new GatewayTrust(authorities))
                  .clientAuth(ClientAuth.REQUIRE)
                  .protocols("TLSv1.3")
                  .build(),
              SslContextBuilder.forServer(certificate, key).protocols("TLSv1.3", "TLSv1.2").build(),
              expiry(certificate, authorities)));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new SetupException(
          "Can't use the certificates of "
              + node
              + ". "
              + e.getMessage()
              + ". Copy ca.pem, "
              + certificate.getName()
              + " and "
              + key.getName()
              + " from `tidemark init`.",
          e);
    }
  }

  private static Instant expiry(File chain, List<X509Certificate> authorities)
      throws IOException, CertificateException {
    Instant first =
        Collections.max(authorities.stream().map(one -> one.getNotAfter().toInstant()).toList());
    try (InputStream in = new FileInputStream(chain)) {
      for (var one : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        Instant end = ((X509Certificate) one).getNotAfter().toInstant();
        first = end.isBefore(first) ? end : first;
      }
    }
    return first;
  }

  /** When the node's certificate ends, or the last of its authorities if that is sooner. */
  public Optional<Instant> expiry() {
    return Optional.ofNullable(contexts).map(Contexts::expiry);
  }

  /**
   * Uses other certificates for new connections, if a peer with the same files would accept them.
   * So a certificate that has been replaced before its key changes nothing yet.
   */
  void replaceWith(Tls fresh, String node) throws SSLException {
    Contexts tried = requireNonNull(fresh.contexts);
    var dialer = new EmbeddedChannel(tried.dialing.newHandler(ByteBufAllocator.DEFAULT));
    SslContext accepting =
        SecurityConfig.isGateway(node) ? tried.acceptingGateways : tried.accepting;
    var acceptor = new EmbeddedChannel(accepting.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!dialer.outboundMessages().isEmpty()) {
        acceptor.writeInbound(dialer.<Object>readOutbound());
        while (!acceptor.outboundMessages().isEmpty()) {
          dialer.writeInbound(acceptor.<Object>readOutbound());
        }
      }
      if (!hasShown(acceptor, node)) {
        throw new SSLException("The certificate's common name is not " + node);
      }
    } catch (DecoderException refused) {
      throw new SSLException(refused.getMessage(), refused);
    } finally {
      dialer.finishAndReleaseAll();
      acceptor.finishAndReleaseAll();
    }
    contexts = tried;
  }

  public void dialPeer(Channel channel) {
    Contexts now = contexts;
    if (now != null) {
      channel.pipeline().addLast(now.dialing.newHandler(channel.alloc()));
    }
  }

  public void acceptPeer(Channel channel) {
    accept(Contexts::accepting, channel, PEER_HANDSHAKES);
  }

  public void acceptGateway(Channel channel) {
    accept(Contexts::acceptingGateways, channel, CLIENT_HANDSHAKES);
  }

  public void acceptClient(Channel channel) {
    accept(Contexts::serving, channel, CLIENT_HANDSHAKES);
  }

  /**
   * Whether the peer at the other end has shown a certificate in this name. If so, its network is
   * no stranger's from now on.
   */
  public boolean proves(Channel channel, String node) {
    boolean isProved = this == NONE || (!SecurityConfig.isGateway(node) && hasShown(channel, node));
    if (isProved && this != NONE) {
      PEER_HANDSHAKES.noteNodeAt(ClientLimits.networkOf(channel));
    }
    return isProved;
  }

  /** Whether the other end has shown the certificate of the gateway of this name. */
  public boolean provesGateway(Channel channel, String name) {
    return this == NONE || hasShown(channel, SecurityConfig.subjectOfGateway(name));
  }

  private static boolean hasShown(Channel channel, String commonName) {
    try {
      var shown =
          (X509Certificate)
              channel
                  .pipeline()
                  .get(SslHandler.class)
                  .engine()
                  .getSession()
                  .getPeerCertificates()[0];
      return names(shown.getSubjectX500Principal(), commonName);
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  /** Whether the subject has exactly one common name, which is the node's. */
  static boolean names(X500Principal subject, String node) {
    List<ASN1Encodable> commonNames =
        Arrays.stream(X500Name.getInstance(subject.getEncoded()).getRDNs())
            .flatMap(part -> Arrays.stream(part.getTypesAndValues()))
            .filter(attribute -> attribute.getType().equals(X509ObjectIdentifiers.commonName))
            .map(AttributeTypeAndValue::getValue)
            .toList();
    return commonNames.size() == 1
        && commonNames.get(0) instanceof ASN1String text
        && text.getString().equals(node);
  }

  private void accept(
      Function<Contexts, SslContext> side, Channel channel, HandshakeThreads threads) {
    Contexts now = contexts;
    if (now != null) {
      SslContext context = side.apply(now);
      Executor handshakes = threads.forNetwork(ClientLimits.networkOf(channel));
      channel
          .pipeline()
          .addLast(new OffLoopSslHandler(context.newEngine(channel.alloc()), handshakes));
    }
  }

  private static HandshakeThreads threads(String name) {
    return new HandshakeThreads(
        Executors.newFixedThreadPool(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 8),
            new DefaultThreadFactory(name, true)));
  }
}
