/** Puts nodes together from the engine and the rest of the server, and runs them in a process. */
package io.tidemark.server.launch;
