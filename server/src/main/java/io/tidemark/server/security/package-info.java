/** Who may talk to a node: certificates for peers and TLS, tokens for clients. */
package io.tidemark.server.security;
