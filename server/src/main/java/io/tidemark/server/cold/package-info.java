/** The real object stores that the setting {@code cold} can name: a folder, or a bucket. */
package io.tidemark.server.cold;
