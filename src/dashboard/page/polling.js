// Requests to the dashboard's server.

const REQUEST_TIMEOUT_MS = 5000;

export async function fetchJson(path, headers = {}) {
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

export async function runPeriodically(task, intervalMs) {
  await task();
  setTimeout(runPeriodically, intervalMs, task, intervalMs);
}
