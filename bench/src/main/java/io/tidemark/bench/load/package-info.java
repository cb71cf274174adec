/** The producers and subscribers, on the Java client. */
package io.tidemark.bench.load;
