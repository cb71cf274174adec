/** Gapless, credited streams, and following one from whichever server is on time. */
package io.tidemark.route.stream;
