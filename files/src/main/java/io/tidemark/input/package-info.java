/** The one reader of events from CSV and JSON, for {@code send} and {@code replay}. */
package io.tidemark.input;
