// Rates over the whole cluster, from the growth of each node's counts, and time to final.
import { byId, count, duration, say, svg } from "./dom.js";

const BARS = 60;
const rates = { saved: [], refused: [] };
const lastSeen = new Map();

export function showRates(cluster) {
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

  const times = cluster.time_to_final.slice(-BARS).map((sample) => sample.micros);
  if (times.length > 0) {
    say("to-final", duration(times.at(-1)));
    say("to-final-note", `Slowest of the last ${times.length}: ${duration(Math.max(...times))}.`);
    drawBars("to-final-chart", times, duration);
  }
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
