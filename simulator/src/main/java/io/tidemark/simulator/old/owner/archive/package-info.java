/**
 * A partition's finals and pages of events on disk. Its <i>archive</i> is a series of {@link
 * io.tidemark.history}, with one record for each window that has events, and the pages as that
 * record's attachments. The series' files are called <i>segments</i>. All of it is checked when it
 * is read, and can be computed again from the lanes.
 */
package io.tidemark.simulator.old.owner.archive;
