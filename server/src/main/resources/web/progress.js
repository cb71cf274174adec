// The first answer: final up to when, how far behind, and waiting for whom.
import { byId, count, duration, say, some, timeOfDay } from "./dom.js";

const STALLED_MICROS = 2_000_000;
const AHEAD_MICROS = 1_000_000;
const MOST_NAMES = 2;
const MOST_NAMES_IN_NOTE = 12;
const UNIT_MICROS = { d: 86_400e6, h: 3_600e6, m: 60e6, s: 1e6, ms: 1e3, us: 1 };

// The lag that the settings ask for, and the lag from which finals count as stalled.
export function lagLimits({ settings }) {
  const [, number, unit] = settings.grace.match(/^(\d+)(\w*)$/);
  const grace = number * (UNIT_MICROS[unit] ?? 0);
  return { grace, stalled: grace + settings.pace * STALLED_MICROS };
}

// `nodes` is the last survey of the cluster, or null if there is none of the present.
export function showStatus(status, nodes) {
  document.title = `Tidemark – ${status.node}`;
  say("node", `as seen from ${status.node}`);

  const known = status.frontier !== null;
  const lag = known && status.now !== null ? status.now - status.frontier : null;
  const limits = lagLimits(status);
  // The clocks have gone back, and no window closes until they are where they were.
  const ahead = lag !== null && lag < limits.grace - AHEAD_MICROS;
  const stalled = lag === null || ahead || lag > limits.stalled;
  say("frontier", known ? `${timeOfDay(status.frontier)} UTC` : "not known yet");
  say("frontier-note", "Totals of windows that ended by then will never change." + incompleteNote(status.incomplete));
  say("lag", lag === null ? "unknown" : duration(lag) + (lag < 0 ? " ahead" : ""));
  say("lag-note", lagNote(ahead, stalled, limits.grace));
  byId("lag").className = `big ${stalled ? "bad" : "good"}`;

  const down = (nodes ?? []).filter((node) => !node.answered && node.state !== "joining");
  const [whom, tone, note] = ahead
    ? ["the clocks", "bad", "They have gone back, or were ahead and have been mended."]
    : waitingFor(status.held_back_by, down, stalled);
  say("waiting", whom);
  say("waiting-note", note);
  byId("waiting").className = `big ${tone}`;

  const refusals = Object.entries(status.refused).filter(([, number]) => number > 0);
  const byCode = refusals.map(([code, number]) => `${count(number)} ${code}`).join(", ");
  say("refused-note", `At ${status.node} so far: ${byCode || "none"}.`);
}

function incompleteNote(spans) {
  const time = (micros) => (micros === 0 ? "the beginning" : new Date(micros / 1000).toISOString());
  const parts = spans.map(
    ({ from, until, totals }) => `${totals.status === "final" ? "pairs" : "totals and pairs"} from ${time(from)} up to ${time(until)}`,
  );
  return parts.length === 0 ? "" : ` Incomplete after an accepted loss: ${parts.join("; ")}.`;
}

// The last answer says nothing about the present once the node has stopped answering.
export function showNoStatus() {
  showTag("no status", "bad");
  byId("diagnosis").hidden = true;
  for (const id of ["lag", "waiting"]) {
    say(id, "unknown");
    say(`${id}-note`, "");
    byId(id).className = "big";
  }
}

function lagNote(ahead, stalled, grace) {
  if (ahead) return "Finals wait until the clocks have caught up.";
  if (stalled) return "Finals are waiting. Provisional results go on.";
  return `Finals are flowing${grace > 0 ? `, ${duration(grace)} late by the grace setting` : ""}.`;
}

export function showTag(text, tone) {
  say("ready", text);
  delete byId("ready").dataset.old;
  byId("ready").className = `tag ${tone}`;
}

// A live node is held back too when the nodes that keep its copies are down, so those come first.
function stalledBy(names, down) {
  const silent = names.filter((name) => down.includes(name));
  const live = names.filter((name) => !down.includes(name));
  const first = silent.length > 0 ? silent : live;
  const notes = [
    down.length > 0 ? `No answer from ${some(down, MOST_NAMES_IN_NOTE)}.` : "",
    live.length > 0 && (first !== live || live.length > MOST_NAMES) ? `Answering, but behind: ${some(live, MOST_NAMES_IN_NOTE)}.` : "",
  ];
  return [some(first, MOST_NAMES) || "no one node", "bad", notes.join(" ").trim()];
}

function waitingFor(names, down, stalled) {
  if (stalled) return stalledBy(names, down.map((node) => node.name));
  if (names.length > 0) return [some(names, MOST_NAMES), "", "Its frontier is a little behind the others."];
  if (down.length === 0) return ["nobody", "", "No node is holding finals back."];
  return [`nobody, with ${down.length} down`, "warning", "Finals go on without them."];
}
