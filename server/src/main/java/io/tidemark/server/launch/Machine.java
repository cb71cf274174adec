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
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What nodes and gateways take from their machine alike. */
final class Machine {
  /** Of the hosts that resolve to loopback, these do so on every machine. */
  private static final Pattern ALWAYS_LOOPBACK =
      Pattern.compile("(?i)[\\d.]+|.*:.*|(.*\\.)?localhost\\.?");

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

  /** {@code insecure} lets other machines reach it without credentials, where the file says so. */
  static InetSocketAddress bindAddress(
      HostPort advertised, @Nullable String listen, boolean insecure, ClusterFile file) {
    List<HostPort> members = file.present().stream().map(node -> file.node(node).peer()).toList();
    return bindAddress(
        advertised, listen, file.security() != null, insecure, members, HostPort::resolve);
  }

  static InetSocketAddress bindAddress(
      HostPort advertised,
      @Nullable String listen,
      boolean hasCredentials,
      boolean insecure,
      List<HostPort> members,
      Function<HostPort, InetSocketAddress> resolver) {
    InetSocketAddress address =
        resolver.apply(listen == null ? advertised : new HostPort(listen, advertised.port()));
    if (address.isUnresolved()) {
      throw new RetriableSetupException(
          "Can't find the host "
              + address.getHostString()
              + ". Check its name in the cluster file.");
    }
    if (!address.getAddress().isLoopbackAddress() && !hasCredentials && !insecure) {
      throw new SetupException(
          "Refusing to listen on "
              + address.getHostString()
              + " without credentials: anybody could send, read and join. Make some with `tidemark init`, or pass --insecure.");
    }
    // Debian gives a machine's own name 127.0.1.1, which is not what other machines mean by it.
    boolean isLoopbackOnlyHere =
        listen == null
            && hasCredentials
            && address.getAddress().isLoopbackAddress()
            && !ALWAYS_LOOPBACK.matcher(advertised.host()).matches()
            && members.stream().map(resolver).anyMatch(Machine::isElsewhere);
    return isLoopbackOnlyHere ? new InetSocketAddress(advertised.port()) : address;
  }

  /** Where a listener is bound, for the log. */
  static String describe(InetSocketAddress bound) {
    return bound.getAddress().isAnyLocalAddress()
        ? "all addresses"
        : bound.getAddress().getHostAddress();
  }

  private static boolean isElsewhere(InetSocketAddress member) {
    return !member.isUnresolved() && !member.getAddress().isLoopbackAddress();
  }
}
