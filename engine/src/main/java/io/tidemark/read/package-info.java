/**
 * Carries readers' queries to the owners and their answers back, through a mirror if they are far.
 */
package io.tidemark.read;
