package io.tidemark.server.transport;

import io.tidemark.time.Micros;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long a dial may take. Most get less than TCP's first retry, so that the end of a partition is
 * noticed quickly. But the declared round trip may be too low, so a few get longer, and a peer that
 * has needed longer is given that from then on.
 */
final class ConnectTimeouts {
  private static final long SLACK_MICROS = 250 * Micros.MILLI;
  private static final long TCP_RETRY_MICROS = Micros.SECOND;
  private static final int DIALS_PER_PATIENT_ONE = 4;

  private final Map<Integer, Long> measuredMicros = new ConcurrentHashMap<>();

  /**
   * @param failures how many dials of that peer in a row have failed
   */
  long micros(int peer, long declaredRoundTripMicros, int failures) {
    long usual =
        SLACK_MICROS + Math.max(2 * declaredRoundTripMicros, measuredMicros.getOrDefault(peer, 0L));
    boolean isPatient = (failures + 1) % DIALS_PER_PATIENT_ONE == 0;
    return isPatient ? Math.max(usual, TCP_RETRY_MICROS) : usual;
  }

  void noteConnected(int peer, long tookMicros) {
    measuredMicros.put(peer, Math.min(tookMicros, TCP_RETRY_MICROS));
  }
}
