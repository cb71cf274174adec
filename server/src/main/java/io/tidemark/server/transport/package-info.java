/** Messages between nodes over TCP: one connection to a pair, made on demand, after a handshake. */
package io.tidemark.server.transport;
