/** What the clients saw: receipts, times of arrival, samples and failures. */
package io.tidemark.bench.record;
