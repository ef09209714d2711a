import { getToken, requestSignIn } from "./session.js";
import { requestTimeoutMilliseconds } from "./tuning.js";

async function sendRequest(path, token) {
  try {
    const response = await fetch(path, {
      headers: token ? { Authorization: `Bearer ${encodeURI(token)}` } : {},
      cache: "no-store",
      signal: AbortSignal.timeout(requestTimeoutMilliseconds),
    });
    return { response, body: response.headers.get("Content-Type")?.includes("json") ? await response.json() : undefined };
  } catch (cause) {
    throw new Error(cause.name === "TimeoutError" ? `no answer within ${requestTimeoutMilliseconds / 1000} s` : "the connection failed", { cause });
  }
}

// fetchDocument takes a relative path, so that a proxy may serve the page under a prefix. It throws an Error
// whose message is for the operator, and whose code is that of the member's problem, if there is one.
export async function fetchDocument(path) {
  const token = getToken();
  const { response, body } = await sendRequest(path, token);
  if (response.ok && body) return body;
  if (body?.code === "unauthenticated") requestSignIn(token, body.detail);
  throw Object.assign(new Error(body?.detail ?? `a proxy answered with HTTP status ${response.status}`), { code: body?.code });
}
