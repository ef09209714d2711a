import { formatNumber } from "./format.js";
import { slowMarkMilliseconds, slowResponseMilliseconds } from "./tuning.js";

// SlownessTracker collects the evidence that members are slow. The cluster's own reports take 3 to 20 s,
// so it adds the late answers to the page's requests, which show a stall at once.
export class SlownessTracker {
  // lateAnswers maps a member's name to the time and the evidence of its last late answer.
  #lateAnswers = new Map();
  #slowVoters = [];

  addSnapshot({ time, replies, voters }) {
    const responseTimes = replies.filter((reply) => reply.status).map((reply) => reply.response_ms).sort((a, b) => a - b);
    const median = responseTimes[Math.floor((responseTimes.length - 1) / 2)];
    for (const { name, status, response_ms: responseTime } of replies) {
      if (responseTime - median >= slowResponseMilliseconds) {
        this.#lateAnswers.set(name, { time, evidence: `${status ? "answered a status request after" : "did not answer a status request in"} ${formatNumber(responseTime / 1000, 1)} s` });
      }
    }
    for (const [name, answer] of this.#lateAnswers) {
      if (time - answer.time > slowMarkMilliseconds) this.#lateAnswers.delete(name);
    }
    this.#slowVoters = voters.flatMap((voter) => voter.slow_voters ?? []);
  }

  listEvidence({ name, impairments = [] }) {
    const slowVoter = this.#slowVoters.find((voter) => voter.name === name);
    return [
      ...impairments.map(({ cause, evidence, reporter }) => `${cause}: ${evidence} (${reporter})`),
      slowVoter && `the voters measure more ${slowVoter.cause.replace("_", " ")} than for ${slowVoter.alternative}`,
      this.#lateAnswers.get(name)?.evidence,
    ].filter(Boolean);
  }
}
