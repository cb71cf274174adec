/** A node's own replicated log, as its users see it. */
package io.tidemark.lane;
