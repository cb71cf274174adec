/** Sorts more than fits in memory, for the commands that work on files. */
package io.tidemark.sort;
