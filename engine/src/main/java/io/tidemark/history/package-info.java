/**
 * Stores history in files, and keeps those files complete: it copies what a node lacks, finds
 * damage, and deletes what is no longer needed. It knows nothing of what the files mean.
 *
 * <p>A <em>series</em> is one lane's entries or one partition's windows. It is a sequence of {@link
 * io.tidemark.history.HistoryRecord}s at rising <em>positions</em>, which mean the same on every
 * node. A <em>file</em> covers a range of positions with {@link io.tidemark.history.Block}s. Only a
 * series' newest file is open for appends, and a closed one never changes. A <em>gap</em> is a
 * range that no file on this node covers.
 *
 * <p>The package has two layers. A {@link io.tidemark.history.Catalog} is one series on one disk,
 * and its calls block. {@link io.tidemark.history.History} runs on the node's loop, and has for
 * each catalog a {@code SeriesPolicy} that decides, a {@code Copier} that fills gaps, and a turn of
 * the {@code Scrubber}. docs/internals/storage.md follows a repair from start to end.
 */
package io.tidemark.history;
