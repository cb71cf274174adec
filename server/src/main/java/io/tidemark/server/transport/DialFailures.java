package io.tidemark.server.transport;

import io.tidemark.host.LinkHealth.DialFailure;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** How the last attempt to reach each peer has failed. Use it on the node's loop. */
public final class DialFailures {
  private record Failure(DialFailure how, long atMicros) {}

  private final Loop loop;
  private final Map<Integer, Failure> byPeer = new TreeMap<>();

  DialFailures(Loop loop) {
    this.loop = loop;
  }

  /** What the end of a connection that was never admitted says about certificates. */
  public static DialFailure classify(@Nullable Throwable failure) {
    if (causes(failure).anyMatch(CertificateExpiredException.class::isInstance)) {
      return DialFailure.ITS_CERTIFICATE_EXPIRED;
    } else if (causes(failure).anyMatch(CertificateException.class::isInstance)) {
      return DialFailure.ITS_CERTIFICATE_REFUSED;
    }
    // The JDK gives the other end's alert only as text.
    return causes(failure)
            .filter(SSLException.class::isInstance)
            .anyMatch(one -> String.valueOf(one.getMessage()).matches(".*alert.*(certif|_ca).*"))
        ? DialFailure.OWN_CERTIFICATE_REFUSED
        : DialFailure.NOT_ADMITTED;
  }

  private static Stream<Throwable> causes(@Nullable Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }

  /** A timeout or a missing route says nothing about the peer. */
  void notConnected(int peer, Throwable cause) {
    if (cause instanceof ConnectException
        && String.valueOf(cause.getMessage()).contains("refused")) {
      byPeer.put(peer, new Failure(DialFailure.NOT_LISTENING, loop.nowMicros()));
    } else {
      forget(peer);
    }
  }

  void notAdmitted(int peer, @Nullable Throwable cause) {
    byPeer.put(peer, new Failure(classify(cause), loop.nowMicros()));
  }

  void forget(int peer) {
    byPeer.remove(peer);
  }

  Map<Integer, DialFailure> recent() {
    byPeer.values().removeIf(one -> loop.nowMicros() - one.atMicros() > Timing.GIVE_UP_MICROS);
    Map<Integer, DialFailure> recent = new TreeMap<>();
    byPeer.forEach((peer, failure) -> recent.put(peer, failure.how()));
    return recent;
  }
}
