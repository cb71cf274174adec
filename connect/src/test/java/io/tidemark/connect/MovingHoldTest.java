package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.RemoveMembers;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.MemberState;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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
