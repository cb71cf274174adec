/** The command line's entry point. Each family of commands has a package below. */
package io.tidemark.cli;
