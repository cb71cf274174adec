package io.tidemark.server.limits;

import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.SetupException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.util.EnumMap;
import java.util.Map;
import java.util.Properties;

/**
 * How much of each resource all clients of a process may hold. They get at most half of its file
 * descriptors and about two fifths of its heap; the rest is kept for disks, peers and owners.
 */
public record ClientCapacity(Map<Resource, Long> amounts) {
  /** What a connection's own buffers take, with TLS. */
  private static final long CONNECTION_BYTES = 64 << 10;

  private static final long QUERY_BYTES = 2 << 10;

  /** Room for the largest body, or for a page of results. */
  private static final long MIN_BYTES = 64 << 20;

  /** A heap below this would not survive the largest body. */
  private static final long SMALL_HEAP_BYTES = 240 << 20;

  /** Even there, a token's share must take the largest frame. */
  private static final long MIN_REQUEST_BYTES = 12 << 20;

  /** No process comes near this much of anything, and a few such amounts can still be added. */
  private static final BigInteger ENDLESS = BigInteger.ONE.shiftLeft(60);

  public static ClientCapacity ofThisProcess() {
    return ofThisProcess(Settings.DEFAULTS.partitions());
  }

  /** The property {@code tidemark.limit.RESOURCE} overrides each amount. */
  public static ClientCapacity ofThisProcess(int partitions) {
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return of(Runtime.getRuntime().maxMemory(), files)
        .withRoomFor(partitions)
        .overriddenBy(System.getProperties());
  }

  /** A provisional stream takes three queries for each partition, and must fit a token's share. */
  ClientCapacity withRoomFor(int partitions) {
    return with(Resource.QUERIES, Math.max(total(Resource.QUERIES), 4L * partitions));
  }

  ClientCapacity overriddenBy(Properties properties) {
    ClientCapacity capacity = this;
    for (Resource resource : Resource.values()) {
      String name = "tidemark.limit." + resource.label();
      String text = properties.getProperty(name);
      if (text != null) {
        if (!text.matches("0*[1-9]\\d*")) {
          throw new SetupException(name + " must be a whole number above 0, not '" + text + "'.");
        }
        capacity = capacity.with(resource, new BigInteger(text).min(ENDLESS).longValue());
      }
    }
    return capacity;
  }

  public static ClientCapacity of(long heapBytes, long files) {
    long unauthenticated =
        Math.min(files / 8, between(256, heapBytes / 32 / CONNECTION_BYTES, 4_096));
    long connections = Math.min(files / 4, Math.max(256, heapBytes / 16 / CONNECTION_BYTES));
    long bytes = Math.max(MIN_BYTES, heapBytes / 8);
    long requestBytes =
        heapBytes < SMALL_HEAP_BYTES ? Math.max(MIN_REQUEST_BYTES, heapBytes / 8) : bytes;
    return new ClientCapacity(
        Map.of(
            Resource.UNAUTHENTICATED_CONNECTIONS, unauthenticated,
            Resource.PEER_HANDSHAKES, unauthenticated,
            Resource.CONNECTIONS, connections,
            Resource.REQUEST_BYTES, requestBytes,
            Resource.REPLY_BYTES, bytes,
            Resource.STREAMS, connections / 2,
            Resource.QUERIES, between(16_384, heapBytes / 64 / QUERY_BYTES, 65_536)));
  }

  public ClientCapacity with(Resource resource, long amount) {
    Map<Resource, Long> changed = new EnumMap<>(amounts);
    changed.put(resource, amount);
    return new ClientCapacity(changed);
  }

  public long total(Resource resource) {
    return requireNonNull(amounts.get(resource));
  }

  /** One token leaves a quarter for the others. */
  long tokenShare(Resource resource) {
    return total(resource) - total(resource) / 4;
  }

  long sockets() {
    return amounts.keySet().stream().filter(Resource::isSocket).mapToLong(this::total).sum();
  }

  private static long between(long least, long wanted, long most) {
    return Math.max(least, Math.min(wanted, most));
  }
}
