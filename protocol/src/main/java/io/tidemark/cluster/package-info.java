/** Members, settings, and the layout that follows from them. */
package io.tidemark.cluster;
