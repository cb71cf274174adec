/**
 * The HTTP calls, listed in {@code HttpApi}. A request goes from {@code connection} to an endpoint
 * in {@code ingest}, {@code read} or {@code operate}, and by way of {@code call} to the engine.
 */
package io.tidemark.server.http;
