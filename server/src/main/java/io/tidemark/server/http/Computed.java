package io.tidemark.server.http;

import io.tidemark.result.ResultBlock;

/** A block of results, and the name of the owner that computed it. */
record Computed(ResultBlock block, String by) {}
