package io.tidemark.client;

import io.tidemark.wire.TrustedAuthorities;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** How a {@link TidemarkClient} finds its cluster, and how it behaves. Read once, on connecting. */
public final class ClientConfig {
  final List<String> seeds;
  @Nullable String region;
  @Nullable String token;
  @Nullable SSLContext tls;
  // Off by default, as it only slows things down. It gives one machine the delays between real
  // regions, and has no gain to measure. Turn it on to see realistic times. See
  // journal/distance.md.
  boolean simulateDistance;
  int maxBytesInFlight = 64 << 20;
  Duration linger = Duration.ofMillis(2);
  Duration deadline = Duration.ofSeconds(25);

  /**
   * Takes the addresses of one or more nodes, such as {@code http://127.0.0.1:7400}. Or it takes
   * those of gateways of one region, or of a load balancer in front of them, and then calls no
   * others.
   */
  public ClientConfig(List<String> seeds) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("Give the address of at least one node.");
    }
    this.seeds = List.copyOf(seeds);
  }

  /** Where this client is. By default, in the region of the first seed that answers. */
  public ClientConfig region(String name) {
    region = name;
    return this;
  }

  /** White space around it is dropped, so a token's file may be given as it was read. */
  public ClientConfig token(@Nullable String token) {
    this.token = token == null ? null : token.strip();
    return this;
  }

  /**
   * With a context, every connection uses TLS, and {@code http} addresses are refused. Without,
   * {@code https} addresses use the JVM's own.
   */
  public ClientConfig tls(@Nullable SSLContext context) {
    tls = context;
    return this;
  }

  /** Trusts only the authorities in a PEM file, such as the cluster's own. */
  public ClientConfig trust(Path certificates) throws IOException {
    try {
      return tls(TrustedAuthorities.context(certificates));
    } catch (GeneralSecurityException e) {
      throw new IOException(
          certificates + " is not a PEM file of certificates: " + e.getMessage(), e);
    }
  }

  /**
   * For tests on one machine: delays traffic each way by half the round trip to a node's region.
   */
  public ClientConfig simulateDistance(boolean simulate) {
    simulateDistance = simulate;
    return this;
  }

  /** How much may be without a receipt before senders have to wait. 64 MiB by default. */
  public ClientConfig maxBytesInFlight(int bytes) {
    if (bytes < 1024) {
      throw new IllegalArgumentException("maxBytesInFlight is " + bytes + "; give at least 1024.");
    }
    maxBytesInFlight = bytes;
    return this;
  }

  /** How long an event waits for others to share its batch. 2 ms by default. */
  public ClientConfig linger(Duration linger) {
    this.linger = linger;
    return this;
  }

  /** How long an event is resent. 25 s by default; nodes refuse it after their horizon anyway. */
  public ClientConfig deadline(Duration deadline) {
    this.deadline = deadline;
    return this;
  }
}
