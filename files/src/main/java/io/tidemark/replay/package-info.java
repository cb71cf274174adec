/** Runs views over a file, in bounded memory. Start at {@link io.tidemark.replay.Replay}. */
package io.tidemark.replay;
