/** What every endpoint works with: the request, its reply or problem, and the way to the engine. */
package io.tidemark.server.http.call;
