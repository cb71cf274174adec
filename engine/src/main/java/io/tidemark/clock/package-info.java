/** A node's clock, and its check against the peers'. */
package io.tidemark.clock;
