import { createElement, createState, getElement, setText, updateChildren } from "./dom.js";
import { compareNames, formatCount, formatNames, formatNumber } from "./format.js";
import { SlownessTracker } from "./slowness.js";
import { Table } from "./table.js";

export const roles = ["voter", "follower", "gateway"];
// A member's health is its gossip state, or, if it is alive, "draining" before its stop and "slow" if there is evidence of that.
// A voter that gossip does not list is "unreachable" unless it sends its status.
const healthsByUrgency = ["dead", "unreachable", "suspect", "slow", "draining", "left", "alive"];

export function createMemberLink({ name, http_url: url }) {
  return createElement("a", /^https?:\/\//.test(url) ? { href: url } : {}, name);
}

function compareUrgency(a, b) {
  return healthsByUrgency.indexOf(a.health) - healthsByUrgency.indexOf(b.health) || roles.indexOf(a.role) - roles.indexOf(b.role) || compareNames(a, b);
}

function renderRole(role, members, { leadership, isReduced, members: allMembers }) {
  const aliveCount = members.filter((member) => member.state === "alive").length;
  // Every cluster has a voter, so a member that lists none has not joined.
  const isUnknown = isReduced || !allMembers.some((member) => member.role === "voter");
  setText(`${role}-count`, isUnknown ? `The ${role}s are unknown` : `${aliveCount} of ${formatCount(members.length, role)} alive`);
  updateChildren(getElement(`${role}-tiles`), members.toSorted(compareNames).map(({ name, health, address }) => createElement("i", {
    className: health === "alive" && name === leadership?.leader ? "leader" : health, title: `${name}: ${health}, ${address}`, dataset: { key: name },
  })));
  updateChildren(getElement(`${role}-names`), healthsByUrgency.flatMap((health) => {
    const names = members.filter((member) => member.health === health).map((member) => member.name);
    return health !== "alive" && names.length ? createElement("p", { dataset: { key: health } }, createState(health), `: ${formatNames(names)}`) : [];
  }));
}

function renderLearners({ learners }) {
  updateChildren(getElement("learner-names"), learners.map(({ name, address }) => createElement("p", {}, createState("learner"), `: ${name} at ${address}`)));
}

export class MemberPanels {
  #slowness = new SlownessTracker();
  #table = new Table("health", [
    { heading: "Member", getText: (member) => member.name, createContent: (_, member) => createMemberLink(member) },
    { heading: "Role", getText: (member) => member.role },
    { heading: "State", getText: (member) => member.health, createContent: createState },
    { heading: "Phi", getText: (member) => formatNumber(member.phi, 2) },
    { heading: "Zone", getText: (member) => member.zone ?? "" },
    { heading: "Evidence", getText: (member) => member.evidence.join("\n") },
  ]);
  #assignments = new Table("assignments", [
    { heading: "Voter", getText: (slot) => slot.name },
    { heading: "Slot", getText: (slot) => String(slot.index) },
    { heading: "Address", getText: (slot) => slot.address },
    { heading: "Generation", getText: (slot) => formatNumber(slot.generation) },
    { heading: "Directory ID", getText: (slot) => slot.directory_id },
  ]);

  #addHealth(member) {
    if (member.state !== "alive") {
      return { ...member, health: member.state, evidence: member.accusations?.map(({ accuser, reason }) => `${reason} (${accuser})`) ?? [] };
    }
    if (member.impairments?.some(({ cause }) => cause === "draining")) return { ...member, health: "draining", evidence: [] };
    const evidence = this.#slowness.listEvidence(member);
    return { ...member, health: evidence.length ? "slow" : "alive", evidence };
  }

  renderSnapshot(snapshot) {
    this.#slowness.addSnapshot(snapshot);
    const members = snapshot.members.map((member) => this.#addHealth(member)).sort(compareUrgency);
    for (const role of roles) renderRole(role, members.filter((member) => member.role === role), snapshot);
    renderLearners(snapshot);
    this.#assignments.setRows(snapshot.slots.map((slot, index) => ({ ...slot, index })), snapshot.slots.length ? "" : "Unknown: no voter answers.");
    this.#table.setRows(members, snapshot.isReduced ? "The other members are unknown: no voter answers." : "");
  }
}
