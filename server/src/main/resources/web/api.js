// Calls to the address that served this page, and to nothing else.
import { parseExactly } from "./numbers.js";

const PATIENCE_MS = 15000;
export const ELSEWHERE = "Every node and gateway serves the same page.";
const WRONG_TOKEN = "This node does not know that token. Enter another.";

const refusal = (status, detail) => Object.assign(new Error(detail), { status });

export function useToken(token) {
  sessionStorage.setItem("token", token.trim());
}

// Throws an Error with the problem's detail, and its HTTP status if there was one.
async function call(path, options = {}) {
  const token = sessionStorage.getItem("token");
  // A browser refuses to send such a header, which would look like a node that does not answer.
  if (/[^ -~]/.test(token ?? "")) throw refusal(401, WRONG_TOKEN);
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const response = await fetch(path, { ...options, headers, signal }).catch(() => {
    throw new Error(`This address does not answer. ${ELSEWHERE}`);
  });
  // The refusal of a token that has been replaced meanwhile must not ask for another.
  if ([401, 403].includes(response.status) && token !== sessionStorage.getItem("token")) return call(path, options);
  if (response.status === 401) throw refusal(401, token ? WRONG_TOKEN : "This page needs a token that may read.");
  if (!response.ok) throw refusal(response.status, await detailOf(response));
  return response;
}

// A proxy's own refusal is no problem in JSON.
async function detailOf(response) {
  const problem = await response.json().catch(() => null);
  return problem?.detail ?? `This address answers with HTTP ${response.status}.`;
}

export async function get(path) {
  return parseExactly(await (await call(path)).text());
}

// A listing of results, and the status of all of it, which one without lines can't show.
export async function getListing(path) {
  const response = await call(path);
  const results = (await response.text()).split("\n").filter(Boolean).map(parseExactly);
  return { results, status: response.headers.get("Tidemark-Pairs-Status") };
}

// All of a stream of server-sent events that has an end. EventSource could not send the token.
export async function getEvents(path) {
  const events = (await (await call(path)).text()).split("\n\n").map((block) => {
    const field = (name) => block.split("\n").find((line) => line.startsWith(`${name}: `))?.slice(name.length + 2);
    return { type: field("event") ?? "message", data: parseExactly(field("data") ?? "null") };
  });
  if (!events.some(({ type }) => type === "end")) {
    throw new Error(events.find(({ type }) => type === "problem")?.data.detail ?? "The answer broke off.");
  }
  return events.filter(({ type, data }) => data && type !== "position" && type !== "end");
}

export function post(path, body) {
  return call(path, { method: "POST", body: JSON.stringify(body) });
}
