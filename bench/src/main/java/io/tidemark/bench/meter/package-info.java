/** What nodes use: CPU, memory, messages and connections. */
package io.tidemark.bench.meter;
