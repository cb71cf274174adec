ALTER TABLE events ADD COLUMN card STRING;
CREATE VIEW merchant_month AS SELECT key, SUM(amount) AS total, COUNT(DISTINCT card) AS cards
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '31' DAYS)) GROUP BY key, window_start, window_end HAVING cards >= 1000;
