/** The promises, and the records that the nodes are held against. It shares no logic with them. */
package io.tidemark.simulator.check;
