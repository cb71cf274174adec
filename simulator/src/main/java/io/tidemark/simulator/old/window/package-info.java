/** The straddle rule at work: per-key totals of one window, and their bounds. Pure. */
package io.tidemark.simulator.old.window;
