/**
 * Answers queries from the partition state and the archive, and changes neither. Questions wait at
 * the {@code PendingQueries}.
 */
package io.tidemark.owner.answers;
