/** Operators' endpoints: status, metrics, faults and the web page. */
package io.tidemark.server.http.operate;
