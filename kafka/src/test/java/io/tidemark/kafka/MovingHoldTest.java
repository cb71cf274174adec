package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.RemoveMembers;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(300)
class MovingHoldTest {
  @Test
  void aHoldLeavesANodeAsSoonAsThatIsLeaving(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(new LocalSpec(dir).nodes(4).perProcess(4)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      var hold = new MovingHold(client, "task");
      hold.assigned(new TopicPartition("events", 0));
      follow(hold, hold::stands);
      int first = hold.node();
      var members = new MembersClient(cluster.addresses(), null, null);
      var removal =
          new RemoveMembers(
              members, List.of(cluster.cluster().name(first)), new PrintWriter(new StringWriter()));
      var removed = CompletableFuture.runAsync(removal::remove, task -> new Thread(task).start());

      follow(hold, () -> client.layout().state(first) != MemberState.ACTIVE);
      hold.moveTo(now(), now() + Micros.SECOND);
      assertThat(hold.node()).isNotEqualTo(first);

      follow(hold, () -> removed.isDone() && hold.stands());
      removed.get();
      assertThat(client.layout().state(hold.node())).isEqualTo(MemberState.ACTIVE);
    }
  }

  @Test
  void aPartitionsNextTaskFindsItsHoldOnAnyNode(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir).nodes(3).perProcess(3).settings(Map.of("horizon", "5m"));
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady();
        TidemarkClient here =
            TidemarkClient.connect(new ClientConfig(List.of(cluster.address(0))));
        TidemarkClient there =
            TidemarkClient.connect(new ClientConfig(List.of(cluster.address(1))))) {
      var first = new MovingHold(here, "connector");
      first.assigned(new TopicPartition("events", 0));
      follow(first, first::stands);
      // Only one node is to have that hold.
      for (int spare : cluster.nodes()) {
        here.liftHold(spare, first.sharedName()).get();
        if (spare != first.node()) {
          here.liftHold(spare, first.nameOf(new TopicPartition("events", 0))).get();
        }
      }
      var second = new MovingHold(there, "connector");
      second.assigned(new TopicPartition("events", 1));
      follow(second, second::stands);
      long start = now();
      assertThat(second.node()).isNotEqualTo(first.node());
      Event held = Event.signal("s", "m").withStamp(new Stamp(start, start));
      follow(second, () -> second.stands() && !second.covers(held));
      // Spares are moved in the background, and one that lags would rightly be chosen too.
      for (int other : cluster.nodes()) {
        if (other != first.node()) {
          here.liftHold(other, first.nameOf(new TopicPartition("events", 0))).get();
          for (String name :
              List.of(second.sharedName(), second.nameOf(new TopicPartition("events", 1)))) {
            follow(second, () -> here.findHold(other, name).join().orElse(start) > start);
          }
        }
      }

      second.assigned(new TopicPartition("events", 0));
      follow(second, second::stands);

      assertThat(second.node()).isEqualTo(first.node());
      assertThat(second.covers(held)).isTrue();
    }
  }

  private static void follow(MovingHold hold, BooleanSupplier enough) throws InterruptedException {
    while (!enough.getAsBoolean()) {
      hold.moveTo(now(), now());
      Thread.sleep(20);
    }
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
