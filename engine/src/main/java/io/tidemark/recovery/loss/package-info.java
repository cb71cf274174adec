/**
 * The only way to give up saved events: the remaining members agree on one record of the loss, and
 * restart their engines into it. {@code docs/internals/accepted-loss.md} has the protocol.
 */
package io.tidemark.recovery.loss;
