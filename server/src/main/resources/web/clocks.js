// Every node's clock as an interval about the time that the nodes believe, a column to a region. The pale
// bar is what the node's own clock claims, and the solid one what is left after narrowing.
import { duration, html, offset, say, some, svg } from "./dom.js";
import { redraw } from "./redraw.js";

const MOST_LABELLED = 8;
const COLUMN_HEIGHT = 270;
const SCALE_STEP = 50_000;

export function showClocks(nodes) {
  const regions = [...new Set(nodes.map((node) => node.region))].map((name) => ({
    name,
    nodes: nodes.filter((node) => node.region === name),
  }));
  const rows = Math.max(...regions.map((region) => region.nodes.length));
  // Only trusted clocks set the scale, or one that is an hour out would flatten the rest.
  const ends = nodes
    .filter((node) => node.clock?.trusted)
    .flatMap((node) => [-node.clock.earliest, node.clock.latest]);
  const reach = Math.ceil(Math.max(SCALE_STEP, ...ends) / SCALE_STEP) * SCALE_STEP;
  const middle = ends.length > 0 ? "median" : "last believed";
  redraw("clocks", regions.map((region) => drawRegion(region, rows, reach, middle)));
  // If most clocks have jumped, the right ones are untrusted too, and must not be named first.
  const error = (node) => (node.answered ? Math.floor(Math.abs(node.clock.earliest + node.clock.latest) / 2e6) : Number.MAX_VALUE);
  const troubled = nodes.filter((node) => toneOf(node) !== "good").sort((one, other) => error(other) - error(one));
  say("clocks-note", some(troubled.map(describe), 6));
}

function drawRegion({ name, nodes }, rows, reach, middle) {
  const labelled = rows <= MOST_LABELLED;
  const pitch = labelled ? 28 : Math.max(3, Math.min(12, Math.floor(COLUMN_HEIGHT / rows)));
  const bottom = rows * pitch + 4;
  const label = (x, anchor, text) => svg("text", { x, y: bottom + 13, "text-anchor": anchor }, text);
  const well = nodes.filter((node) => toneOf(node) === "good").length;
  return html(
    "div",
    {},
    html("h3", {}, name, html("span", { class: "quiet" }, `${well} of ${nodes.length} well`)),
    svg(
      "svg",
      { height: bottom + 16, role: "img", "aria-label": `Clocks in ${name}` },
      ...nodes.map((node, row) => drawClock(node, row * pitch, pitch, labelled, reach)),
      svg("line", { class: "truth", x1: "50%", x2: "50%", y1: 0, y2: bottom }),
      svg("line", { class: "axis", x1: 0, x2: "100%", y1: bottom, y2: bottom }),
      label(0, "start", `−${duration(reach)}`),
      label("50%", "middle", middle),
      label("100%", "end", `+${duration(reach)}`),
    ),
  );
}

// A clock that is off the scale is a stub at the edge on its side.
function drawClock(node, top, pitch, labelled, reach) {
  const percent = (micros) => 50 + (50 * micros) / reach;
  const bounded = node.answered && node.clock.earliest !== null;
  const left = bounded ? Math.min(96, Math.max(0, percent(node.clock.earliest))) : 0;
  const right = bounded ? Math.max(4, left + 1, Math.min(100, percent(node.clock.latest))) : 100;
  const narrowed = node.clock?.narrowed;
  const bar = (from, to, kind) =>
    svg("rect", {
      class: kind,
      x: `${from}%`,
      width: `${to - from}%`,
      y: labelled ? top + 16 : top,
      height: labelled ? 8 : Math.ceil(pitch * 0.66),
      rx: labelled ? 2 : 1,
    });
  const group = svg(
    "g",
    { class: `clock ${toneOf(node)}`, "data-node": node.name },
    svg("title", {}, describe(node)),
    bar(left, right, narrowed ? "own" : ""),
  );
  if (narrowed) {
    const from = percent(narrowed.earliest);
    group.append(bar(from, Math.max(from + 1, percent(narrowed.latest)), "narrowed"));
  }
  if (labelled) group.append(svg("text", { x: 0, y: top + 12 }, node.name));
  return group;
}

function toneOf(node) {
  if (!node.answered) return "silent";
  if (!node.clock.trusted) return "bad";
  return node.ready ? "good" : "warning";
}

function describe(node) {
  if (!node.answered) return `${node.name}: no answer`;
  const { trusted, narrowed } = node.clock;
  const words = ({ earliest, latest }) =>
    `${offset((earliest + latest) / 2)} ± ${duration((latest - earliest) / 2)}`;
  const own = node.clock.earliest === null ? "no known bound" : words(node.clock);
  const claim = narrowed ? `${own}, narrowed to ${words(narrowed)}` : own;
  return `${node.name}: ${claim}${trusted ? (node.ready ? "" : " (not ready)") : " (untrusted)"}`;
}
