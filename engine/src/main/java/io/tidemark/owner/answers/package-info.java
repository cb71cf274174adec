/**
 * Answers queries from the ledger and the archive, and changes neither. Questions wait at the
 * {@code Desk}.
 */
package io.tidemark.owner.answers;
