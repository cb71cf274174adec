/** Adds nodes to a running cluster, and removes them. */
package io.tidemark.cli.members;
