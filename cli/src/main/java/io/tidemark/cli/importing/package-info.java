/** The command {@code import}, which makes a cold store's history from exported records. */
package io.tidemark.cli.importing;
