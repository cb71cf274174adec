/**
 * Expressions, and their exact arithmetic. One tree serves an event's row and a window's
 * aggregates. {@link Interval} gives its bounds where its inputs are not sure.
 *
 * <p>A value is a String, a Boolean, a number of {@link Exact}, or null.
 */
package io.tidemark.views.expr;
