package io.tidemark.server.http;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;

/** The tests of reads once more, with a gateway in the place of each node. */
@OnCluster
@Tag("slow")
class ThroughGatewaysTest {
  @BeforeAll
  static void useGateways() {
    SharedClusters.useGateways(true);
  }

  @AfterAll
  static void useNodes() {
    SharedClusters.useGateways(false);
  }

  @Nested
  class Reads extends ReadTest {}

  @Nested
  class Totals extends TotalsTest {}

  @Nested
  class FreshCalls extends FreshCallsTest {}

  @Nested
  class ViewCalls extends ViewCallsTest {}
}
