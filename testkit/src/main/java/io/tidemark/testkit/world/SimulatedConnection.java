package io.tidemark.testkit.world;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.KeyHash;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection from a machine that is no member to a node. Messages keep their order, and wait
 * out a cut. The death of a process resets it, and the loss of power leaves it silent.
 */
public final class SimulatedConnection {
  /** Takes what comes to one end, on the loop of its process. */
  public interface Listener {
    void receive(byte[] message);

    void closed();
  }

  /** Where the client stands in the network. Each message asks again. */
  public interface Place {
    int regionNumber();

    /** The cuts between this node and the others cut the client off too. */
    int besideNode();

    /** Whether the client is cut off from all nodes. */
    boolean isIsolated();

    /** Added each way. */
    long slownessMicros();
  }

  private static final long RETRANSMISSION_MICROS = 200 * Micros.MILLI;

  /** TCP gives up after about so many. */
  private static final int MOST_RETRANSMISSIONS = 100;

  /** Stands for the end of the stream. */
  private static final byte[] CLOSE = {};

  /** One side's socket. */
  public final class End {
    private record InFlight(byte[] message, long realBytes, long arrivalMicros) {}

    private final SimulatedMachine machine;

    /** On their way from this end. */
    private final Deque<InFlight> inFlight = new ArrayDeque<>();

    /** Null at the node's end, until the first message has reached it. */
    private @Nullable SimulatedProcess process;

    private @Nullable Listener listener;
    private boolean closed;
    private int retransmissions;

    private End(SimulatedMachine machine) {
      this.machine = machine;
    }

    public void send(byte[] message) {
      if (!closed && requireNonNull(process).isAlive()) {
        world.record(KeyHash.hash(message, 0, message.length));
        transmit(message);
      }
    }

    /** The other end hears of it after all that was sent, and this end hears nothing more. */
    public void close() {
      if (!closed) {
        closed = true;
        if (process != null) {
          process.connections.remove(this);
        }
        transmit(CLOSE);
      }
    }

    private void open(SimulatedProcess owner) {
      process = owner;
      owner.connections.add(this);
    }

    private End other() {
      return this == client ? server : client;
    }

    private void transmit(byte[] message) {
      long departure = Math.max(world.nowMicros(), openAtMicros);
      CostModel costs = world.costs();
      long realBytes = costs == null ? 0 : costs.realBytes(message, 0, message.length);
      if (costs != null && process != null && message != CLOSE) {
        SimulatedCpu processor = process.processor();
        processor.bill(CostModel.MESSAGE_NANOS + realBytes * CostModel.MESSAGE_BYTE_NANOS);
        departure =
            Math.max(
                departure,
                machine.card.pass(world.nowMicros() + processor.elapsedMicros(), realBytes));
      }
      long jitterMicros = client.machine.random.nextLong(world.network().jitterMicros() + 1);
      inFlight.add(
          new InFlight(message, realBytes, departure + delayMicros(this == server) + jitterMicros));
      if (inFlight.size() == 1) {
        awaitFirst();
      }
    }

    private void awaitFirst() {
      long waitMicros = inFlight.element().arrivalMicros() - world.nowMicros();
      world.loop().schedule(waitMicros, this::arrive);
    }

    private void arrive() {
      int node = server.machine.node();
      boolean isCut =
          place.isIsolated()
              || (this == client
                  ? world.network().isCut(place.besideNode(), node)
                  : world.network().isCut(node, place.besideNode()));
      if (isCut || !other().machine.hasPower()) {
        if (++retransmissions < MOST_RETRANSMISSIONS) {
          world.loop().schedule(RETRANSMISSION_MICROS, this::arrive);
        }
        return;
      }
      retransmissions = 0;
      InFlight first = inFlight.remove();
      if (!inFlight.isEmpty()) {
        awaitFirst();
      }
      End receiver = other();
      if (world.costs() == null) {
        receiver.take(first);
      } else {
        long throughAt = receiver.machine.card.pass(world.nowMicros(), first.realBytes());
        world.loop().schedule(throughAt - world.nowMicros(), () -> receiver.take(first));
      }
    }

    private void take(InFlight arrived) {
      if (process == null && !closed && machine.isUp()) {
        open(requireNonNull(machine.latestProcess()));
      }
      SimulatedProcess owner = process;
      if (owner == null || !owner.isAlive()) {
        close();
      } else {
        owner.performOnLoop(() -> deliver(owner, arrived));
      }
    }

    private void deliver(SimulatedProcess owner, InFlight arrived) {
      if (closed) {
        return;
      }
      if (listener == null) {
        owner.processor().bill(CostModel.CONNECTION_NANOS);
        listener = accept.apply(this);
      }
      if (arrived.message() == CLOSE) {
        closed = true;
        owner.connections.remove(this);
        listener.closed();
      } else {
        owner
            .processor()
            .bill(CostModel.MESSAGE_NANOS + arrived.realBytes() * CostModel.MESSAGE_BYTE_NANOS);
        listener.receive(arrived.message());
      }
    }
  }

  private final World world;
  private final Place place;
  private final Function<End, Listener> accept;
  private final End client;
  private final End server;
  private final long openAtMicros;

  private SimulatedConnection(
      SimulatedMachine from, Place place, int node, Function<End, Listener> accept) {
    world = from.world;
    this.place = place;
    this.accept = accept;
    client = new End(from);
    server = new End(world.machine(node));
    openAtMicros =
        world.nowMicros()
            + CostModel.CONNECTION_ROUND_TRIPS * (delayMicros(false) + delayMicros(true));
  }

  /**
   * Connects the running process of a machine to whichever process of a node gets its first
   * message.
   *
   * @param accept is given the node's end, on the node's loop
   */
  public static End open(
      SimulatedMachine from,
      Place place,
      Listener listener,
      int node,
      Function<End, Listener> accept) {
    End end = new SimulatedConnection(from, place, node, accept).client;
    end.open(requireNonNull(from.latestProcess()));
    end.listener = listener;
    return end;
  }

  private long delayMicros(boolean fromNode) {
    return world
            .network()
            .outsiderDelayMicros(place.regionNumber(), server.machine.node(), fromNode)
        + place.slownessMicros();
  }
}
