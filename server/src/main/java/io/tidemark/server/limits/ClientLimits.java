package io.tidemark.server.limits;

import io.netty.channel.Channel;
import io.tidemark.host.MemoryBudget;
import io.tidemark.server.limits.LimitException.Kind;
import io.tidemark.server.runtime.Caller;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a process's {@link ClientCapacity} among its clients, and closes connections that miss a
 * deadline. Any thread may call it.
 *
 * <p>When a resource runs out, room is made by closing connections that hold some of it, in the
 * order of {@link EvictionRank}; if there is none to close, the request is refused. A token that
 * has reached its share can displace only its own connections, and an anonymous client only
 * anonymous clients. So a flood competes with itself.
 */
public final class ClientLimits {
  private static final Logger LOG = LoggerFactory.getLogger(ClientLimits.class);

  /** Time is counted in calls of {@link #tick}, so that a pause of the process expires nobody. */
  private static final int TICK_MILLIS = 250;

  static final int TICKS_PER_SECOND = 1_000 / TICK_MILLIS;
  private static final int STALLED_AFTER_TICKS = TICKS_PER_SECOND;
  private static final int TICKS_BETWEEN_WARNINGS = 30 * TICKS_PER_SECOND;

  /** Sockets that may still be open after their eviction, because another thread closes them. */
  private static final int CLOSING_SOCKETS = 32;

  static final List<Resource> RESOURCES = List.of(Resource.values());

  /** Who gives way first. */
  private enum EvictionRank {
    ANONYMOUS,
    /** Idle, or slow to send or to read, for a second or more. */
    STALLED,
    /** At work, but for a token that holds more than the one that asks would. */
    OVER_FAIR_SHARE,
    SAFE
  }

  /** What a metric is kept by. All anonymous clients have one name. */
  public record Label(Resource resource, String token) {}

  /** A copy of all figures, for metrics. */
  public record Usage(
      Map<Label, Long> held,
      Map<Label, Long> refusals,
      Map<Label, Long> evictions,
      Map<ClientDeadline, Long> timeouts) {}

  private final ClientCapacity capacity;
  private final ClientMemory memory = new ClientMemory();
  private final long[] held = new long[Resource.COUNT];
  private final Map<Object, ClientAccount> accounts = new HashMap<>();
  private final Set<ClientConnection> open = new LinkedHashSet<>();
  private final List<Set<ClientConnection>> holders = new ArrayList<>();
  private final Map<Label, Long> refusals = new HashMap<>();
  private final Map<Label, Long> evictions = new HashMap<>();
  private final Map<ClientDeadline, Long> timeouts = new EnumMap<>(ClientDeadline.class);
  private volatile long ticks;
  private long nextWarningTick;

  public ClientLimits(ClientCapacity capacity) {
    this.capacity = capacity;
    for (Resource resource : RESOURCES) {
      holders.add(new LinkedHashSet<>());
      refusals.put(new Label(resource, Caller.ANONYMOUS.name()), 0L);
      evictions.put(new Label(resource, Caller.ANONYMOUS.name()), 0L);
    }
    Arrays.stream(ClientDeadline.values())
        .filter(ClientDeadline::hasDeadline)
        .forEach(wait -> timeouts.put(wait, 0L));
  }

  /** Starts to enforce the deadlines. */
  public ClientLimits tickOn(ScheduledExecutorService timer) {
    timer.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    return this;
  }

  /** Has requests and replies count against a node's budget, in the place of its earlier one. */
  public synchronized void chargeTo(int node, MemoryBudget budget) {
    memory.chargeTo(node, budget);
  }

  public ClientCapacity capacity() {
    return capacity;
  }

  /** Takes in a new connection to the client port. If it can't, it closes it and returns false. */
  public boolean admitClient(Channel channel) {
    return admit(channel, Resource.UNAUTHENTICATED_CONNECTIONS);
  }

  /** The same for the peer port. */
  public boolean admitPeer(Channel channel) {
    return admit(channel, Resource.PEER_HANDSHAKES);
  }

  private boolean admit(Channel channel, Resource socket) {
    var connection = new ClientConnection(this, channel);
    channel.attr(ClientConnection.KEY).set(connection);
    channel.pipeline().addFirst(connection);
    try {
      enter(connection, networkOf(channel), socket);
    } catch (LimitException full) {
      channel.close();
      return false;
    }
    channel.closeFuture().addListener(closed -> forget(connection));
    return true;
  }

  private synchronized void enter(ClientConnection connection, Object network, Resource socket) {
    ClientAccount account = accountOf(network, Caller.ANONYMOUS);
    if (open.size() >= capacity.sockets() + CLOSING_SOCKETS) {
      throw refuse(account, socket, Kind.NODE_FULL);
    }
    makeRoom(connection, account, socket, 1);
    join(connection, account);
    open.add(connection);
    add(connection, socket, 1);
  }

  /** One host commonly has a whole /64 of IPv6 addresses. */
  public static Object networkOf(Channel channel) {
    if (channel.remoteAddress() instanceof InetSocketAddress remote) {
      return remote.getAddress() instanceof Inet6Address six
          ? (Object) ByteBuffer.wrap(six.getAddress()).getLong()
          : remote.getAddress();
    }
    return "unknown";
  }

  synchronized void identify(ClientConnection connection, Caller caller) {
    if (connection.evicted || !open.contains(connection)) {
      throw LimitException.callIsOver();
    }
    if (caller.isAnonymous() || caller.equals(connection.account.caller)) {
      return;
    }
    ClientAccount account = accountOf(caller, caller);
    makeRoom(connection, account, Resource.CONNECTIONS, 1);
    giveBackSocket(connection);
    for (int i = 0; i < Resource.COUNT; i++) {
      connection.account.held[i] -= connection.held[i];
      account.held[i] += connection.held[i];
    }
    leave(connection);
    join(connection, account);
    add(connection, Resource.CONNECTIONS, 1);
  }

  /** Gives back its socket. Its leases are given back by those who do the work. */
  synchronized void forget(ClientConnection connection) {
    if (open.remove(connection)) {
      connection.wait = ClientDeadline.NOTHING;
      giveBackSocket(connection);
      leave(connection);
    }
  }

  private void giveBackSocket(ClientConnection connection) {
    for (Resource resource : RESOURCES) {
      if (resource.isSocket()) {
        add(connection, resource, -connection.held(resource));
      }
    }
  }

  /** Closes the connections that have missed their deadlines. */
  synchronized void tick() {
    ticks++;
    List<ClientConnection> late = new ArrayList<>();
    for (ClientConnection connection : open) {
      ClientDeadline wait = connection.wait;
      if (!connection.evicted
          && wait.hasDeadline()
          && ticks - connection.waitingSinceTick > (long) wait.seconds * TICKS_PER_SECOND) {
        timeouts.merge(wait, 1L, Long::sum);
        late.add(connection);
      }
    }
    for (ClientConnection connection : late) {
      ClientDeadline wait = connection.wait;
      String detail = "The client took over %d s to %s.".formatted(wait.seconds, wait.task);
      evict(connection, new LimitException(Kind.TIMED_OUT, detail));
    }
  }

  long ticks() {
    return ticks;
  }

  /** {@code had} is what the same piece of work holds already. Only under this object's lock. */
  void makeRoom(ClientConnection asker, Resource resource, long amount, long had) {
    if (asker.evicted) {
      throw LimitException.callIsOver();
    }
    if (had + amount > shareOf(asker.account, resource)) {
      throw refuse(asker.account, resource, Kind.TOO_LARGE);
    }
    makeRoom(asker, asker.account, resource, amount);
  }

  private void makeRoom(
      ClientConnection asker, ClientAccount account, Resource resource, long amount) {
    while (true) {
      boolean nodeFull =
          held[resource.ordinal()] + amount > capacity.total(resource)
              || (resource.isMemory()
                  && !memory.hasRoom(amount, held[resource.ordinal()] - asker.held(resource)));
      boolean tokenFull =
          hasShare(account) && account.held(resource) + amount > capacity.tokenShare(resource);
      if (!nodeFull && !tokenFull) {
        return;
      }
      Kind kind = tokenFull ? Kind.TOKEN_FULL : Kind.NODE_FULL;
      ClientConnection victim = chooseVictim(asker, account, resource, amount, tokenFull);
      if (victim == null) {
        throw refuse(account, resource, kind);
      }
      evictions.merge(new Label(resource, victim.account.caller.name()), 1L, Long::sum);
      evict(victim, explain(account, resource, kind, "This connection had to give way."));
    }
  }

  private @Nullable ClientConnection chooseVictim(
      ClientConnection asker,
      ClientAccount account,
      Resource resource,
      long amount,
      boolean ownOnly) {
    Comparator<ClientConnection> amongEquals =
        Comparator.<ClientConnection>comparingLong(each -> -each.account.held(resource))
            .thenComparingLong(each -> each.waitingSinceTick);
    ClientConnection victim = null;
    EvictionRank lowest = EvictionRank.SAFE;
    for (ClientConnection holder : holders.get(resource.ordinal())) {
      if (holder != asker && (!ownOnly || holder.account == account)) {
        EvictionRank standing = standingOf(holder, account, resource, amount);
        if (standing.compareTo(lowest) < 0
            || (standing == lowest && victim != null && amongEquals.compare(holder, victim) < 0)) {
          victim = holder;
          lowest = standing;
        }
      }
    }
    return victim;
  }

  private EvictionRank standingOf(
      ClientConnection holder, ClientAccount asking, Resource resource, long amount) {
    if (holder.account.caller.isAnonymous()) {
      return EvictionRank.ANONYMOUS;
    } else if (asking.caller.isAnonymous()) {
      return EvictionRank.SAFE;
    } else if (holder.isWaitingForClient()
        && ticks - holder.waitingSinceTick > STALLED_AFTER_TICKS) {
      return EvictionRank.STALLED;
    }
    return holder.account.held(resource) > asking.held(resource) + amount
        ? EvictionRank.OVER_FAIR_SHARE
        : EvictionRank.SAFE;
  }

  private void evict(ClientConnection victim, LimitException why) {
    release(victim);
    victim.closeSoon(why);
  }

  /** All that it holds counts as free at once, and it can take no more. */
  synchronized void release(ClientConnection victim) {
    for (Resource resource : RESOURCES) {
      add(victim, resource, -victim.held(resource));
    }
    victim.evicted = true;
  }

  /** Only under this object's lock. */
  void add(ClientConnection connection, Resource resource, long amount) {
    if (amount == 0 || connection.evicted) {
      return;
    }
    int index = resource.ordinal();
    if (connection.held[index] == 0) {
      holders.get(resource.ordinal()).add(connection);
    }
    if (resource.isMemory()) {
      memory.add(amount);
    }
    held[index] += amount;
    connection.account.held[index] += amount;
    connection.held[index] += amount;
    if (connection.held[index] == 0) {
      holders.get(resource.ordinal()).remove(connection);
    }
  }

  private ClientAccount accountOf(Object key, Caller caller) {
    ClientAccount known = accounts.get(key);
    return known != null ? known : new ClientAccount(key, caller);
  }

  private void join(ClientConnection connection, ClientAccount account) {
    accounts.put(account.key, account);
    account.connections++;
    connection.account = account;
  }

  /** There are few tokens, and their accounts stay. There is no end of addresses. */
  private void leave(ClientConnection connection) {
    ClientAccount account = connection.account;
    if (--account.connections == 0 && account.caller.isAnonymous()) {
      accounts.remove(account.key);
    }
  }

  /**
   * Without tokens all callers are one, which may have everything. Anonymous clients give way
   * anyway.
   */
  private static boolean hasShare(ClientAccount account) {
    return !account.caller.isAnonymous() && !account.caller.equals(Caller.ANYONE);
  }

  private long shareOf(ClientAccount account, Resource resource) {
    return hasShare(account) ? capacity.tokenShare(resource) : capacity.total(resource);
  }

  private LimitException refuse(ClientAccount account, Resource resource, Kind kind) {
    refusals.merge(new Label(resource, account.caller.name()), 1L, Long::sum);
    String remedy =
        kind == Kind.TOO_LARGE ? "Ask for less at a time." : "Try again, or try another node.";
    return explain(account, resource, kind, remedy);
  }

  private LimitException explain(
      ClientAccount account, Resource resource, Kind kind, String outcome) {
    String limit =
        (kind == Kind.NODE_FULL ? capacity.total(resource) : shareOf(account, resource))
            + " "
            + resource.plural;
    String reason =
        switch (kind) {
          case TOKEN_FULL ->
              "The token '" + account.caller.name() + "' has its limit of " + limit + " here.";
          case TOO_LARGE -> "This call alone needs more than the limit of " + limit + ".";
          default ->
              "This node has its limit of "
                  + limit
                  + (resource.isMemory() ? ", or is short of memory." : ".");
        };
    if (ticks >= nextWarningTick) {
      nextWarningTick = ticks + TICKS_BETWEEN_WARNINGS;
      LOG.warn("Turning clients away. {} The tidemark_client_* metrics say whom.", reason);
    }
    return new LimitException(kind, reason + " " + outcome);
  }

  public synchronized Usage usage() {
    Map<Label, Long> byToken = new HashMap<>();
    for (Resource resource : RESOURCES) {
      byToken.put(new Label(resource, Caller.ANONYMOUS.name()), 0L);
      for (ClientConnection holder : holders.get(resource.ordinal())) {
        Label label = new Label(resource, holder.account.caller.name());
        byToken.merge(label, holder.held(resource), Long::sum);
      }
    }
    return new Usage(byToken, Map.copyOf(refusals), Map.copyOf(evictions), Map.copyOf(timeouts));
  }
}
