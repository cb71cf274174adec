/** The table for people, and the JSON line. */
package io.tidemark.bench.report;
