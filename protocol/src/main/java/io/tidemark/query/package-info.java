/** Questions for owners, and how a reader gets them answered while owners fail. */
package io.tidemark.query;
