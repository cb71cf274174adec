/**
 * Computes views, as docs/reference/views.md defines them. Nothing here has a thread, a file or a
 * clock.
 *
 * <pre>
 * rows of one key --add--> Partial --merge--> a step's Partial --> SlidingWindow --> ViewTotals
 *                                                                  result <--Formula-----'
 * </pre>
 *
 * A row is an array with a String, a Long or null for each of {@link ViewCatalog#columns}, and then
 * the event's time.
 */
package io.tidemark.views;
