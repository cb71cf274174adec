/** The benchmark: offers a workload on a fixed schedule, and checks every answer. */
package io.tidemark.bench;
