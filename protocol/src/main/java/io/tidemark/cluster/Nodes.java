package io.tidemark.cluster;

import java.util.Arrays;

/**
 * Short arrays of numbers, such as a lane's holders. No method changes the one that it is given.
 */
final class Nodes {
  private Nodes() {}

  static boolean contains(int[] nodes, int node) {
    for (int other : nodes) {
      if (other == node) {
        return true;
      }
    }
    return false;
  }

  static int[] with(int[] nodes, int node) {
    int[] longer = Arrays.copyOf(nodes, nodes.length + 1);
    longer[nodes.length] = node;
    return longer;
  }

  static int[] replaced(int[] nodes, int place, int node) {
    int[] copy = nodes.clone();
    copy[place] = node;
    return copy;
  }

  static int ceilDiv(int dividend, int divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
