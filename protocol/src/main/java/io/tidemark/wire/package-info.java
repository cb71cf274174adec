/** Bytes in and out. */
package io.tidemark.wire;
