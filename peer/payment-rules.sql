-- The views of workloads/payment-rules.sql.

CREATE TEMPORARY VIEW third_try AS
  SELECT id, event_time, amount, COUNT(*) OVER w AS n, SUM(amount) OVER w AS total
  FROM events WHERE kind = 'authorization'
  WINDOW w AS (PARTITION BY card ORDER BY event_time RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW);

-- NOT EXISTS would be a join that keeps every signal for good. An outer interval join forgets them.
CREATE TEMPORARY VIEW no_signal AS
  SELECT a.id, a.event_time, a.amount
  FROM (SELECT * FROM events WHERE kind = 'authorization' AND amount > 50000) a
  LEFT JOIN (SELECT * FROM events WHERE kind = 'signal') s
    ON s.`key` = a.`key` AND s.device = a.device
    AND s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND
  WHERE s.`key` IS NULL;

CREATE TEMPORARY VIEW results AS
  SELECT CONCAT_WS(',', 'third_try', id, CAST(event_time AS STRING), CAST(amount AS STRING), CAST(n AS STRING), CAST(total AS STRING))
  FROM third_try WHERE n >= 3 AND amount > 50000
  UNION ALL
  SELECT CONCAT_WS(',', 'no_signal', id, CAST(event_time AS STRING), CAST(amount AS STRING)) FROM no_signal;
