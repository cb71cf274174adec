ALTER TABLE events ADD COLUMN card STRING;
CREATE VIEW card_velocity AS SELECT card, COUNT(*) AS n, SUM(amount) AS total, COUNT(DISTINCT device) AS devices
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES)) WHERE kind = 'authorization' GROUP BY card, window_start, window_end HAVING total > 500000 OR devices >= 4;
