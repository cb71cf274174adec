package io.tidemark.simulator.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.binary.Frame;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.BatchReply;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayHost;
import io.tidemark.gateway.GatewayLink;
import io.tidemark.gateway.ProducerGuard;
import io.tidemark.host.ClockSource;
import io.tidemark.host.Host;
import io.tidemark.testkit.world.SimulatedConnection;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The production gateway on a machine of its own, with each of its receipts checked. */
public final class SimulatedGateway {
  private static final long CLIENT_DELAY_MICROS = Micros.MILLI;

  /** A batch that may still reach a node. Its number travels as the producer's credential. */
  private static final class Passage {
    final List<Event> batch;
    final ReceiptChecker.Entry entry;

    /** That of the last node that it has reached. */
    @Nullable Consumer<Receipts> check;

    Passage(List<Event> batch, ReceiptChecker.Entry entry) {
      this.batch = batch;
      this.entry = entry;
    }
  }

  private final SimulatedCluster nodes;
  private final World world;
  private final SimulatedMachine machine;
  private final String name;
  private final int region;
  private final Map<Long, Passage> passages = new HashMap<>();
  private @Nullable Gateway program;
  private long lastPassage;
  private boolean isolated;
  private long slownessMicros;
  private long liedUntilMicros = Micros.BEGINNING;
  private boolean bothClocksLied;

  SimulatedGateway(SimulatedCluster nodes, int number, int region, SplittableRandom random) {
    this.nodes = nodes;
    this.region = region;
    world = nodes.world();
    name = "gateway-" + number;
    machine = world.newOutsider(random);
    machine.setCores(1);
    machine.install(
        host -> {
          program = new Gateway(new OwnHost(host), Gateway.USUAL_UNCONFIRMED_BYTES);
          return (from, message) -> {};
        });
  }

  public SimulatedMachine machine() {
    return machine;
  }

  public int region() {
    return region;
  }

  /** Of the latest process. */
  public Gateway.Status status() {
    return requireNonNull(program, "It has never been started.").status();
  }

  /** Cuts it off from all nodes, or heals that. */
  public void setIsolated(boolean isolated) {
    this.isolated = isolated;
  }

  /** Delays all that goes to or from it by this much more. */
  public void setSlowness(long micros) {
    slownessMicros = micros;
  }

  /** Its wall clock may leave its bound from now on. */
  public void noteLie() {
    liedUntilMicros = Micros.NEVER;
    nodes.receipts().noteLiar(this);
  }

  /** Both of its clocks are off by the same amount, so that it can't tell. */
  public void noteBothClocksLie() {
    bothClocksLied = true;
  }

  public void repairClock() {
    machine.clock().reset();
    liedUntilMicros = Math.min(liedUntilMicros, world.nowMicros());
  }

  boolean hasLiedSince(long timeMicros) {
    return liedUntilMicros >= timeMicros;
  }

  /** The process answers what it has taken, and then ends. */
  public void shutDown() {
    Gateway stopping = program;
    call(
        gateway ->
            gateway.shutDown(
                () ->
                    world
                        .loop()
                        .execute(
                            () -> {
                              if (program == stopping) {
                                machine.kill();
                              }
                            })));
  }

  /** Sends a batch. It waits while the gateway is paused, and is lost if the process ends first. */
  public void submit(List<Event> batch, Consumer<Receipts> done) {
    EventWriter events = new EventWriter(256);
    batch.forEach(events::add);
    call(
        gateway -> {
          long number = ++lastPassage;
          var passage = new Passage(batch, nodes.receipts().enter(region, bothClocksLied));
          passages.put(number, passage);
          gateway.submit(
              new WireWriter().varint(number).toBytes(),
              events.batch(),
              new CheckedReply(number, passage, nodes.toClient(done)));
        });
  }

  private void call(Consumer<Gateway> call) {
    if (machine.isUp()) {
      Gateway process = requireNonNull(program);
      machine.host().loop().schedule(CLIENT_DELAY_MICROS, () -> call.accept(process));
    }
  }

  private final class CheckedReply implements BatchReply {
    private final long number;
    private final Passage passage;
    private final Consumer<Receipts> done;
    private boolean answered;

    CheckedReply(long number, Passage passage, Consumer<Receipts> done) {
      this.number = number;
      this.passage = passage;
      this.done = done;
    }

    @Override
    public void receipts(Receipts receipts) {
      Promise.FAIR_JUDGEMENT.require(!answered, "%s answered a batch twice", name);
      answered = true;
      if (passage.check != null) {
        passage.check.accept(receipts);
      } else {
        Promise.RECEIPTS_MATCH_LOGS.require(
            !(receipts.usual() instanceof Receipt.Saved),
            "%s confirmed a batch that no node has had",
            name);
      }
      if (!(receipts.usual() instanceof Receipt.Unknown)) {
        passages.remove(number);
      }
      done.accept(receipts);
    }

    @Override
    public void rejected(Frame.ErrorCode code, String detail) {
      Promise.FAIR_JUDGEMENT.require(false, "%s rejected a sound batch: %s", name, detail);
    }
  }

  private final class OwnHost implements GatewayHost, SimulatedConnection.Place {
    private final Host host;

    OwnHost(Host host) {
      this.host = host;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public String region() {
      return layout().cluster().regions().names().get(region);
    }

    @Override
    public int regionNumber() {
      return region;
    }

    @Override
    public int besideNode() {
      int[] near = layout().nodesIn(region);
      return near.length == 0 ? 0 : near[Math.floorMod(machine.node(), near.length)];
    }

    @Override
    public boolean isIsolated() {
      return isolated;
    }

    @Override
    public long slownessMicros() {
      return slownessMicros;
    }

    @Override
    public Layout layout() {
      return world.layout();
    }

    @Override
    public Loop loop() {
      return host.loop();
    }

    @Override
    public ClockSource clock() {
      return host.clock();
    }

    @Override
    public GatewayLink connect(int node, GatewayLink.Listener listener) {
      return linkOf(
          SimulatedConnection.open(
              machine,
              this,
              listenerOf(listener),
              node,
              end ->
                  listenerOf(
                      nodes.process(node).gateways().accept(name, linkOf(end), watcher(node)))));
    }
  }

  private ProducerGuard watcher(int node) {
    return (credential, events) -> {
      Passage passage = passages.get(new WireReader(credential).varint());
      Promise.RECEIPTS_MATCH_LOGS.require(
          passage != null, "%s passed on a batch that it had refused or confirmed", name);
      requireNonNull(passage).check = nodes.receipts().passedOn(node, passage.batch, passage.entry);
      return new ProducerGuard.Admitted(() -> {});
    };
  }

  private static GatewayLink linkOf(SimulatedConnection.End end) {
    return new GatewayLink() {
      @Override
      public void send(byte[] message) {
        end.send(message);
      }

      @Override
      public void close() {
        end.close();
      }
    };
  }

  private static SimulatedConnection.Listener listenerOf(GatewayLink.Listener listener) {
    return new SimulatedConnection.Listener() {
      @Override
      public void receive(byte[] message) {
        listener.receive(message, 0, message.length);
      }

      @Override
      public void closed() {
        listener.closed("The connection was reset.");
      }
    };
  }
}
