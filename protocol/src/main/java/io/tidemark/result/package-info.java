/** Totals and pairs, one by one and in blocks. */
package io.tidemark.result;
