// One key's window: authorizations above, signals below, and a line for each pair.
import { duration, isolated, offset, svg } from "./dom.js";
import { exactly } from "./numbers.js";

const WIDTH = 800;
const BAND_HEIGHT = 96;
const GAP = 44;
const LABEL = 18;
const GRADES = ["possible", "likely", "certain"];

export function drawWindow(window, length, events, pairs, pick) {
  const from = Math.min(window - length / 8, ...events.map((event) => event.earliest));
  const to = Math.max(window + length + length / 8, ...events.map((event) => event.latest));
  const x = (micros) => (WIDTH * (micros - from)) / (to - from);
  const above = place(events.filter((event) => "amount" in event), LABEL, x);
  const below = place(events.filter((event) => !("amount" in event)), LABEL + BAND_HEIGHT + GAP, x);
  const bottom = 2 * LABEL + 2 * BAND_HEIGHT + GAP;
  const edge = (time, text) =>
    svg("text", { x: x(time), y: bottom + 13, "text-anchor": "middle" }, text);
  const bars = (placed, kind) => [...placed.values()].map((bar) => drawBar(bar, kind, window, pick));
  return svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${bottom + 16}`, role: "img", "aria-label": "Events and pairs" },
    svg("rect", { class: "window", x: x(window), width: x(window + length) - x(window), height: bottom }),
    ...drawPairs(pairs, above, below),
    ...bars(above, "authorization"),
    ...bars(below, "signal"),
    svg("text", { x: x(window) + 6, y: 13 }, "authorizations"),
    svg("text", { x: x(window) + 6, y: bottom - 5 }, "signals"),
    edge(window, "window starts"),
    edge(window + length, `ends, ${duration(length)} later`),
  );
}

// Each interval takes the first row that has room for it. Returns the bars by their events' ids.
function place(events, top, x) {
  const rowEnds = [];
  const bars = events
    .sort((a, b) => a.earliest - b.earliest)
    .map((event) => {
      const left = x(event.earliest);
      const right = Math.max(left + 3, x(event.latest));
      const free = rowEnds.findIndex((end) => end + 3 < left);
      const row = free < 0 ? rowEnds.length : free;
      rowEnds[row] = right;
      return { event, left, right, row, middle: (left + right) / 2 };
    });
  const pitch = Math.min(16, BAND_HEIGHT / rowEnds.length);
  const margin = (BAND_HEIGHT - pitch * rowEnds.length) / 2;
  const y = (bar) => top + margin + (bar.row + 0.5) * pitch;
  return new Map(bars.map((bar) => [bar.event.id, { ...bar, y: y(bar), height: pitch * 0.55 }]));
}

function drawPairs(pairs, above, below) {
  return pairs
    .sort((a, b) => GRADES.indexOf(a.grade) - GRADES.indexOf(b.grade))
    .map(({ authorization, signal, grade }) => {
      const [a, s] = [above.get(authorization), below.get(signal)];
      return svg("line", { class: `pair ${grade}`, x1: a.middle, y1: a.y, x2: s.middle, y2: s.y });
    });
}

function drawBar({ event, left, right, middle, y, height }, kind, window, pick) {
  const amount = kind === "authorization" ? `, ${exactly(event.amount)} cents` : "";
  const span = `${offset(event.earliest - window)} to ${offset(event.latest - window)}`;
  const bar = svg(
    "g",
    { class: event.window === window ? kind : `${kind} outside` },
    svg("title", {}, `${isolated(event.id)}${amount}: ${span}`),
    svg("rect", { x: left, y: y - height / 2, width: right - left, height, rx: height / 2 }),
    svg("circle", { cx: middle, cy: y, r: height / 4 }),
  );
  if (kind === "authorization") bar.addEventListener("click", () => pick(event.id));
  return bar;
}
