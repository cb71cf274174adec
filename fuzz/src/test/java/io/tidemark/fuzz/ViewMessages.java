package io.tidemark.fuzz;

import io.tidemark.host.MessageTopic;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.UnaryOperator;

/** Edits a view's partials, and the copy of its steps that a restarted owner takes. */
final class ViewMessages implements FuzzTarget {
  /** Asks and replies for partials, and then for steps. */
  static final int KINDS = 4;

  @Override
  public void read(byte[] input) {
    UnaryOperator<byte[]> editor = PeerMessages.editor(input, KINDS, message -> message[1]);
    play(message -> message[0] == MessageTopic.VIEWS.code() ? editor.apply(message) : message);
  }

  static void play(UnaryOperator<byte[]> wire) {
    LiveCluster cluster = new LiveCluster(3).mayHaltByName().boot(wire);
    World world = cluster.world();
    world.runFor(1_600 * Micros.MILLI);
    cluster.propose(SeedSamples.view());
    world.runFor(7 * Micros.SECOND);
    world.machine(1).crash();
    world.machine(1).start();
    world.runFor(3 * Micros.SECOND);
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(Edit.seeds(KINDS).get(KINDS - 1));
  }

  @Override
  public long allowanceBytes() {
    return 512 << 20;
  }
}
