-- As Tidemark has them. The check calls the rows of seconds without an event unexpected.

CREATE TEMPORARY VIEW merchant_minute AS
  SELECT `key`, window_time, COUNT(*) AS n, SUM(amount) AS total
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '60' SECONDS))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, window_time, `key`;

CREATE TEMPORARY VIEW card_spree AS
  SELECT card, window_time, COUNT(*) AS n, COUNT(DISTINCT country) AS countries
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, window_time, card;

CREATE TEMPORARY VIEW results AS
  SELECT CONCAT_WS(',', 'merchant_minute', `key`, CAST(window_time AS STRING), CAST(n AS STRING), CAST(total AS STRING))
  FROM merchant_minute WHERE total > 500000000
  UNION ALL
  SELECT CONCAT_WS(',', 'card_spree', card, CAST(window_time AS STRING), CAST(n AS STRING), CAST(countries AS STRING))
  FROM card_spree WHERE n >= 60 AND countries >= 20;
