/**
 * Seeded stand-ins for time, threads, the network and disks. They know nothing of what runs on
 * them.
 */
package io.tidemark.testkit.world;
