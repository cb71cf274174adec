/** The plans of {@code recover}: when each fits, what it costs, and how it is carried out. */
package io.tidemark.cli.recover;
