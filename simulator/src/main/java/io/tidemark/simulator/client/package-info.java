/** Producers, subscribers and readers that do all that the contract allows. */
package io.tidemark.simulator.client;
