/** Events, their format, and their receipts. */
package io.tidemark.event;
