/**
 * A node's copies of lanes on its disk. New entries of all lanes are synced together in a short
 * write-ahead log, the journal. Once committed they move to their lane's history files, the chunks,
 * which the package {@code history} copies, checks and removes.
 */
package io.tidemark.lane.store;
