/** All that a node gets from the world: time, threads, network, disk and chance. */
package io.tidemark.host;
