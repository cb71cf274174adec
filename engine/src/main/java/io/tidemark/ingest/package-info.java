/** Where events come in: rules, stamps, holds, and the entries of the home lane. */
package io.tidemark.ingest;
