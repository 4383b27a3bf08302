// The panels that say what is wrong. One with nothing to say is hidden.

import { byId, counted, delay, duration, element, excerpt, joined, link, nodeLink, number, percent, rate, regionLink, span, update, words } from "./elements.js";
import { groupBy } from "./layout.js";

export const roleName = (role) => (role === "receiver" ? "substation" : role);
export const faultClass = (kind) => (kind === "down" ? "down" : "faulty");
export const direction = ({ ends, loss, delay_ms, capacity_mbit }) =>
  [`toward ${ends[1]}`, delay_ms && `taking ${delay(delay_ms)}`, capacity_mbit && `carrying ${rate(capacity_mbit)}`, loss && `losing up to ${percent(loss, 1)}`]
    .filter(Boolean)
    .join(", ");

const listed = (title, names, show) => (names.total ? element("p", "", span("quiet", `${title}: `), excerpt(names, show)) : "");
const item = (...children) => element("li", "", ...children);

function fill(id, { shown, total }, show) {
  const panel = byId(id).parentElement;
  panel.hidden = total === 0;
  panel.querySelector("h2 span").textContent = total > 1 ? number(total) : "";
  update(id, shown.map(show), total > shown.length ? item(span("quiet", `and ${number(total - shown.length)} more`)) : []);
}

function outageItem({ kind, roles, nodes, regions, links, heard_ms_ago }) {
  const members = Object.entries(roles).map(([role, count]) => counted(count, roleName(role)));
  const who = nodes.total === 1 ? `${nodes.shown[0]} (${roleName(Object.keys(roles)[0])})` : new Intl.ListFormat("en").format(members);
  const since = kind === "unstarted" ? "not started yet" : heard_ms_ago === null ? "never heard" : `not heard for ${duration(heard_ms_ago)}`;
  const title = link({ [nodes.total === 1 ? "node" : "outage"]: nodes.shown[0] }, "unheard", element("strong", "", who));
  return item(
    element("p", "", title, `: ${since}`, links ? ` · ${counted(links, "link")} down` : ""),
    element("div", "regional", listed("Where", regions, regionLink)),
    nodes.total > 1 ? listed("Who", nodes) : "",
  );
}

function liarCard({ relay, offence, entry_links, affected }, isShown) {
  const proof = Object.assign(element("a", "relay", "download the proof"), {
    href: `proofs/${encodeURIComponent(relay)}`,
    download: `${relay}.proof`,
  });
  const card = element(
    "article",
    isShown ? "selected" : "",
    element("p", "", element("button", "liar", element("strong", "", relay)), `: ${offence} · `, proof),
    listed("Errors entered on", entry_links, String),
    listed("Substations affected", affected, String),
  );
  card.dataset.relay = relay;
  return card;
}

function linkItem({ kind, node, links, reports }) {
  const what =
    links === 1
      ? `${reports.shown[0].link}, ${reports.shown.map(direction).join(", and ")}`
      : [`on ${number(links)} links of `, nodeLink(node)];
  return item(span(faultClass(kind), words(kind)), " ", what);
}

function suspicionItem(suspicions) {
  const [{ link, ends }] = suspicions;
  const accusers = joined(suspicions.map(({ ends }) => nodeLink(ends[1])));
  const [links, say, where] = suspicions.length > 1 ? [counted(suspicions.length, "link"), "say", "On each, one"] : [link, "says", "One"];
  return item(span("suspected", links), ": ", accusers, ` ${say} that `, nodeLink(ends[0]), ` sent false bytes. ${where} of the two lies.`);
}

export function renderFaults(view, selection) {
  const shown = view.named.find(({ relay }) => relay === selection.liar) ?? view.named[0];
  const cards = view.named.map((liar) => liarCard(liar, liar === shown));
  update("named", cards.length ? cards : element("p", "quiet", "None."), listed("Neither cleared nor convicted", view.unverifiable));
  byId("named").parentElement.hidden = cards.length + view.unverifiable.total === 0;
  fill("outages", view.outages, outageItem);
  const accused = groupBy(view.suspected, ({ ends }) => ends[0]);
  fill("suspected", { shown: accused, total: accused.length }, suspicionItem);
  fill("troubled", view.troubled, ({ name, role, trouble }) => item(nodeLink(name, "silent"), ` (${roleName(role)}): ${trouble}`));
  fill("alarmed", view.alarms, ([kind, nodes]) => item(span("faulty", kind), ": ", excerpt(nodes)));
  fill("bad-links", view.bad_links, linkItem);
  byId("calm").hidden = byId("faults").querySelector("section:not([hidden], #calm)") !== null;
}
