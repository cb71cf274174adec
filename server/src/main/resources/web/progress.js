// The first answer: final up to when, how far behind, and waiting for whom.
import { byId, count, duration, say, some, timeOfDay } from "./dom.js";

const STALLED_MICROS = 2_000_000;

export function showStatus(status) {
  document.title = `Tidemark – ${status.node}`;
  say("node", `as seen from ${status.node}`);
  say("ready", status.ready ? "ready" : `not ready: ${status.not_ready.join(" ")}`);
  byId("ready").className = `tag ${status.ready ? "good" : "wary"}`;

  const known = status.frontier !== null;
  const lag = known && status.now !== null ? Math.max(0, status.now - status.frontier) : null;
  const stalled = lag === null || lag > STALLED_MICROS;
  say("frontier", known ? `${timeOfDay(status.frontier)} UTC` : "nothing yet");
  say("frontier-note", "Totals of windows that ended by then will never change.");
  say("lag", lag === null ? "unknown" : duration(lag));
  say("lag-note", stalled ? "Finals are waiting. Provisional results go on." : "Finals are flowing.");
  say("waiting", some(status.held_back_by, 2) || "nobody");
  say("waiting-note", waitingNote(status.held_back_by, stalled));
  byId("lag").className = `big ${stalled ? "bad" : "good"}`;
  byId("waiting").className = stalled ? "big bad" : "big";

  const refusals = Object.entries(status.refused).filter(([, number]) => number > 0);
  const byCode = refusals.map(([code, number]) => `${count(number)} ${code}`).join(", ");
  say("refused-note", `At ${status.node} so far: ${byCode || "none"}.`);
}

function waitingNote(names, stalled) {
  if (names.length === 0) return "No node is holding finals back.";
  if (!stalled) return "Its frontier is a little behind the others.";
  return `Look for a hold, or a lane without a quorum, at ${some(names, 12)}.`;
}
