/** What nodes tell a few random peers: progress by row and column, and the time. */
package io.tidemark.gossip;
