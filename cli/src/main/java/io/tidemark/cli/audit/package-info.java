/** The audit: replays the logs with plain code of its own, and holds stored finals against them. */
package io.tidemark.cli.audit;
