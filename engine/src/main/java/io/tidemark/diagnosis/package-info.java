/** Tells an operator what is wrong and what to do next. It is a pure function of one survey. */
package io.tidemark.diagnosis;
