/** The parts, put together. */
package io.tidemark.node;
