package io.tidemark.lane.store;

/** How soon a copy of a lane needs some entries, which decides how fast they are fetched. */
enum CopyUrgency {
  /** No owner needs them. They wait for the node's throttle. */
  OLD(1),
  /** An owner that starts now may need them. They come at a steady rate for each lane. */
  RECENT(1),
  /** They are recent, and only one running node has them. Its failure could stall a partition. */
  LAST_COPY(8);

  /** Multiplies the lane's rate, and the size of a reply, since each takes a round trip. */
  final int speed;

  CopyUrgency(int speed) {
    this.speed = speed;
  }
}
