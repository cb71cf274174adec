/** Judges whether a data folder is what its node last wrote. */
package io.tidemark.recovery.folder;
