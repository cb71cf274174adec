/** The Java client. Start at {@link io.tidemark.client.TidemarkClient}. */
package io.tidemark.client;
