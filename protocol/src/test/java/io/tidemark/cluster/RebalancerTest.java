package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalancerTest {
  private long proposals;

  /** Every node does this on its loop, at the same moment and again at each start. It took 12 s. */
  @Test
  void addingANodeIsQuickWithTheMostPartitions() {
    Layout six = founded(6, 4_096);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long beforeNanos = threads.getCurrentThreadCpuTime();

    add(six, 0);

    assertThat((threads.getCurrentThreadCpuTime() - beforeNanos) / 1e9).isLessThan(3);
  }

  /** Nodes replay their saved changes, so another decision would be another format. */
  @Test
  void theDecisionsStayTheSame() {
    Random random = new Random(1);
    int digest = 0;
    for (int story = 0; story < 40; story++) {
      Layout layout = founded(3 + random.nextInt(10), 1 + random.nextInt(100));
      int regions = layout.cluster().regions().names().size();
      for (int round = 0; round < 3; round++) {
        layout = add(layout, random.ints(1 + random.nextInt(4), 0, regions).toArray());
        if (story % 2 == 0) {
          layout = after(layout, new MemberChange.Leave(List.of(layout.cluster().size() - 1)));
        }
        for (int partition = 0; partition < layout.partitions(); partition++) {
          digest = 31 * digest + Arrays.hashCode(layout.owners(partition));
        }
      }
    }
    assertThat(digest).isEqualTo(-1146464287);
  }

  private static Layout founded(int nodes, int partitions) {
    return new Layout(
        Cluster.standard(nodes, Layouts.settings("replicas=3 partitions=" + partitions)));
  }

  private Layout add(Layout layout, int... regions) {
    int first = layout.cluster().size();
    List<Integer> nodes = IntStream.range(first, first + regions.length).boxed().toList();
    List<MemberChange.Joiner> joiners =
        nodes.stream()
            .map(node -> new MemberChange.Joiner("new-" + node, regions[node - first], Map.of()))
            .toList();
    return after(after(layout, new MemberChange.Join(joiners)), new MemberChange.Activate(nodes));
  }

  private Layout after(Layout layout, MemberChange change) {
    proposals++;
    return layout.after(new Proposal(proposals, proposals, change));
  }
}
