package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

@OnCluster
class NewAddressTest {
  @Test
  void aClientsHostThatNoUrlCanHaveIsRefused() {
    var response =
        SharedClusters.node(1)
            .call(
                "PUT",
                "/v1/nodes/london-0/address",
                "{\"peer\": \"db-1:7401\", \"client\": \"db_1:7400\"}");

    assertThat(response.body()).contains("'db_1' can't be");
  }
}
