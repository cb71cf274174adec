/**
 * A partition's finals and pages of events on disk. All of it is checked when it is read, and can
 * be computed again from the lanes.
 */
package io.tidemark.owner.archive;
