/** Delivery to a webhook, and the file that says how far it has come. */
package io.tidemark.cli.webhook;
