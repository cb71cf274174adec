package io.tidemark.simulator;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three of a lane's five disks are slow, and two of them are all that one hub has. */
@Tag("slow")
class ImpairedHubTest {
  /** The stand-ins are in other regions, so the healthy time itself is out of reach. */
  @Test
  void finalsAreSoonBackNearTheirHealthyTime() {
    ImpairedFinalsTest.assertSoonNearHealthy(
        MeasuredFault.SLOW_QUORUM, Map.of("survive", "two-nodes"), 100);
  }
}
