/**
 * Keeps history in the cold store, in the same two layers as on a disk: a {@code ColdSeries} is one
 * series there, and a {@code ColdSync} keeps it in step with the catalog. See
 * docs/reference/cold-store.md.
 */
package io.tidemark.history.cold;
