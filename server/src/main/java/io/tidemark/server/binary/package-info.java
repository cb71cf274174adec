/** A node's side of the binary protocol: bulk ingest and queries. */
package io.tidemark.server.binary;
