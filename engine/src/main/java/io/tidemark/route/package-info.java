/** From lanes to owners in two hops: {@code Tap}, then {@code Relay}, then {@code RowFeeds}. */
package io.tidemark.route;
