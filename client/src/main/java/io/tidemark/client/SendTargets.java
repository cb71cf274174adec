package io.tidemark.client;

import java.util.Arrays;

/** Those among which a batch's tries are spread, by number: the cluster's nodes, or gateways. */
interface SendTargets {
  /** Those that take events, in groups from the nearest to the farthest. No group is empty. */
  int[][] groupsByDistance();

  boolean isActive(int target);

  NodeLink forSending(int target);

  /** The listener is called on the loop, after the groups may have changed. */
  void onChange(Runnable listener);

  /** All of the groups, in ascending order. */
  default int[] active() {
    return Arrays.stream(groupsByDistance()).flatMapToInt(Arrays::stream).sorted().toArray();
  }
}
