// The page of one substation, or of any other node.

import { delay, duration, element, joined, link, nodeLink, number, percent, regionLink, row, span, state, table, update, words } from "./elements.js";
import { direction, faultClass, roleName } from "./faults.js";
import { figure } from "./tables.js";
import { routes, verdict } from "./why.js";

const line = (title, value) => (value?.length ? element("p", "", span("quiet", `${title}: `), value) : []);

function figures({ counters, delay_ms, missed }) {
  const all = [
    ["delay", delay(delay_ms)],
    ["late", percent(counters.late, counters.timed)],
    ["corrected", percent(counters.corrected, counters.receptions)],
    ["by repair", percent(counters.repaired, counters.timed)],
    ["missed", number(missed), missed && "gap"],
  ];
  return element("dl", "figures", all.map(figure));
}

function linkRow({ name, far, far_state, faults }) {
  const told = faults.map((fault) => element("p", faultClass(fault.kind), `${words(fault.kind)} ${direction(fault)}`));
  return row(name, [nodeLink(far), " ", far_state ? state(far_state) : ""], told.length ? told : span("quiet", "none"));
}

function details(node, why) {
  const streamRow = ([stream, standing]) =>
    row(link({ stream }, "", stream), node.is_out ? span("quiet", `was ${standing.state}`) : state(standing.state), number(standing.newest), number(standing.lag));
  const heard = node.heard_ms_ago === null ? "never" : `${duration(node.heard_ms_ago)} ago, on topology version ${node.version}`;
  return [
    element("h2", "", node.name, " ", span("quiet", roleName(node.role)), " ", state(node.state)),
    why ? verdict(why) : [],
    line("Last heard", heard),
    element("div", "regional", line("Region", [regionLink(node.region)])),
    line("Site", node.site),
    line("Groups", joined(node.groups)),
    line("Trouble", node.trouble && [span("silent", node.trouble)]),
    line("Alarms", joined(node.alarms.map((kind) => span("faulty", kind)))),
    line("Had errors from", joined(node.affected_by.map((liar) => link({ liar }, "liar", liar)))),
    node.role === "receiver" ? figures(node) : [],
    table(["stream", "state", "newest batch", "lag"], Object.entries(node.streams).map(streamRow)),
    why ? routes(why) : [],
    table(["link", "to", "faults reported"], node.links.map(linkRow)),
  ];
}

export function renderNode({ node, why }, name) {
  update("node", link({}, "relay close", "close"), node ? details(node, why) : element("p", "", `No node is named ${name}.`));
}
