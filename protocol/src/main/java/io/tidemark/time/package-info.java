/** Stamps, durations, and the loop that protocol code runs on. */
package io.tidemark.time;
