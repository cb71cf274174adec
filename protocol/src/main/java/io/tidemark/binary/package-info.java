/** The frames of the binary protocol between clients and nodes. */
package io.tidemark.binary;
