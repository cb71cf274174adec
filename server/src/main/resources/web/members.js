// The safety margin: which failure would stall finals, what is missing, and what is under way.
import { byId, html, say, some } from "./dom.js";

const MOST_LINES = 6;

export function showMembers(cluster) {
  const points = cluster.single_points_of_failure;
  if (cluster.stalls.length > 0) {
    show("fatal", "stalled already", "bad", cluster.stalls);
  } else {
    const names = points.map((point) => point.node);
    const reasons = points.map((point) => `${point.node}: ${point.reasons[0]}`);
    show("fatal", some(names, 2) || "none", points.length > 0 ? "bad" : "good", [...reasons, ...cluster.warnings]);
  }

  const missing = cluster.missing_copies;
  show("missing", missing.length > 0 ? "some" : "none", missing.length > 0 ? "warning" : "good", missing);

  const busy = cluster.nodes.filter((node) => node.work.length > 0);
  const work = busy.map((node) => `${node.name} (${node.state}): ${node.work[0]}`);
  show("work", busy.length > 0 ? `on ${busy.length} of ${cluster.nodes.length} nodes` : "none", "", work);
}

function show(id, headline, tone, lines) {
  say(id, headline);
  byId(id).className = `figure ${tone}`;
  const shown = lines.slice(0, MOST_LINES);
  if (lines.length > shown.length) shown.push(`And ${lines.length - shown.length} more.`);
  byId(`${id}-lines`).replaceChildren(...shown.map((line) => html("p", { class: "quiet" }, line)));
}
