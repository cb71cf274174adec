/**
 * A replicated log built for one writer. It appends; when it falls silent, the other holders fence
 * it off with a higher term, and the best of their logs is sealed by its new leader's first entry.
 * The leader replaces holders that stay away. {@code docs/internals/lane-protocol.md} has the
 * protocol.
 */
package io.tidemark.lane.fenced;
