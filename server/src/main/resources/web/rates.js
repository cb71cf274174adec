// Rates over the whole cluster, from the growth of each node's counts, and time to final.
import { byId, count, duration, say, svg } from "./dom.js";
import { lagLimits } from "./progress.js";

const BARS = 60;
const OVERDUE_MICROS = 500_000;
const rates = { saved: [], refused: [] };
const lastSeen = new Map();

export function showRates(cluster, status) {
  const now = performance.now() / 1000;
  const answering = cluster.nodes.filter((node) => node.answered);
  const known = answering.filter((node) => lastSeen.has(node.name));
  for (const [name, history] of known.length > 0 ? Object.entries(rates) : []) {
    history.push(known.reduce((sum, node) => sum + rateOf(node, name, now), 0));
    history.splice(0, history.length - BARS);
    say(name, count(history.at(-1)));
    drawBars(`${name}-chart`, history, count);
  }
  answering.forEach((node) => lastSeen.set(node.name, { ...node, at: now }));
  say("saved-note", `By the ${answering.length} of ${cluster.nodes.length} nodes that answered.`);
  showTimeToFinal(cluster, status);
}

// A window is timed only once it is final, so in a stall the one that waits is shown instead.
function showTimeToFinal({ time_to_final: samples, window }, status) {
  const times = samples.map((sample) => sample.micros);
  const known = status && status.frontier !== null && status.now !== null;
  const waited = known ? status.now - (status.frontier - (status.frontier % window) + window) : 0;
  const limits = known ? lagLimits(status) : null;
  const overdue =
    known && (waited > (times.at(-1) ?? limits.grace) + OVERDUE_MICROS || waited > limits.stalled);
  const shown = (overdue ? [...times, waited] : times).slice(-BARS);
  if (shown.length === 0) return;
  say("to-final", (overdue ? "over " : "") + duration(shown.at(-1)));
  byId("to-final").className = overdue ? "figure bad" : "figure";
  const slowest = `Slowest of the last ${shown.length}: ${duration(Math.max(...shown))}.`;
  say("to-final-note", overdue ? "The oldest open window is still waiting." : slowest);
  drawBars("to-final-chart", shown, duration);
}

// A count that has fallen belongs to a node that has started again.
function rateOf(node, name, now) {
  const before = lastSeen.get(node.name);
  return Math.max(0, node[name] - before[name]) / (now - before.at);
}

function drawBars(id, values, describe) {
  const top = Math.max(1, ...values);
  const bars = values.map((value, index) =>
    svg(
      "rect",
      { x: BARS - values.length + index, y: 1 - value / top, width: 0.75, height: value / top },
      svg("title", {}, describe(value)),
    ),
  );
  byId(id).replaceChildren(
    svg("svg", { viewBox: `0 0 ${BARS} 1`, preserveAspectRatio: "none" }, ...bars),
  );
}
