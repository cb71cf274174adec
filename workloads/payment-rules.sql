-- Two rules about single payments.
ALTER TABLE events ADD COLUMN IF NOT EXISTS card STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS country STRING;

-- A card's third payment or later within a minute is large.
CREATE OR REPLACE VIEW third_try AS
  SELECT * FROM (
    SELECT card, amount, COUNT(*) OVER w AS n, SUM(amount) OVER w AS total
    FROM events WHERE kind = 'authorization'
    WINDOW w AS (PARTITION BY card ORDER BY event_time RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW))
  WHERE n >= 3 AND amount > 50000;

-- A large payment's device sent no signal.
CREATE OR REPLACE VIEW no_signal AS
  SELECT amount FROM events a
  WHERE a.kind = 'authorization' AND a.amount > 50000 AND NOT EXISTS (
    SELECT 1 FROM events s
    WHERE s.kind = 'signal' AND s.key = a.key AND s.device = a.device
      AND s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND);
