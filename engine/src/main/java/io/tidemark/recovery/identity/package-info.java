/** Tells a new cluster from one without its disks, and two clusters apart. */
package io.tidemark.recovery.identity;
