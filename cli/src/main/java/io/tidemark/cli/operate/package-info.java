/** The commands that set up, start, stop and hurt nodes. */
package io.tidemark.cli.operate;
