package io.tidemark.server.limits;

/**
 * What one piece of work on a connection holds, until it is closed. It outlives its connection, as
 * the work may. Any thread may call it.
 */
public final class Lease implements AutoCloseable {
  private final ClientLimits limits;
  private final ClientConnection connection;
  private final long[] held = new long[Resource.COUNT];
  private boolean closed;

  Lease(ClientLimits limits, ClientConnection connection) {
    this.limits = limits;
    this.connection = connection;
  }

  /**
   * Takes more of a resource, if need be from other connections, which are then closed.
   *
   * @throws LimitException if there is no room; nothing more is then held
   */
  public void take(Resource resource, long amount) {
    synchronized (limits) {
      if (closed) {
        throw LimitException.callIsOver();
      }
      limits.makeRoom(connection, resource, amount, held[resource.ordinal()]);
      charge(resource, amount);
    }
  }

  /** Takes or gives back, so as to hold this amount. Once it is closed, it does neither. */
  public void resize(Resource resource, long amount) {
    synchronized (limits) {
      long more = amount - held[resource.ordinal()];
      if (more > 0 && !closed) {
        take(resource, more);
      } else {
        charge(resource, more);
      }
    }
  }

  /** Counts what is already in use, even beyond the limit, so that later work is refused. */
  public void charge(Resource resource, long amount) {
    synchronized (limits) {
      if (!closed && amount != 0) {
        held[resource.ordinal()] += amount;
        limits.add(connection, resource, amount);
      }
    }
  }

  @Override
  public void close() {
    synchronized (limits) {
      for (Resource resource : ClientLimits.RESOURCES) {
        charge(resource, -held[resource.ordinal()]);
      }
      closed = true;
    }
  }
}
