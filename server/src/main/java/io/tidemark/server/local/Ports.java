package io.tidemark.server.local;

import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs of ports on loopback. */
public final class Ports {
  /** Names the ports to choose from, so that programs which run side by side can't collide. */
  private static final String VARIABLE = "TIDEMARK_PORTS";

  /** Below the ephemeral range, where an outgoing connection could take a stopped node's port. */
  private static final String USUAL_RANGE = "23000-31999";

  private static final Pattern RANGE = Pattern.compile("(\\d{1,5})-(\\d{1,5})");

  /** Counts runs of ten ports. It starts at random, so that programs can start together. */
  private static int nextTen = ThreadLocalRandom.current().nextInt(1 << 20);

  private Ports() {}

  /**
   * The first of {@code count} free ports. Calls go round the range, since ports that were given
   * out may not be bound yet.
   */
  public static int findFree(int count) {
    String range = System.getenv().getOrDefault(VARIABLE, "");
    return findFree(count, range.isEmpty() ? USUAL_RANGE : range);
  }

  static synchronized int findFree(int count, String range) {
    Matcher ends = RANGE.matcher(range);
    int lowest = ends.matches() ? Integer.parseInt(ends.group(1)) : 0;
    int highest = ends.matches() ? Integer.parseInt(ends.group(2)) : 0;
    int spare = highest - lowest + 1 - count;
    if (lowest < 1 || highest > 65_535 || spare < 0) {
      throw new SetupException(
          "%s is '%s', but must be a range of at least %d ports, such as %s."
              .formatted(VARIABLE, range, count, USUAL_RANGE));
    }
    for (int attempt = 0; attempt < 200; attempt++) {
      int first = lowest + nextTen % (spare / 10 + 1) * 10;
      nextTen++;
      if (firstTaken(first, count) < 0) {
        nextTen += (count - 1) / 10;
        return first;
      }
    }
    throw new SetupException(
        "Found no " + count + " free ports in a row. Name the first with --port.");
  }

  static boolean areFree(int first, int count) {
    return first + count <= 65_536 && firstTaken(first, count) < 0;
  }

  static void requireFree(int first, int count) {
    int last = first + count - 1;
    if (last > 65_535) {
      throw new SetupException(
          "The cluster needs ports up to " + last + ". Choose a lower --port.");
    }
    int taken = firstTaken(first, count);
    if (taken >= 0) {
      throw new SetupException(
          "Port %d is in use, and the cluster needs %s. Stop what uses it, or choose another --port."
              .formatted(taken, count == 1 ? "it" : first + " to " + last));
    }
  }

  private static int firstTaken(int first, int count) {
    for (int port = first; port < first + count; port++) {
      try (var socket = new ServerSocket()) {
        socket.bind(HostPort.loopback(port).resolve());
      } catch (IOException e) {
        return port;
      }
    }
    return -1;
  }
}
