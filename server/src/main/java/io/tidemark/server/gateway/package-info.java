/** What carries a gateway's messages to a node, at both ends, and what passes its reads on. */
package io.tidemark.server.gateway;
