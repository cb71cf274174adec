-- Rules about one payment and the signals within 10 ms of it. Each alert names its payment.
ALTER TABLE events ADD COLUMN IF NOT EXISTS vpn BOOLEAN;
ALTER TABLE events ADD COLUMN IF NOT EXISTS ip_country STRING;
ALTER TABLE events ADD COLUMN IF NOT EXISTS card_country STRING;

-- The payment's device sent no signal.
CREATE OR REPLACE VIEW no_signal AS
SELECT id, amount FROM events a
WHERE a.kind = 'authorization' AND NOT EXISTS (
  SELECT 1 FROM events s
  WHERE s.kind = 'signal' AND s.key = a.key AND s.device = a.device
    AND s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND);

-- Its device is behind a VPN.
CREATE OR REPLACE VIEW behind_vpn AS
SELECT id, amount FROM events a
WHERE a.kind = 'authorization' AND EXISTS (
  SELECT 1 FROM events s
  WHERE s.kind = 'signal' AND s.key = a.key AND s.device = a.device AND s.vpn
    AND s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND);

-- Its device is in another country than its card.
CREATE OR REPLACE VIEW abroad AS
SELECT id, amount FROM events a
WHERE a.kind = 'authorization' AND EXISTS (
  SELECT 1 FROM events s
  WHERE s.kind = 'signal' AND s.key = a.key AND s.device = a.device AND s.ip_country <> a.card_country
    AND s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND);
