package io.tidemark.history;

/**
 * All that a reader must know of a file before it opens it.
 *
 * @param range what the file should cover. Damage may have left its index with less
 */
record Outline(String path, Range range, FileIndex index) {}
