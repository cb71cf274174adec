package io.tidemark.lane.fenced;

import java.util.function.BooleanSupplier;

/**
 * When a node may begin its own lane.
 *
 * @param askToBegin a founder's own lane asks this last, once nobody has known of such a lane
 * @param sawFounding whether this process is older than the cluster. Then only the lane's holders
 *     are asked, and otherwise every member
 */
public record LaneFounding(BooleanSupplier askToBegin, BooleanSupplier sawFounding) {}
