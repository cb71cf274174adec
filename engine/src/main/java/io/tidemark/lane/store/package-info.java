/**
 * A node's lane copies on its disk: one checksummed journal, its recovery, and the copying of
 * entries that it lacks.
 */
package io.tidemark.lane.store;
