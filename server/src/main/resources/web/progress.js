// The first answer: final up to when, how far behind, and waiting for whom.
import { byId, count, duration, say, some, timeOfDay } from "./dom.js";

const STALLED_MICROS = 2_000_000;
const AHEAD_MICROS = 1_000_000;
const UNIT_MICROS = { d: 86_400e6, h: 3_600e6, m: 60e6, s: 1e6, ms: 1e3, us: 1 };

// The lag that the settings ask for, and the lag from which finals count as stalled.
export function lagLimits({ settings }) {
  const [, number, unit] = settings.grace.match(/^(\d+)(\w*)$/);
  const grace = number * (UNIT_MICROS[unit] ?? 0);
  return { grace, stalled: grace + settings.pace * STALLED_MICROS };
}

// `nodes` is the last survey of the cluster, or null before the first.
export function showStatus(status, nodes) {
  document.title = `Tidemark – ${status.node}`;
  say("node", `as seen from ${status.node}`);

  const known = status.frontier !== null;
  const lag = known && status.now !== null ? status.now - status.frontier : null;
  const limits = lagLimits(status);
  // The clocks have gone back, and no window closes until they are where they were.
  const ahead = lag !== null && lag < limits.grace - AHEAD_MICROS;
  const stalled = lag === null || ahead || lag > limits.stalled;
  say("frontier", known ? `${timeOfDay(status.frontier)} UTC` : "nothing yet");
  say("frontier-note", "Totals of windows that ended by then will never change." + incompleteNote(status.incomplete));
  say("lag", lag === null ? "unknown" : duration(lag) + (lag < 0 ? " ahead" : ""));
  say("lag-note", lagNote(ahead, stalled, limits.grace));
  byId("lag").className = `big ${stalled ? "bad" : "good"}`;

  const down = (nodes ?? []).filter((node) => !node.answered && node.state !== "joining");
  showTag(...verdict(status, nodes, down, stalled));
  const [whom, tone, note] = ahead
    ? ["the clocks", "bad", "They have gone back, or were ahead and have been mended."]
    : waitingFor(status.held_back_by, nodes, down, stalled);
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

function showTag(text, tone) {
  say("ready", text);
  byId("ready").className = `tag ${tone}`;
}

// The header speaks for the whole cluster, not only for the node that serves the page.
function verdict(status, nodes, down, stalled) {
  const unready = (nodes ?? []).filter((node) => node.answered && !node.ready);
  const awaited = (nodes ?? []).filter((node) => !node.answered && !down.includes(node));
  const troubles = [
    stalled && "finals are waiting",
    down.length > 0 && `no answer from ${describe(down, nodes)}`,
    awaited.length > 0 && `joining, with no answer yet: ${some(awaited.map((node) => node.name), 3)}`,
    !status.ready && `this node is not ready: ${status.not_ready.join(" ")}`,
    status.ready && unready.length > 0 && `not ready: ${describe(unready, nodes)}`,
  ].filter(Boolean);
  if (troubles.length > 0) return [troubles.join("; "), stalled ? "bad" : "warning"];
  if (nodes === null) return ["asking the other nodes", ""];
  return [nodes.length === 1 ? "ready" : `all ${nodes.length} nodes ready`, "good"];
}

function waitingFor(names, nodes, down, stalled) {
  if (names.length > 0) {
    const note = stalled
      ? `Look for a hold, or a lane without a quorum, at ${some(names, 12)}.`
      : "Its frontier is a little behind the others.";
    return [some(names, 2), stalled ? "bad" : "", note];
  }
  if (stalled) return ["no one node", "bad", "Look for owners that are busy."];
  if (down.length === 0) return ["nobody", "", "No node is holding finals back."];
  const note = `Others stand in for ${describe(down, nodes)}, so finals go on.`;
  return [`nobody, with ${down.length} down`, "warning", note];
}

// Names a whole region in place of its nodes.
function describe(chosen, nodes) {
  const isWhole = (region) => nodes.every((node) => node.region !== region || chosen.includes(node));
  const names = chosen.map((node) => (isWhole(node.region) ? `region ${node.region}` : node.name));
  return some([...new Set(names)], 3);
}
