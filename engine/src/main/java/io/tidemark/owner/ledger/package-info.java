/**
 * A partition's recent past, and all that changes it: {@code Once} lets copies in, {@code Sealer}
 * finishes and archives windows, {@code Housekeeper} frees memory, and {@code Recovery} starts
 * anew.
 */
package io.tidemark.owner.ledger;
