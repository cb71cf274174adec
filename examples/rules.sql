ALTER TABLE events ADD COLUMN card STRING;

-- One card spends much, or from many devices, within ten minutes.
CREATE VIEW card_velocity AS
SELECT card, COUNT(*) AS n, SUM(amount) AS total, COUNT(DISTINCT device) AS devices
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES))
WHERE kind = 'authorization'
GROUP BY card, window_start, window_end
HAVING total > 500000 OR devices >= 4;

-- Many cards are tried at one merchant, with small amounts, within a minute.
CREATE VIEW card_testing AS
SELECT key, COUNT(DISTINCT card) AS cards
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' MINUTE))
WHERE amount BETWEEN 0 AND 199
GROUP BY key, window_start, window_end
HAVING cards >= 5;
