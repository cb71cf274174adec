/** Pairs of authorizations and signals: counted by sweeps, listed in pages, never stored. Pure. */
package io.tidemark.simulator.old.join;
