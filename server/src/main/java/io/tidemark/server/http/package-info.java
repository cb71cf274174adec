/** The contract's HTTP calls, the metrics and the web page. Start at {@code HttpApi}. */
package io.tidemark.server.http;
