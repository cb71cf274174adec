/** The commands that send to a running cluster and read from it. */
package io.tidemark.cli.use;
