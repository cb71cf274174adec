/** A run in parts on many machines, against a cluster that is already running, and their merge. */
package io.tidemark.bench.parts;
