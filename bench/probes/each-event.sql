ALTER TABLE events ADD COLUMN card STRING;
ALTER TABLE events ADD COLUMN country STRING;
CREATE VIEW plain AS SELECT card, amount FROM events WHERE amount > 5000000;
CREATE VIEW card_threshold AS SELECT * FROM (
  SELECT card, COUNT(*) OVER w AS n FROM events WHERE kind = 'authorization'
  WINDOW w AS (PARTITION BY card ORDER BY event_time RANGE INTERVAL '1' MINUTE PRECEDING)) WHERE n >= 30;
CREATE VIEW card_any AS SELECT * FROM (
  SELECT card, amount, AVG(amount) OVER w AS mean FROM events WHERE kind = 'authorization'
  WINDOW w AS (PARTITION BY card ORDER BY event_time RANGE INTERVAL '1' MINUTE PRECEDING)) WHERE amount > 5 * mean;
CREATE VIEW shop_outlier AS SELECT * FROM (
  SELECT amount, AVG(amount) OVER w AS mean, STDDEV_SAMP(amount) OVER w AS spread FROM events WHERE kind = 'authorization'
  WINDOW w AS (PARTITION BY key ORDER BY event_time RANGE INTERVAL '1' MINUTE PRECEDING)) WHERE amount > mean + 9 * spread;
CREATE VIEW shop_cards AS SELECT * FROM (
  SELECT COUNT(DISTINCT card) OVER w AS cards FROM events WHERE kind = 'authorization'
  WINDOW w AS (PARTITION BY key ORDER BY event_time RANGE INTERVAL '1' MINUTE PRECEDING)) WHERE cards BETWEEN 50000 AND 50010;
