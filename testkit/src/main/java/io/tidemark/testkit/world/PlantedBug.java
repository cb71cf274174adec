package io.tidemark.testkit.world;

/**
 * Thrown on purpose in a read's or a view's job. A node must outlive it. Any other bug there counts
 * as a halt.
 */
public final class PlantedBug extends RuntimeException {
  private static final long serialVersionUID = 1;

  PlantedBug() {
    super("planted", null, false, false);
  }
}
