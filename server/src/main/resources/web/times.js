// Times as people type them. All are microseconds since the Unix epoch.

const HINT = "Type a time like 2027-01-04T13:40:00Z or 13:40:00 (UTC), or microseconds.";
const TIME = /^(?:(\d{4}-\d\d-\d\d)[T ])?(\d\d?:\d\d)(?::(\d\d)(?:\.(\d{1,9}))?)? ?(?:Z|UTC|([+-]\d\d:\d\d))?$/i;

// With as many decimals as it needs, so that parseTime gives the same time back.
export function isoTime(micros) {
  const fraction = String(micros % 1e6).padStart(6, "0").replace(/(000)+$/, "");
  return `${new Date(Math.floor(micros / 1000)).toISOString().slice(0, 19)}${fraction && "."}${fraction}Z`;
}

// A time of day is on the same day, in UTC, as `near`. Throws an Error that says what to type.
export function parseTime(text, near) {
  if (/^(\d{10}|\d{13})$/.test(text)) {
    throw new Error(`${text} looks like ${text.length === 10 ? "seconds" : "milliseconds"}. ${HINT}`);
  }
  const micros = /^\d+$/.test(text) ? Number(text) : fromClockTime(text, near);
  if (!Number.isSafeInteger(micros) || micros < 0) throw new Error(`"${text}" is not a time. ${HINT}`);
  return micros;
}

function fromClockTime(text, near) {
  const parts = TIME.exec(text);
  if (!parts) return NaN;
  const [, day = isoTime(near).slice(0, 10), minute, second = "00", fraction = "", zone = "Z"] = parts;
  // Date takes 30 February for a day in March.
  if (new Date(day).getUTCDate() !== Number(day.slice(8))) return NaN;
  const millis = Date.parse(`${day}T${minute.padStart(5, "0")}:${second}${zone}`);
  return millis * 1000 + Number(fraction.padEnd(6, "0").slice(0, 6));
}
