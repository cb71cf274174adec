package io.tidemark.query;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Mirrors;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a reader's follows to the {@link Mirrors} of its region. While a mirror refuses or is
 * silent, the owner is asked directly, for one answer at a time.
 *
 * <p>Two owners are followed through two mirrors, so one silent mirror alone delays nothing. But
 * the same failure may make the other owner late, or silence the region, so readers also ping their
 * mirrors.
 */
final class MirrorRoutes {
  private static final long PING_TIMEOUT_MICROS = 20 * Micros.MILLI;

  /** A mirror that has been heard so lately is not pinged. */
  private static final long LATELY_MICROS = 50 * Micros.MILLI;

  /** A mirror that is catching up is passed over for this long. */
  private static final long CATCH_UP_MICROS = 5 * Micros.SECOND;

  private static final class Mirror {
    final int node;
    final Set<Route> routes = new LinkedHashSet<>();
    long heardAtMicros = Micros.BEGINNING;
    long pingedAtMicros = Micros.BEGINNING;
    long catchesUpUntilMicros = Micros.BEGINNING;
    Cancellable ping = Cancellable.NOTHING;

    Mirror(int node) {
      this.node = node;
    }
  }

  private final HedgedReads reads;
  private final int self;
  private final int region;
  private final QuerySender sender;
  private final Loop loop;

  /** Apart from the owners' suspects, since a mirror that answers may still be a late owner. */
  private final NodeBackoff silent;

  private final Map<Integer, Mirror> mirrors = new TreeMap<>();

  /** Up at once and down slowly, so that readers do not flee from mirrors that are only busy. */
  private long slowPingMicros;

  /** {@code self} is negative for a client. */
  MirrorRoutes(HedgedReads reads, int self, int region) {
    this.reads = reads;
    this.self = self;
    this.region = region;
    this.sender = reads.querySender();
    this.loop = reads.loop();
    this.silent = new NodeBackoff(loop);
  }

  /** {@code isHedge} says that another owner has been asked the same already. */
  Route open(Follow follow, boolean isHedge, Consumer<Push> pushes) {
    Layout layout = reads.layout();
    Route route = new Route(follow, pushes);
    if (reads.regionOf(follow.owner()) == region
        || layout.nodesIn(region).length == 0
        || reads.isHistory(follow.query())
        || avoidsMirrors(follow.query())) {
      route.goDirectly(follow);
    } else {
      int[] choices = Mirrors.of(layout, region, follow.query().partition(), follow.owner());
      IntStream.of(choices)
          .filter(node -> isUsable(node, isHedge))
          .findFirst()
          .ifPresentOrElse(node -> route.goThrough(mirror(node), follow), route::detour);
      if (route.way() != choices[0]) {
        route.check();
      }
    }
    return route;
  }

  /**
   * A region with owners has its mirrors on the same busy nodes and links. So whatever makes its
   * own finals late holds up those of far owners too. Readers of named keys stay with the mirrors,
   * since they come in thousands. See journal/following-all-owners.md.
   */
  private boolean avoidsMirrors(Query.Chained query) {
    return query instanceof Query.Finals
        && !query.keys().isNamesOnly()
        && reads.followsAllOwners()
        && IntStream.of(reads.layout().owners(query.partition()))
            .anyMatch(owner -> reads.regionOf(owner) == region);
  }

  private boolean isUsable(int node, boolean isHedge) {
    if (silent.contains(node)) {
      if (!silent.isResting(node)) {
        ping(mirror(node));
      }
      return false;
    }
    if (loop.nowMicros() < mirror(node).catchesUpUntilMicros) {
      return false;
    }
    boolean mayBeSlow = (isHedge || reads.backoff().contains(node)) && sender.isReceivingFrom(node);
    return sender.isReachable(node) && !sender.isImpaired(node) && !mayBeSlow;
  }

  private void ping(Mirror mirror) {
    long now = loop.nowMicros();
    long timeoutMicros =
        reads.roundTripMicros(mirror.node)
            + reads.layout().settings().paced(PING_TIMEOUT_MICROS)
            + 2 * slowPingMicros;
    if (now - mirror.pingedAtMicros < timeoutMicros
        && mirror.heardAtMicros < mirror.pingedAtMicros) {
      return;
    }
    mirror.pingedAtMicros = now;
    mirror.ping.cancel();
    mirror.ping =
        sender.ask(
            mirror.node,
            new Query.Locate(0),
            0,
            answer -> {
              if (answer instanceof Answer.Owners) {
                long tookMicros = Math.min(loop.nowMicros() - now, HedgedReads.HEDGE_MICROS);
                slowPingMicros = Math.max(tookMicros, slowPingMicros - slowPingMicros / 16);
                heard(mirror);
              }
            });
    // If the reader itself has stood still, the reply waits in its socket.
    loop.schedule(timeoutMicros, () -> loop.schedule(Micros.MILLI, () -> judge(mirror, now)));
  }

  private void judge(Mirror mirror, long pingedAtMicros) {
    if (mirror.heardAtMicros >= pingedAtMicros || sender.isReceivingFrom(mirror.node)) {
      return;
    }

    silent.failed(mirror.node);
    List.copyOf(mirror.routes).forEach(Route::detour);
  }

  private void heard(Mirror mirror) {
    mirror.heardAtMicros = loop.nowMicros();
    silent.succeeded(mirror.node);
  }

  private Mirror mirror(int node) {
    return mirrors.computeIfAbsent(node, Mirror::new);
  }

  /** One follow. While it is open both through a mirror and directly, the first to push wins. */
  final class Route implements Cancellable {
    private final int owner;
    private final Consumer<Push> pushes;
    private Query.Chained next;
    private @Nullable Mirror mirror;
    private Cancellable throughMirror = Cancellable.NOTHING;
    private @Nullable Cancellable direct;

    private Route(Follow follow, Consumer<Push> pushes) {
      this.owner = follow.owner();
      this.next = follow.query();
      this.pushes = pushes;
    }

    /** The node that its pushes come from. */
    int way() {
      return mirror == null ? owner : mirror.node;
    }

    /** Goes round its mirror, unless that shows itself alive. */
    void check() {
      if (mirror != null
          && mirror.node != self
          && loop.nowMicros() - mirror.heardAtMicros >= LATELY_MICROS) {
        ping(mirror);
      }
    }

    private void goThrough(Mirror chosen, Follow follow) {
      mirror = chosen;
      chosen.routes.add(this);
      throughMirror = sender.follow(chosen.node, follow, push -> onMirrored(chosen, push));
    }

    private void onMirrored(Mirror from, Push push) {
      if (push.kind() == Push.Kind.REFUSED) {
        if (Push.CATCHING_UP.equals(push.answer())) {
          from.catchesUpUntilMicros = loop.nowMicros() + CATCH_UP_MICROS;
        }
        leaveMirror();
        detour();
        return;
      }
      heard(from);
      endDirect();
      next = next.after(push.answer()).orElse(next);
      if (avoidsMirrors(next)) {
        // Now a new follow has a whole window in which to reach the owner.
        leaveMirror();
        pushes.accept(new Push(Push.Kind.LAST, push.position(), push.answer()));
      } else {
        pushes.accept(push);
      }
    }

    private void detour() {
      if (direct == null) {
        goDirectly(new Follow(owner, next, false));
      }
    }

    private void goDirectly(Follow follow) {
      direct =
          sender.follow(
              owner,
              follow,
              push -> {
                leaveMirror();
                pushes.accept(push);
              });
    }

    private void leaveMirror() {
      throughMirror.cancel();
      if (mirror != null) {
        mirror.routes.remove(this);
        mirror = null;
      }
    }

    private void endDirect() {
      if (direct != null) {
        direct.cancel();
        direct = null;
      }
    }

    @Override
    public void cancel() {
      leaveMirror();
      endDirect();
    }
  }
}
