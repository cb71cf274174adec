/**
 * The real world behind the engine's Host: the cluster file, threads, the disk and the system
 * clock.
 */
package io.tidemark.server.runtime;
