package io.tidemark.server.local;

import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Runs of ports on loopback. */
public final class Ports {
  /** Below the ephemeral range, where an outgoing connection could take a stopped node's port. */
  private static final int LOWEST = 23_000;

  private static final int END = 32_000;

  private Ports() {}

  /** The first of {@code count} free ports. It is random, so that clusters can start together. */
  public static int findFree(int count) {
    for (int attempt = 0; attempt < 200; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, END - count) / 10 * 10;
      if (firstTaken(first, count) < 0) {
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
