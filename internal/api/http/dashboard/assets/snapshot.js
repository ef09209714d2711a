import { fetchDocument } from "./api.js";
import { applySlots, listLearners, listSlots } from "./slots.js";

// findLeadership returns the leader's own status or, if the leader did not answer, that of a member that follows it.
// It returns undefined if there is no leader.
function findLeadership(statuses) {
  // A deposed leader reports that it leads until it learns of the next term.
  const [newest] = statuses.filter((status) => status.leader).sort((a, b) => b.term - a.term);
  const leaderStatus = statuses.find((status) => status.name === newest?.leader && status.term >= newest.term);
  const leadership = leaderStatus ?? newest;
  return leadership?.leader ? leadership : undefined;
}

// fetchSnapshot returns the cluster as the member that served the page sees it.
export async function fetchSnapshot() {
  // A member that cannot check tokens for revocation refuses /v1/replicas, and reduces the other two documents.
  const fetchReport = () => fetchDocument("v1/replicas").catch((error) => {
    if (error.code !== "no_quorum") throw error;
    return { replicas: [], gateways: [], isReduced: true };
  });
  const [source, { members }, { replicas, gateways = [], isReduced }] = await Promise.all([fetchDocument("v1/status"), fetchDocument("v1/members"), fetchReport()]);
  const replies = [...replicas, ...gateways];
  const statuses = replies.flatMap((reply) => reply.status ?? []);
  if (!statuses.some((status) => status.name === source.name)) statuses.push(source);
  const voters = replicas.flatMap((reply) => (reply.role === "voter" && reply.status) || []);
  const leadership = findLeadership(statuses);
  const slots = listSlots(leadership, source);
  return {
    time: Date.now(), source, isReduced, replicas, replies, statuses, voters, leadership, slots,
    members: applySlots(members, slots, voters), learners: listLearners(voters, slots),
  };
}
