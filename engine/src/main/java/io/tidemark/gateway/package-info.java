/**
 * Gateways: processes with no disk and no membership, which stamp events and stream them to a node.
 * {@link io.tidemark.gateway.Gateway} is their program, and {@link
 * io.tidemark.gateway.ConnectedGateways} is the node's side.
 */
package io.tidemark.gateway;
