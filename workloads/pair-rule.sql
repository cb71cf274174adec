-- A rule on pairs.
ALTER TABLE events ADD COLUMN IF NOT EXISTS card STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS country STRING;

-- A merchant has many payments in one second whose devices sent no signal.
CREATE OR REPLACE VIEW no_signal AS
  SELECT key, COUNT(*) AS n, SUM(amount) AS total
  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) AS a
  WHERE a.kind = 'authorization' AND NOT EXISTS (
    SELECT 1 FROM events s
    WHERE s.kind = 'signal' AND s.key = a.key AND s.device = a.device
      AND s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND)
  GROUP BY window_start, window_end, key
  HAVING n >= 10;
