/** Lanes replicated by MicroRaft, with every workaround that the library needs. */
package io.tidemark.lane.raft;
