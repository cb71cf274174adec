package io.tidemark.bench.workload;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Something done to some nodes from {@code at} until {@code endMicros}.
 *
 * @param size its {@code ms} in microseconds, or its {@code ppm}; 0 if it has neither
 * @param region the one that the file names, or {@link Workload#ANY_REGION}
 * @param victims for an {@code add} of nodes, the numbers that those get
 * @param ofGateways whether the victims are gateways, and not nodes
 */
public record WorkloadFault(
    long at,
    long endMicros,
    Type type,
    long size,
    int region,
    List<Integer> victims,
    boolean ofGateways) {
  public enum Type {
    KILL,
    RESTART,
    REMOVE,
    PAUSE,
    WIPE,
    ROLLBACK,
    ADD,
    CUT,
    SLOW,
    CLOCK_JUMP,
    CLOCK_DRIFT,
    CLOCK_FREEZE,
    CLOCK_WIDEN;

    /** As the workload file spells it. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean stopsProcess() {
      return compareTo(ROLLBACK) <= 0;
    }

    /** Whether its victims have missed something when it ends. */
    public boolean needsCatchUp() {
      return this != REMOVE && compareTo(CUT) <= 0;
    }

    public boolean changesMembers() {
      return this == ADD || this == REMOVE;
    }

    public boolean losesData() {
      return this == WIPE || this == ROLLBACK;
    }

    public boolean fitsGateways() {
      return !losesData() && this != CUT && this != SLOW;
    }

    public boolean hurtsClock() {
      return compareTo(CLOCK_JUMP) >= 0;
    }
  }

  static List<Integer> chooseVictims(long seed, long pick, List<Integer> candidates, int count) {
    Map<String, Integer> byDigest = new TreeMap<>();
    candidates.forEach(node -> byDigest.put(sha256(seed + ":" + pick + ":" + node), node));
    return byDigest.values().stream().limit(count).toList();
  }

  private static String sha256(String text) {
    try {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256.", e);
    }
  }
}
