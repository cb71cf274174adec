-- Ten common fraud rules. docs/reference/cookbook.md says what each is for. Amounts are cents.
ALTER TABLE events ADD COLUMN IF NOT EXISTS card STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS customer STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS ip STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS city STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS action STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS declined BOOLEAN;

CREATE OR REPLACE VIEW card_burst AS
SELECT card, COUNT(*) AS payments, SUM(amount) AS spent
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTES))
WHERE kind = 'authorization'
GROUP BY card, window_start, window_end
HAVING payments >= 6 AND spent > 500000;

CREATE OR REPLACE VIEW busy_address AS
SELECT ip, COUNT(*) AS charges
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
WHERE kind = 'authorization'
GROUP BY ip, window_start, window_end
HAVING charges >= 4;

CREATE OR REPLACE VIEW retries AS
SELECT card, ip, COUNT(*) AS declines
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
WHERE declined
GROUP BY card, ip, window_start, window_end
HAVING declines >= 3;

CREATE OR REPLACE VIEW many_cards AS
SELECT customer, COUNT(DISTINCT card) AS cards
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '1' DAY))
GROUP BY customer, window_start, window_end
HAVING cards >= 6;

CREATE OR REPLACE VIEW daily_declines AS
SELECT card, COUNT(*) AS declines
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '1' DAY))
WHERE declined
GROUP BY card, window_start, window_end
HAVING declines >= 10;

CREATE OR REPLACE VIEW regulars AS
SELECT customer, key, COUNT(*) AS visits, AVG(amount) AS mean, STDDEV_SAMP(amount) AS spread
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '30' MINUTES))
WHERE kind = 'authorization'
GROUP BY customer, key, window_start, window_end
HAVING visits >= 5;

CREATE OR REPLACE VIEW failed_logins AS
SELECT customer, COUNT(*) AS failures
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
WHERE kind = 'signal' AND action LIKE 'login%failed'
GROUP BY customer, window_start, window_end
HAVING failures >= 3;

CREATE OR REPLACE VIEW two_cities AS
SELECT card, COUNT(DISTINCT city) AS cities
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
GROUP BY card, window_start, window_end
HAVING cities >= 2;

CREATE OR REPLACE VIEW largest_in_burst AS
SELECT card, MAX(amount) AS largest, TIMESTAMPDIFF(SECOND, MIN(event_time), MAX(event_time)) AS seconds
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTES))
GROUP BY card, window_start, window_end
HAVING COUNT(amount) >= 5;

CREATE OR REPLACE VIEW refund_habit AS
SELECT customer, COUNT(*) AS payments, AVG(CASE WHEN amount < 0 THEN 1 ELSE 0 END) AS share
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '1' DAY))
WHERE kind = 'authorization'
GROUP BY customer, window_start, window_end
HAVING payments >= 20 AND share > 0.4;
