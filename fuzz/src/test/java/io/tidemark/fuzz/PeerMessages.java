package io.tidemark.fuzz;

import io.tidemark.event.Kind;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.MessageTrailer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.recovery.loss.RecordsNotice;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Edits the messages of every {@link MessageTopic} on their way into live nodes, through a cold
 * start, a crash, a takeover, a join and a return with a damaged log.
 */
final class PeerMessages implements FuzzTarget {
  /** The last topic never reaches a node. {@link LinkMessages} covers it. */
  private static final int TOPICS = MessageTopic.LINK.ordinal();

  @Override
  public void read(byte[] input) {
    play(editor(input, TOPICS, message -> MessageTopic.of(message[0]).ordinal()));
  }

  /** Each subject's edits go to its messages in turn. */
  static UnaryOperator<byte[]> editor(byte[] input, int subjects, ToIntFunction<byte[]> subjectOf) {
    List<Deque<Edit>> edits =
        Stream.<Deque<Edit>>generate(ArrayDeque::new).limit(subjects).toList();
    Edit.parse(input).forEach(edit -> edits.get(edit.subject() % subjects).add(edit));
    int[] passed = new int[subjects];
    return message -> {
      int subject = subjectOf.applyAsInt(message);
      Edit next = edits.get(subject).peek();
      if (next == null || passed[subject]++ < next.skip()) {
        return message;
      }
      passed[subject] = 0;
      return edit(message, edits.get(subject).remove());
    };
  }

  /**
   * Keeps the trailer, since a node drops a message with another one before any decoder sees it.
   * The topic that spreads the trailer has it edited too.
   */
  static byte[] edit(byte[] message, Edit edit) {
    if (message[0] == MessageTopic.IDENTITY.code()) {
      return edit.applyTo(message);
    }
    int end = message.length - MessageTrailer.BYTES;
    return new WireWriter()
        .raw(edit.applyTo(Arrays.copyOf(message, end)))
        .raw(message, end, MessageTrailer.BYTES)
        .toBytes();
  }

  static void play(UnaryOperator<byte[]> wire) {
    LiveCluster cluster = new LiveCluster(3).mayHaltByName().boot(wire);
    World world = cluster.world();
    world.onNewLayout(
        layout ->
            world.loop().execute(() -> world.machines().get(world.machines().size() - 1).start()));
    world.runFor(1_600 * Micros.MILLI);
    cluster.propose(SeedSamples.view());
    cluster.propose(SeedSamples.join());
    world.machine(1).crash();
    String oldest =
        world.machine(1).disk().paths().stream()
            .filter(path -> path.endsWith(".log"))
            .findFirst()
            .orElseThrow();
    for (int at = 0; at < 2_000; at += 150) {
      world.machine(1).disk().corrupt(oldest, at);
    }
    // The windows that it has stored become gaps, which it copies from the others.
    world.machine(1).disk().paths().stream()
        .filter(path -> path.startsWith("history/archive-") && path.endsWith(".open"))
        .forEach(world.machine(1).disk()::lose);
    world.runFor(800 * Micros.MILLI);
    world.machine(1).start();
    // So light a load strains no owner, and so no holder would plead by itself.
    forge(cluster, MessageTopic.BACKPRESSURE.message().varint(300).varint(0));
    // No node has left a lane either, so one is made to ask where lane 0's terms end.
    forge(cluster, MessageTopic.LANE_TAIL.message().raw(new byte[2]));
    // And no producer has placed a hold.
    forge(cluster, MessageTopic.HOLDS.message().int64(Micros.NEVER));
    // The cluster was founded before it started, so a node is made to offer another identity.
    forge(cluster, MessageTopic.FOUNDING.message().bool(false).int32(1).string("code"));
    // No loss is accepted, so a node is asked for a log that it never reported, and sent no
    // records.
    forge(cluster, MessageTopic.LOSS.message().varint(5).int64(1).int64(1).raw(new byte[3]));
    forge(cluster, new RecordsNotice(LossRecords.NONE, List.of()).toMessage());
    // A look-up of an absent event has every lane asked for its read index.
    Query find =
        new Query.FindEvent(world.layout().partitionOf("k"), "k", Kind.SIGNAL, "none", null);
    world
        .machine(0)
        .host()
        .loop()
        .execute(() -> cluster.node(0).querySender().ask(0, find, 0, answer -> {}));
    world.runFor(2 * Micros.SECOND);
  }

  private static void forge(LiveCluster cluster, WireWriter message) {
    cluster
        .world()
        .machine(0)
        .host()
        .network()
        .send(2, MessageTrailer.append(message.toBytes(), 0, cluster.node(0).identity()), 0);
  }

  @Override
  public List<byte[]> seeds() {
    return Edit.seeds(TOPICS);
  }

  @Override
  public long allowanceBytes() {
    return 256 << 20;
  }
}
