package io.tidemark.server.launch;

import io.tidemark.host.ClockSource;
import io.tidemark.server.runtime.ChronyClock;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.PeriodicTask;
import io.tidemark.server.runtime.RetriableSetupException;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.runtime.SystemTime;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** What nodes and gateways take from their machine alike. */
final class Machine {
  private Machine() {}

  static ClockSource clock(ClusterFile file, @Nullable ClockSpec simulated, SharedThreads threads) {
    if (simulated != null) {
      return simulated.start(SystemTime::micros);
    }
    if (file.clockBoundMicros() > 0) {
      return SystemTime.within(file.clockBoundMicros());
    }
    var chrony = new ChronyClock();
    PeriodicTask.start(threads.clock(), 1_000, "Asking chronyd", chrony::poll);
    return chrony;
  }

  /** {@code mayBeOpen} is whether others than this machine may reach it. */
  static InetSocketAddress bindAddress(
      HostPort advertised, @Nullable String listen, boolean mayBeOpen) {
    InetSocketAddress address =
        (listen == null ? advertised : new HostPort(listen, advertised.port())).resolve();
    if (address.isUnresolved()) {
      throw new RetriableSetupException(
          "Can't find the host "
              + address.getHostString()
              + ". Check its name in the cluster file.");
    }
    if (!address.getAddress().isLoopbackAddress() && !mayBeOpen) {
      throw new SetupException(
          "Refusing to listen on "
              + address.getHostString()
              + " without credentials: anybody could send, read and join. Make some with `tidemark init`, or pass --insecure.");
    }
    return address;
  }
}
