-- The thresholds are set for the load generator's traffic. examples/rules.sql has rules to start from.
ALTER TABLE events ADD COLUMN IF NOT EXISTS card STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS country STRING;

-- A short window by merchant.
CREATE OR REPLACE VIEW merchant_minute AS
  SELECT key, COUNT(*) AS n, SUM(amount) AS total
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '60' SECONDS))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, key
  HAVING total > 500000000;

-- A long one, with a filter.
CREATE OR REPLACE VIEW merchant_refunds AS
  SELECT key, COUNT(*) AS n, COUNT(*) FILTER (WHERE amount < 0) AS refunds
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '60' MINUTES))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, key
  HAVING refunds >= 100;

-- Many distinct values under a busy key.
CREATE OR REPLACE VIEW card_testing AS
  SELECT key, COUNT(DISTINCT card) AS cards
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES))
  WHERE kind = 'authorization' AND amount >= 0 AND amount < 200
  GROUP BY window_start, window_end, key
  HAVING cards >= 50;

-- Many keys, whose events lie in all partitions.
CREATE OR REPLACE VIEW card_spree AS
  SELECT card, COUNT(*) AS n, COUNT(DISTINCT country) AS countries
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTES))
  WHERE kind = 'authorization'
  GROUP BY window_start, window_end, card
  HAVING n >= 60 AND countries >= 20;

-- State that only grows during a run.
CREATE OR REPLACE VIEW card_day AS
  SELECT card, SUM(amount) AS total
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '24' HOURS))
  WHERE kind = 'authorization' AND amount > 0
  GROUP BY window_start, window_end, card
  HAVING total > 1500000000;
