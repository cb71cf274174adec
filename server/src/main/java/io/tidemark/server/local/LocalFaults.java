package io.tidemark.server.local;

import io.tidemark.server.runtime.NetworkCutFile;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Breaks a local cluster's clocks and network. Each call returns once the fault is in force. */
public final class LocalFaults {
  private final LocalCluster local;

  LocalFaults(LocalCluster local) {
    this.local = local;
  }

  public void jumpClock(int node, long ms) {
    clock(node, "jump_ms", ms);
  }

  public void driftClock(int node, long ppm) {
    clock(node, "drift_ppm", ppm);
  }

  public void freezeClock(int node) {
    clock(node, "freeze", true);
  }

  /** Sets the half-width that the clock declares. */
  public void widenClock(int node, long ms) {
    clock(node, "widen_ms", ms);
  }

  public void resetClock(int node) {
    clock(node, "reset", true);
  }

  /** Delays all that the node sends to other nodes. 0 heals. */
  public void slow(int node, long ms) {
    call(node, "/v1/faults/slow", Map.of("ms", ms));
  }

  /** Replaces any earlier cut. It holds for nodes that are stopped or paused now, too. */
  public void cut(Set<Integer> victims) {
    List<String> names = victims.stream().sorted().map(local.cluster()::name).toList();
    try {
      new NetworkCutFile(local.dir()).write(names);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // The calls only hasten what the file says, so one that fails does no harm.
    tellAll("/v1/faults/cut", Map.of("nodes", names));
  }

  /** Ends the cut. */
  public void heal() {
    cut(Set.of());
  }

  /** Ends every delay that {@link #slow} set. */
  public void hurry() {
    tellAll("/v1/faults/slow", Map.of("ms", 0));
  }

  private void tellAll(String path, Map<String, ?> body) {
    local.awake().stream()
        .map(node -> local.calls().post(node, path, body).exceptionally(failure -> null))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** {@code body} is that of {@code POST /v1/faults/clock}. */
  public void breakClock(int node, Map<String, ?> body) {
    call(node, "/v1/faults/clock", body);
  }

  private void clock(int node, String field, Object value) {
    breakClock(node, Map.of(field, value));
  }

  private void call(int node, String path, Map<String, ?> body) {
    String name = local.cluster().name(node);
    try {
      HttpResponse<String> response = local.calls().post(node, path, body).join();
      if (response.statusCode() / 100 != 2) {
        throw new SetupException(name + " refused the fault: " + response.body());
      }
    } catch (CompletionException e) {
      throw new SetupException(
          name + " does not answer at " + local.address(node) + ". Is it running?", e);
    }
  }
}
