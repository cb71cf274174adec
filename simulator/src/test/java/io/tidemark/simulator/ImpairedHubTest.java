package io.tidemark.simulator;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three of a lane's five disks are slow, and two of them are all that one hub has. */
@Tag("slow")
class ImpairedHubTest {
  /** The stand-ins are in other regions, so the healthy time itself may be out of reach. */
  @Test
  void finalsAreSoonBackNearTheirHealthyTime() {
    MeasuredFault fault = MeasuredFault.SLOW_QUORUM;
    Map<String, Double> figures =
        ImpairedFinalsTest.runAndAssertReplaced(fault, Map.of("survive", "two-nodes"));

    ImpairedFinalsTest.assertNearHealthy(figures, fault, 100);
  }
}
