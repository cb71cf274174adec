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

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

// Characters that would turn the text around them, or not show at all, are spelled out.
// So is all white space but one plain space between words.
const spelled = (text) =>
  text.replace(/[\p{Bidi_Control}\p{Cc}\u200b\u2060\ufeff]|(?! )\p{Z}|(?<=^| ) | $/gu, (one) =>
    `‹U+${one.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}›`);

// A key or an id. One in Hebrew or Arabic must not reorder the figures beside it either.
export const named = (text) => html("bdi", {}, spelled(text));

// The same, within plain text.
export const isolated = (text) => `\u2068${spelled(text)}\u2069`;

// A browser resolves these as parts of a path, even if they are escaped.
export const fitsInPath = (key) => key !== "." && key !== "..";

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
