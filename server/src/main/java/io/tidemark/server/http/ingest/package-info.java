/** Producers' endpoints: events in, receipts out, and holds. */
package io.tidemark.server.http.ingest;
