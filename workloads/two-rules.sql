-- Two views of rules.sql. peer/two-rules.sql has them for Flink.
ALTER TABLE events ADD COLUMN IF NOT EXISTS card STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS country STRING;

-- A short window by merchant.
CREATE OR REPLACE VIEW merchant_minute AS
  SELECT key, COUNT(*) AS n, SUM(amount) AS total
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '60' SECONDS))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, key
  HAVING total > 500000000;

-- Many keys, whose events lie in all partitions.
CREATE OR REPLACE VIEW card_spree AS
  SELECT card, COUNT(*) AS n, COUNT(DISTINCT country) AS countries
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, card
  HAVING n >= 60 AND countries >= 20;
