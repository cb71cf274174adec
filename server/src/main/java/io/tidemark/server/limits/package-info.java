/**
 * Bounds on all that clients can make a process hold. {@code docs/reference/limits.md} lists them.
 */
package io.tidemark.server.limits;
