// One aggregate of one key over time: its value as a line, its bounds as a band, and its grades below.
import { svg, timeOfDay } from "./dom.js";
import { exactly } from "./numbers.js";

const WIDTH = 800;
const LEFT = 52;
const TOP = 8;
const BOTTOM = 188;
const GRADE_HEIGHT = 8;
const short = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export function withBounds(bounds) {
  const [value, low, high] = [bounds.value, bounds.low, bounds.high].map(exactly);
  return low === value && high === value ? value : `${value} (${low} to ${high})`;
}

// Each result is drawn over the step that ends with it, and NULL at 0. They are in order, with none missing between.
export function drawPlot(results, name, step) {
  const from = results[0].window_end - step;
  const to = results.at(-1).window_end;
  const bounds = (result) => result.values[name] ?? { value: 0, low: 0, high: 0 };
  const levels = roundLevels(
    Math.min(0, ...results.map((result) => bounds(result).low)),
    Math.max(1, ...results.map((result) => bounds(result).high)),
  );
  const x = (micros) => LEFT + ((WIDTH - LEFT) * (micros - from)) / (to - from);
  const y = (level) => BOTTOM - ((BOTTOM - TOP) * (level - levels[0])) / (levels.at(-1) - levels[0]);
  const stairs = (measure) =>
    results.flatMap((result) =>
      [result.window_end - step, result.window_end].map((time) => `${x(time)},${y(bounds(result)[measure] ?? 0)}`),
    );
  const level = (value) => [
    svg("line", { class: "axis", x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, short.format(value)),
  ];
  const column = (result) => {
    const place = { x: x(result.window_end - step), width: x(from + step) - LEFT };
    const words = `${timeOfDay(result.window_end)}: ${withBounds(bounds(result))}, ${result.grade}, ${result.status}`;
    const grade = { ...place, class: result.grade, y: BOTTOM + 5, height: GRADE_HEIGHT };
    return svg(
      "g",
      { "shape-rendering": "crispEdges" },
      svg("title", {}, words),
      svg("rect", { ...place, height: BOTTOM, opacity: 0 }),
      ...(result.grade === "none" ? [] : [svg("rect", grade)]),
    );
  };
  const time = (micros, anchor) =>
    svg("text", { x: x(micros), y: BOTTOM + 28, "text-anchor": anchor }, `${timeOfDay(micros)} UTC`);
  return svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${BOTTOM + 32}`, role: "img", "aria-label": `${name} over time, with its bounds` },
    ...levels.flatMap(level),
    svg("polygon", { class: "band", points: [...stairs("high"), ...stairs("low").reverse()].join(" ") }),
    svg("polyline", { class: "value", points: stairs("value").join(" ") }),
    ...results.map(column),
    time(from, "start"),
    time(to, "end"),
  );
}

// A few round, whole numbers that cover the range.
function roundLevels(least, most) {
  const rough = Math.max(1, (most - least) / 5);
  const gap = [1, 2, 5, 10].map((digit) => digit * 10 ** Math.floor(Math.log10(rough))).find((one) => one >= rough);
  const first = Math.floor(least / gap);
  return Array.from({ length: Math.ceil(most / gap) - first + 1 }, (_, place) => (first + place) * gap);
}
