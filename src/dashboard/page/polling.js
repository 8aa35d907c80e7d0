// Requests to the dashboard's server.

const REQUEST_TIMEOUT_MS = 5000;

export async function fetchJson(path, headers = {}) {
  let response, text;
  try {
    response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    text = await response.text();
  } catch (cause) {
    throw new Error("No connection to the dashboard.", { cause });
  }
  if (!response.ok) {
    throw new Error(text);
  }
  return JSON.parse(text);
}

export async function runPeriodically(task, intervalMs) {
  await task();
  setTimeout(runPeriodically, intervalMs, task, intervalMs);
}
