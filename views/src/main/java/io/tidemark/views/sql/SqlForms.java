package io.tidemark.views.sql;

/** What is allowed in each place, as errors say it. */
final class SqlForms {
  static final String ALTER = "Write ALTER TABLE events ADD COLUMN name type.";
  static final String TYPE =
      "A column is STRING (or TEXT, VARCHAR), BIGINT (or INTEGER, INT) or BOOLEAN.";
  static final String CREATE = "Write CREATE [OR REPLACE] VIEW name AS SELECT ...";
  static final String DROP = "Write DROP VIEW [IF EXISTS] name.";
  static final String STATEMENT =
      "A statement is ALTER TABLE, CREATE VIEW or DROP VIEW, and ends with a semicolon.";
  static final String QUERY =
      "A view is SELECT ... FROM ... [WHERE ...] GROUP BY ... [HAVING ...], or SELECT ... FROM events [WHERE ...], and nothing else.";
  static final String PER_EVENT =
      "A view of single events is SELECT ... FROM events [WHERE ...], or SELECT ... FROM (such a query) [WHERE ...].";
  static final String OVER =
      "Write an aggregate OVER (PARTITION BY card ORDER BY event_time RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW).";
  static final String OVER_IN_SELECT =
      "OVER belongs in the SELECT of a query FROM events, outside any aggregate. To filter by it, write SELECT * FROM (that query) WHERE ...";
  static final String PARTITION_BY =
      "PARTITION BY lists one to four different columns or expressions.";
  static final String AGGREGATE =
      "An aggregate is COUNT(*), COUNT(DISTINCT x), or COUNT, SUM, AVG, MIN, MAX or STDDEV_SAMP of"
          + " x, with an optional FILTER (WHERE ...).";
  static final String OVER_IN_WINDOWS =
      "OVER is for a query FROM events, which has no GROUP BY. " + AGGREGATE;
  static final String FORMULA =
      "Aggregates and their names are joined with numbers by +, -, *, /, CASE, COALESCE and"
          + " TIMESTAMPDIFF. Columns and strings go inside an aggregate.";
  static final String SELECT =
      "SELECT lists grouping columns as GROUP BY spells them, and aggregates with AS name. "
          + AGGREGATE;
  static final String FROM =
      "Write FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), size)) or FROM"
          + " TABLE(HOP(TABLE events, DESCRIPTOR(event_time), step, size)), with lengths such as"
          + " INTERVAL '10' MINUTES. An offset may follow the size.";
  static final String OFFSET =
      "An offset is INTERVAL 'n' SECONDS, MINUTES, HOURS or DAYS, where n may be negative.";
  static final String INTERVAL =
      "A length is INTERVAL 'n' SECONDS, MINUTES, HOURS or DAYS, where n is above 0.";
  static final String GROUP_BY =
      "GROUP BY lists one to four different columns or expressions, and window_start and window_end.";
  static final String EXPRESSION =
      "An expression has =, <>, <, <=, >, >=, BETWEEN, IN, LIKE, IS NULL, AND, OR, NOT, +, -, *, /,"
          + " CASE, COALESCE, SUBSTRING and TIMESTAMPDIFF, on columns, 'strings', numbers, TRUE and FALSE.";
  static final String EXISTS = "EXISTS belongs in WHERE, or in an aggregate's FILTER (WHERE ...).";
  static final String NEAR =
      "Write once: s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND.";
  static final String SUBQUERY =
      "A subquery is EXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND s.key = a.key AND"
          + " s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL"
          + " '0.010' SECOND), with any further conditions after AND.";
  static final String CORRELATION =
      "A condition on both events is = or <>, with the signal on one side and the authorization on"
          + " the other, or a BETWEEN of their event_time. Only AND joins it to others.";
  static final String TIME =
      "A time is event_time or TO_TIMESTAMP_LTZ(seconds, 0). Subtract with TIMESTAMPDIFF(SECOND, from, to).";
  static final String LONG_STRING =
      "Like a field, this string may have 256 bytes of UTF-8, and no U+0000 or U+FFFD.";
  static final String HAVING =
      "HAVING compares numbers that come of aggregates by <, <=, > or >=, or by BETWEEN, and joins"
          + " those by AND and OR.";

  private SqlForms() {}
}
