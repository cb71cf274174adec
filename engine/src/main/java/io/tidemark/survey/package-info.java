/** Asks the other nodes how they are doing, and what they have. */
package io.tidemark.survey;
