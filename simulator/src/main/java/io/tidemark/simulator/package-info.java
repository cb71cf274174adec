/** Runs the production nodes through seeded stories. Start at {@code SeedRun}. */
package io.tidemark.simulator;
