// Requests to the node that served the page.

const TIMEOUT_MS = 15000;

export const ofModel = (name, rest) => `models/${encodeURIComponent(name)}/${rest}`;

// With `change`, which has a body and a key, it is a POST. An error is `refused` only if the request had no effect.
export async function ask(path, change) {
  const request = { headers: { Authorization: `Bearer ${sessionStorage.token}` }, signal: AbortSignal.timeout(TIMEOUT_MS) };
  if (change) {
    Object.assign(request, { method: "POST", body: JSON.stringify(change.body) });
    request.headers["Idempotency-Key"] = change.key;
  }
  const response = await fetch(`v1/${path}`, request).catch(() => Promise.reject(new Error("the node does not answer")));
  if (response.ok) return response.status === 204 ? null : response.json();
  const problem = await response.json().catch(() => ({ message: `HTTP ${response.status}` }));
  throw Object.assign(new Error(problem.message), { code: problem.code, refused: problem.outcome === "refused" });
}
