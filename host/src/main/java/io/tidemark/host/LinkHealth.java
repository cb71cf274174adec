package io.tidemark.host;

import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;

/**
 * What the transport knows of why a peer is silent or late. It is for operators, and no protocol
 * uses it.
 *
 * @param certificateLeftMicros until this node's certificate ends; negative once it has
 * @param failures by peer, how the last attempt to connect ended, if it has failed lately
 * @param fullLinks the peers for which messages keep waiting, since the way there carries no more
 */
public record LinkHealth(
    long certificateLeftMicros, Map<Integer, DialFailure> failures, List<Integer> fullLinks) {
  public static final LinkHealth UNKNOWN = new LinkHealth(Micros.NEVER, Map.of(), List.of());

  /** All but the first show that a process runs at the peer's address. */
  public enum DialFailure {
    /** Its machine refused the connection. */
    NOT_LISTENING,
    /** The connection was made, and then one end hung or turned the other away. */
    NOT_ADMITTED,
    ITS_CERTIFICATE_EXPIRED,
    ITS_CERTIFICATE_REFUSED,
    OWN_CERTIFICATE_REFUSED
  }
}
