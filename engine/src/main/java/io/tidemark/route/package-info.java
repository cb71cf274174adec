/**
 * Carries events from lanes to owners in two hops. A {@code LaneFeed} sends a lane's entries to a
 * relay's {@code RowMerge}, and an {@code OwnerFeed} sends the merged batches to an owner's {@code
 * RowFeeds}.
 */
package io.tidemark.route;
