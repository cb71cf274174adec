/**
 * From lanes to owners in two hops: {@code LaneFeed}, then {@code Relay}, then {@code RowFeeds}.
 */
package io.tidemark.route;
