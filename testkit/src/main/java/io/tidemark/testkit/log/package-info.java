/** The nodes' logs in simulated time. */
package io.tidemark.testkit.log;
