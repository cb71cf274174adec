/** The Java client. Start at {@link io.tidemark.client.TidemarkClient}. */
@NullMarked
package io.tidemark.client;

import org.jspecify.annotations.NullMarked;
