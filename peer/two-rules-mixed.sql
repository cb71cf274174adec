-- HOP for the short window, and OVER for the long one.

CREATE TEMPORARY VIEW merchant_minute AS
  SELECT `key`, window_time, COUNT(*) AS n, SUM(amount) AS total
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '60' SECONDS))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, window_time, `key`;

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
