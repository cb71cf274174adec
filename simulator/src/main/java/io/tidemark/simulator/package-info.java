/** Runs the production nodes through seeded stories. Start at {@code Trial}. */
package io.tidemark.simulator;
