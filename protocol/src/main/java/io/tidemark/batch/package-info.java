/**
 * Saved events, in columns. {@link io.tidemark.batch.SavedBatch} is their bytes, as lanes and feeds
 * carry them, and {@link io.tidemark.batch.EventColumns} the arrays that loops work on.
 */
package io.tidemark.batch;
