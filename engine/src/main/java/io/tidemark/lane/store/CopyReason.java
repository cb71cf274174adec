package io.tidemark.lane.store;

/** Why a node has a copy of a lane, which decides how much of the lane's history it must have. */
enum CopyReason {
  /** The layout names it as a holder. It must have everything. */
  PROPER_HOLDER,
  /** It holds the lane in place of an absent node. It must have the recent entries. */
  STAND_IN,
  /** It has held the lane. It keeps what it has until the proper holders have everything. */
  FORMER_HOLDER
}
