// Prints a stream of finals or alerts, and goes on at the next address whenever one fails. Run `npm install` here first.
//
//   node follow.js '/v1/results?key=m42' http://127.0.0.1:7400 [MORE NODES OR GATEWAYS...]
//
// For a secure cluster, set TIDEMARK_TOKEN, and NODE_EXTRA_CA_CERTS to its ca.pem.
import {EventSource} from 'eventsource';

const [path, ...addresses] = process.argv.slice(2);
const token = process.env.TIDEMARK_TOKEN?.trim();
// Nodes write a comment every two seconds, so one that is silent for longer hangs.
const SILENCE_MS = 6000;
let attempts = 0;

/** EventSource knows one address, waits for ever, and gives up at any status but 200. This does better. */
async function fetchFromNextAddress(url, init) {
  const silence = new AbortController();
  const timer = setTimeout(() => silence.abort(new Error('The node is silent.')), SILENCE_MS).unref();
  const response = await fetch(addresses[attempts++ % addresses.length] + path, {
    ...init,
    headers: {...init.headers, ...(token && {Authorization: `Bearer ${token}`})},
    signal: AbortSignal.any([init.signal, silence.signal]),
  });
  if (response.status >= 500) throw new Error(`The node answered ${response.status}.`);
  if (response.status >= 400) fail(await response.json());
  if (!response.body) return response;
  const watch = new TransformStream({
    transform(chunk, out) {
      timer.refresh();
      out.enqueue(chunk);
    },
  });
  return new Response(response.body.pipeThrough(watch), response);
}

function fail(problem) {
  console.error(problem.detail);
  process.exitCode = 1;
  stop();
}

function stop() {
  source.close();
  clearInterval(running);
}

// From version 5 on, an EventSource that waits to connect again does not keep Node running.
const running = setInterval(() => {}, SILENCE_MS);
const source = new EventSource(addresses[0] + path, {fetch: fetchFromNextAddress});
// Results are the events without a type.
source.onmessage = event => console.log(event.data);
source.onerror = event => console.error(event.message ?? 'The stream broke off.');
source.addEventListener('incomplete', event => console.error(`Incomplete, after an accepted loss: ${event.data}`));
source.addEventListener('end', stop);
source.addEventListener('problem', event => {
  const problem = JSON.parse(event.data);
  if (!problem.retry) fail(problem);
});
