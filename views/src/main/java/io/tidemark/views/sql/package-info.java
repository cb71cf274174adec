/**
 * Turns statements into views. Apache Calcite, whose grammar Flink SQL extends, parses them. What
 * it finds is refused unless a class here knows it. See journal/sql-parser.md.
 */
package io.tidemark.views.sql;
