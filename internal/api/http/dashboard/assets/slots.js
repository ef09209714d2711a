// Gossip lists whichever voter processes it has heard of since its member started. The slots say which voters the cluster has.

// listSlots returns the name and address of each slot's owner. Members of v0.3.0 state only the voters that they dial.
export function listSlots(leadership, source) {
  return leadership?.assignments ?? source.assignments ?? source.voters ?? [];
}

// listLearners returns the voter processes without a slot, each once.
export function listLearners(voters, slots) {
  const learners = voters.flatMap((voter) => voter.learners ?? []).filter((learner) => !slots.some((slot) => isSameProcess(slot, learner)));
  return [...new Map(learners.map((learner) => [`${learner.name} ${learner.address}`, learner])).values()];
}

function isSameProcess(a, b) {
  return a.name === b.name && a.address === b.address;
}

// applySlots replaces the voters among gossip's members with the owners of the slots. voters are the statuses of those that answered.
export function applySlots(members, slots, voters) {
  if (!slots.length) return members;
  const owners = slots.map((slot) => {
    const state = voters.some((voter) => voter.name === slot.name) ? "alive" : "unreachable";
    return members.find((member) => isSameProcess(member, slot)) ?? { name: slot.name, address: slot.address, role: "voter", state };
  });
  return [...owners, ...members.filter((member) => member.role !== "voter")];
}
