/** Works out every final from the receipts, with no code of the engine's, and compares. */
package io.tidemark.bench.check;
