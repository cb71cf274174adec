package io.tidemark.route;

import io.tidemark.cluster.Settings;
import java.util.Map;
import org.junit.jupiter.api.Tag;

/** The same faults and limits with the default placement. Small clusters are given it by name. */
@Tag("slow")
class HubFeedRoutingTest extends FeedRoutingTest {
  @Override
  Settings settings(int nodes) {
    return nodes < 5 || nodes >= 10
        ? Settings.DEFAULTS
        : Settings.of(Map.of("survive", "two-nodes", "owner_regions", "us-west,london,singapore"));
  }
}
