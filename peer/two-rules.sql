-- The views of workloads/two-rules.sql, in the form that costs Flink least: see journal/views-against-flink.md.
-- HOP would merge every step of every key's window each second. OVER adds and retracts, but gives a row only
-- for a second in which the key has an event, so it never says that an alert has cleared.

CREATE TEMPORARY VIEW merchant_second AS
  SELECT `key`, window_time, COUNT(*) AS n, SUM(amount) AS total
  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, window_time, `key`;

CREATE TEMPORARY VIEW merchant_minute AS
  SELECT `key`, window_time, SUM(n) OVER w AS n, SUM(total) OVER w AS total
  FROM merchant_second
  WINDOW w AS (PARTITION BY `key` ORDER BY window_time RANGE BETWEEN INTERVAL '59' SECOND PRECEDING AND CURRENT ROW);

-- A card seldom has two events in a second, so summing each second first would gain nothing.
CREATE TEMPORARY VIEW card_spree AS
  SELECT card, window_time, COUNT(*) OVER w AS n, COUNT(DISTINCT country) OVER w AS countries
  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
  WHERE kind = 'authorization'
  WINDOW w AS (PARTITION BY card ORDER BY window_time RANGE BETWEEN INTERVAL '599' SECOND(3) PRECEDING AND CURRENT ROW);

CREATE TEMPORARY VIEW results AS
  SELECT CONCAT_WS(',', 'merchant_minute', `key`, CAST(window_time AS STRING), CAST(n AS STRING), CAST(total AS STRING))
  FROM merchant_minute WHERE total > 500000000
  UNION ALL
  SELECT CONCAT_WS(',', 'card_spree', card, CAST(window_time AS STRING), CAST(n AS STRING), CAST(countries AS STRING))
  FROM card_spree WHERE n >= 60 AND countries >= 20;
