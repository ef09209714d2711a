// Requests to quorlog's HTTP API, with retries through several members.
//
// QUORLOG_URLS lists the members' HTTP URLs, separated by commas. A secure cluster also needs
// QUORLOG_TOKEN, and NODE_EXTRA_CA_CERTS with the path of ca.pem.

import { setTimeout as sleep } from "node:timers/promises";

const RETRYABLE_STATUS_CODES = [429, 502, 503, 504, 507];
const REQUEST_TIMEOUT_MS = 30_000;
const MAX_REQUEST_TIMEOUT_MS = 600_000;
const RETRY_DELAY_MS = 1000;

// The same request may succeed later, or through another member.
class RetryableError extends Error {}

export function createError(statusCode, detail) {
  const ErrorClass = RETRYABLE_STATUS_CODES.includes(statusCode) ? RetryableError : Error;
  return new ErrorClass(`status ${statusCode}: ${detail}`);
}

// Parses a response, or one of its lines. A proxy can present a truncated response as complete.
export function parseJson(text) {
  try {
    return JSON.parse(text);
  } catch (error) {
    throw new RetryableError(`the response is not complete JSON: ${error.message}`);
  }
}

export class Cluster {
  constructor(defaultUrls) {
    this.urls = (process.env.QUORLOG_URLS ?? defaultUrls).split(",");
    this.headers = process.env.QUORLOG_TOKEN ? { Authorization: `Bearer ${process.env.QUORLOG_TOKEN}` } : {};
    this.timeoutMs = REQUEST_TIMEOUT_MS;
  }

  // Makes one attempt, which is a POST if body is set.
  async sendRequest(path, body, headers) {
    let response, text;
    // Unlike AbortSignal.timeout, this timer keeps the process alive if fetch never settles.
    const controller = new AbortController(), signal = controller.signal;
    const timer = setTimeout(() => controller.abort(new Error(`no answer in ${this.timeoutMs} ms`)), this.timeoutMs);
    try {
      response = await fetch(this.urls[0] + path, { method: body ? "POST" : "GET", headers: { ...this.headers, ...headers }, body, signal });
      text = await response.text();
    } catch (error) {
      // A slow link may need more time for the same request.
      if (signal.aborted) this.timeoutMs = Math.min(2 * this.timeoutMs, MAX_REQUEST_TIMEOUT_MS);
      throw new RetryableError((error.cause ?? error).message);
    } finally {
      clearTimeout(timer);
    }
    this.timeoutMs = REQUEST_TIMEOUT_MS;
    if (!response.ok) throw createError(response.status, text.trim());
    return { headers: response.headers, text };
  }

  // Calls sendRequest with retries, and returns the response's headers and parsed body.
  fetchJson(path, body, requestHeaders) {
    return this.callWithRetries(async () => {
      const { headers, text } = await this.sendRequest(path, body, requestHeaders);
      return { headers, json: parseJson(text) };
    });
  }

  // Calls attempt until it throws no RetryableError, each time through the next member.
  async callWithRetries(attempt) {
    for (;;) {
      try {
        return await attempt();
      } catch (error) {
        if (!(error instanceof RetryableError)) throw error;
        console.error(`${this.urls[0]}: ${error.message}; retrying`);
        this.urls.push(this.urls.shift());
        await sleep(RETRY_DELAY_MS);
      }
    }
  }
}
