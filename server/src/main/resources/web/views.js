// The views, the chosen one's alerts, and one of its keys over time.
import { get, getEvents } from "./api.js";
import { byId, counted, duration, fitsInPath, html, isolated, named, say, timeOfDay } from "./dom.js";
import { drawPlot, withBounds } from "./plot.js";
import { offerRaised } from "./raised.js";
import { redraw } from "./redraw.js";
import { isoTime } from "./times.js";

// Owners compute windows again once they are 15 minutes old, and an open page must not cause that.
const RECENT_MICROS = 10 * 60e6;
const MOST_WINDOWS = 90;
const READS_AT_ONCE = 3;
const RETRY_MS = 3000;
const MOST_ALERTS = 100;

let listed = "";

// Each is replaced when the user chooses anew, which tells a late answer that it is not wanted.
let feed = null;
let plot = null;

export async function refreshViews() {
  const views = await get("/v1/views");
  byId("no-views").hidden = true;
  byId("views-part").hidden = views.length === 0;
  if (JSON.stringify(views) !== listed) {
    listed = JSON.stringify(views);
    byId("views").replaceChildren(...views.map((view) => button(view.name, () => chooseView(view))));
    chooseView(views.find((view) => view.name === feed?.view.name) ?? views[0]);
  }
  if (feed) describe(feed.view);
}

// A page that has no list yet must not pass for one of a cluster without views.
export function showViewsTrouble(error) {
  const isListed = !byId("views-part").hidden;
  say(isListed ? "views-note" : "no-views-note", error.message);
  byId("no-views").hidden = isListed;
}

function button(text, onClick) {
  const made = html("button", { type: "button" }, text);
  made.addEventListener("click", onClick);
  return made;
}

function describe({ name, size, step, since, sql, per_event }) {
  for (const one of byId("views").children) one.setAttribute("aria-pressed", one.textContent === name);
  const results = per_event ? "A result for each event" : `Windows of ${duration(size)}, every ${duration(step)}`;
  say("views-note", `${results}, since ${isoTime(since)}.`);
  if (byId("view-sql").textContent !== sql) say("view-sql", sql);
}

// A name's alerts go on through its versions, and so does the chosen key if it still fits.
function chooseView(view) {
  if (JSON.stringify(view) === JSON.stringify(feed?.view)) return;
  const isSameName = view && view.name === feed?.view.name;
  const key = isSameName && plot && JSON.stringify(view.key) === JSON.stringify(feed.view.key) && !view.per_event ? plot.key : null;
  const value = byId("plot-value").value;
  feed = isSameName ? { ...feed, view } : view && { view, alerts: [], seen: 0, from: 0, next: 0, incomplete: false };
  plot = null;
  if (!view) return;
  describe(view);
  offerRaised(view, rowOf);
  byId("plot-key").replaceChildren(
    ...view.key.map((column) => html("input", { "aria-label": column, placeholder: column, size: 14 })),
  );
  byId("plot-value").replaceChildren(...view.values.map((name) => html("option", {}, name)));
  redraw("alerts", feed.alerts.map(rowOf));
  ["alerts-note", "plot", "plot-result"].forEach((id) => say(id, ""));
  byId("plot-form").hidden = Boolean(view.per_event);
  say("plot-note", view.per_event ? "Choose an alert." : "Choose an alert, or type a key.");
  if (key) chooseKey(key);
  if (key && view.values.includes(value)) byId("plot-value").value = value;
}

export async function refreshAlerts(frontier) {
  const asked = feed;
  if (!asked || !frontier) return;
  // The stream knows which version has which window, so this asks by time alone.
  const { name, step } = asked.view;
  const to = frontier + 1;
  const from = Math.max(asked.next, frontier - Math.min(RECENT_MICROS, MOST_WINDOWS * step));
  const events = from < to ? await getEvents(`/v1/views/${name}/alerts?from=${from}&to=${to}`) : [];
  if (asked !== feed) return;
  // A hidden tab asks nothing, and the list must have no gap.
  const skips = asked.next < from;
  if (skips) Object.assign(feed, { alerts: [], seen: 0, from });
  const alerts = events.filter(({ type }) => type === "message").map(({ data }) => data);
  feed.next = Math.max(from, to);
  feed.incomplete ||= alerts.length < events.length;
  feed.seen += alerts.length;
  feed.alerts = [...alerts.reverse(), ...feed.alerts].slice(0, MOST_ALERTS);
  if (skips || alerts.length > 0) redraw("alerts", feed.alerts.map(rowOf));
  say("alerts-note", feed.incomplete ? "Alerts may be missing or wrong: a loss of events was accepted." : extentOf(feed));
  const newest = alerts.find(hasPresentKey);
  if (newest && !plot && typedKey().join("") === "") chooseKey(newest.key);
}

// An earlier version may have had other keys.
const hasPresentKey = (alert) =>
  !("id" in alert) && !alert.closing && !feed.view.per_event && alert.key.length === feed.view.key.length;

// The list has only recent changes, and must not pass for all keys that have a grade.
function extentOf({ view, alerts, seen, from }) {
  const began = view.version > 1 ? 0 : view.since;
  const since = `since ${timeOfDay(Math.max(from, began))} UTC.`;
  const quiet = view.per_event ? "No event has had a grade" : "No grade has changed";
  const part = alerts.length < seen ? `The newest ${alerts.length} of ` : "";
  const listed = seen === 0 ? quiet : part + counted(seen, "alert");
  const earlier = view.version > 1 || from > view.first_window_end ? " Earlier alerts are not listed, even if they still stand." : "";
  return `${listed} ${since}${earlier}`;
}

const nameOf = (key) =>
  html("span", {}, ...key.flatMap((value) => [", ", named(value === "" ? '""' : String(value))]).slice(1));
const tag = (word) => html("span", { class: `tag ${word}` }, word);
const typedKey = () => [...byId("plot-key").children].map((input) => input.value);

function rowOf(alert) {
  const { id, key, window_end, latest, grade } = alert;
  const ofKey = () => (hasPresentKey(alert) ? button(nameOf(key), () => chooseKey(key)) : nameOf(key));
  const name = id ? button(nameOf([key, id]), () => showEvent(alert)) : ofKey();
  const cells = [name, timeOfDay(window_end ?? latest), tag(grade)];
  return html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));
}

function showEvent({ id, key, status, grade, values }) {
  const shown = Object.entries(values).map(([name, one]) => `${name} ${"low" in one ? withBounds(one) : isolated(String(one.value))}`);
  byId("plot-result").replaceChildren(html("b", {}, nameOf([key, id])), ` ${shown.join("; ")} `, tag(status), " ", tag(grade));
  say("plot-note", "");
}

function chooseKey(key) {
  plot = { view: feed.view, key: key.map(String), results: new Map(), oldest: feed.view.since + 1, retryAtMs: 0 };
  key.forEach((value, place) => (byId("plot-key").children[place].value = value));
  ["plot", "plot-result", "plot-note"].forEach((id) => say(id, ""));
}

export async function refreshPlot() {
  const asked = plot;
  if (!asked) return;
  const { view, key, results } = asked;
  if (!key.every(fitsInPath)) {
    throw new Error("A browser can't ask for that key. Use: tidemark views get");
  }
  const path = `/v1/views/${view.name}/keys/${key.map(encodeURIComponent).join("/")}`;
  const newest = await get(path);
  const oldest = Math.max(asked.oldest, newest.window_end + view.step - RECENT_MICROS);
  const earlier = Array.from({ length: MOST_WINDOWS - 1 }, (_, back) => newest.window_end - (back + 1) * view.step)
    .filter((end) => end >= oldest);
  for (const [end, result] of results) if (!earlier.includes(end) || !isAlike(result, newest)) results.delete(end);
  if (newest.status !== "provisional") results.set(newest.window_end, newest);
  const missing = performance.now() < asked.retryAtMs ? [] : earlier.filter((end) => !results.has(end));
  const beginAfter = (end) => (asked.oldest = Math.max(asked.oldest, end + 1));
  const read = (end) =>
    get(`${path}?window_end=${end}&wait=1s`).then(
      (result) => {
        if (!isAlike(result, newest)) beginAfter(end);
        else if (result.status !== "provisional") results.set(end, result);
        // Finals are late. The next turn goes on from here.
        else missing.length = 0;
      },
      (error) => {
        if ([400, 404, 410].includes(error.status)) return beginAfter(end);
        // An owner that has just started lacks the earlier windows, and must not be asked for them in every turn.
        asked.retryAtMs = performance.now() + RETRY_MS;
        missing.length = 0;
      },
    );
  while (asked === plot) {
    const gap = earlier.find((end) => !results.has(end)) ?? 0;
    showPlot([newest, ...earlier.filter((end) => end > gap).map((end) => results.get(end))].reverse());
    if (missing.length === 0 || missing[0] < asked.oldest) return;
    await Promise.all(missing.splice(0, READS_AT_ONCE).map(read));
  }
}

// An earlier version may have had other windows or values.
const isAlike = (one, other) =>
  one.window_end - one.window_start === other.window_end - other.window_start &&
  Object.keys(one.values).join() === Object.keys(other.values).join();

function showPlot(results) {
  const { key, window_end, status, grade, values, partial } = results.at(-1);
  const numbers = Object.entries(values).map(([name, bounds]) => `${name} ${withBounds(bounds)}`);
  byId("plot-result").replaceChildren(
    html("b", {}, nameOf(key)),
    ` up to ${timeOfDay(window_end)} UTC: ${numbers.join("; ")} `,
    tag(status),
    " ",
    grade === "none" ? "" : tag(grade),
  );
  // Until a version has a final, the newest is an earlier one's, which may lack the chosen value.
  const value = byId("plot-value").value;
  byId("plot").replaceChildren(value in values ? drawPlot(results, value, plot.view.step) : "");
  const usual = partial ? "The window starts before the view did." : "With perfect clocks, the line would lie in the band.";
  const incomplete = results.some((result) => result.status === "incomplete");
  say("plot-note", incomplete ? "Some of these windows are incomplete: a loss of events was accepted." : usual);
}

byId("plot-form").addEventListener("submit", (event) => {
  event.preventDefault();
  chooseKey(typedKey());
});
