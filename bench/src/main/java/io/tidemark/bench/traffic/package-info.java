/** The events of a plan, each a pure function of the seed and its serial number. */
package io.tidemark.bench.traffic;
