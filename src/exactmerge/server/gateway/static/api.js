// Requests to the node that served the page.

const SILENCE_MS = 15000;

export const SILENT = "the node does not answer, or the link to it is down";
export const ofModel = (name, rest) => `models/${encodeURIComponent(name)}/${rest}`;

export function withQuery(path, values) {
  const query = String(new URLSearchParams(Object.entries(values).filter(([, value]) => value)));
  return query ? `${path}?${query}` : path;
}

// Only silence ends it, since an answer may take any time on a slow link. Each part that comes is a "heard" event.
async function receive(url, request) {
  const giveUp = new AbortController();
  let timer, text = "";
  const listen = () => {
    clearTimeout(timer);
    timer = setTimeout(() => giveUp.abort(), SILENCE_MS);
  };
  try {
    listen();
    const response = await fetch(url, { ...request, signal: giveUp.signal });
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let part = { value: "" }; reader && !part.done; part = await reader.read()) {
      text += part.value;
      listen();
      dispatchEvent(new Event("heard"));
    }
    return { response, text };
  } catch {
    throw new Error(SILENT);
  } finally {
    clearTimeout(timer);
  }
}

// With `change`, which has a body and a key, it is a POST. An error is `refused` only if the request had no effect.
export async function ask(path, change) {
  const request = { headers: { Authorization: `Bearer ${sessionStorage.token}`, "Exactmerge-Presence": "none" } };
  if (change) {
    Object.assign(request, { method: "POST", body: JSON.stringify(change.body) });
    request.headers["Idempotency-Key"] = change.key;
  }
  const { response, text } = await receive(`v1/${path}`, request);
  if (response.ok) return response.status === 204 ? null : JSON.parse(text);
  const problem = await new Response(text).json().catch(() => ({ message: `HTTP ${response.status}` }));
  throw Object.assign(new Error(problem.message), { code: problem.code, refused: problem.outcome === "refused" });
}
