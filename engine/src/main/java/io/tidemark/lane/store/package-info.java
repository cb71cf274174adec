/** A node's lane copies on its disk: one checksummed journal, its recovery, and its repair. */
package io.tidemark.lane.store;
