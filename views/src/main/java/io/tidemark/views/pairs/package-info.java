/**
 * The arithmetic of {@code EXISTS} over signals, which owners and {@code replay} share. See
 * journal/pairs-in-sql.md.
 */
package io.tidemark.views.pairs;
