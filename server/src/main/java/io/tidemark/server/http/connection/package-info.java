/** Where a request comes in: it is read, checked and routed, and its reply is written. */
package io.tidemark.server.http.connection;
