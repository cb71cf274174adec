// Builds and formats. Text from the cluster only ever becomes text nodes, never markup.

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export const byId = (id) => document.getElementById(id);

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export function say(id, text) {
  byId(id).textContent = text;
}

export const count = (number) => Math.round(number).toLocaleString("en-US");

// A browser's numbers round a larger sum, so its last digits are not shown.
export const money = (cents) =>
  Math.abs(cents) < 1e15
    ? (cents / 100).toLocaleString("en-US", { minimumFractionDigits: 2, maximumFractionDigits: 2 })
    : `about ${(cents / 100).toPrecision(6)}`;

export const timeOfDay = (micros) => new Date(micros / 1000).toISOString().slice(11, 23);

export function duration(micros) {
  const ms = Math.abs(micros) / 1000;
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

export const offset = (micros) => (micros < 0 ? "−" : "+") + duration(micros);

export function some(names, most) {
  const rest = names.length - most;
  return names.slice(0, most).join(", ") + (rest > 0 ? ` and ${rest} more` : "");
}
