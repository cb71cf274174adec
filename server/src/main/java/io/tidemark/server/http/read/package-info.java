/** Readers' endpoints: results, pairs and events, asked for once or as a stream. */
package io.tidemark.server.http.read;
