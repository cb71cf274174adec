/** Finds a window's or a key's pairs in pages of events, wherever those lie. */
package io.tidemark.simulator.old.owner.pairs;
