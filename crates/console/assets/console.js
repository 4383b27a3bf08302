// Polls the monitor and fills the page. Whatever a node says is only ever set as text.

import { MeshMap } from "./map.js";

const POLL_MS = 1000;
const STATES = ["live", "gap", "behind", "silent", "unheard"];
const MOST_ROWS = 200;
const SHORT_LIST = 8;
const byId = (id) => document.getElementById(id);
const number = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });
const percent = (part, whole) => (whole ? `${number((100 * part) / whole, 1)}%` : "–");
const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

let status = null;
let mapVersion = null;
let selected = null;

const map = new MeshMap(byId("map"), byId("tip"), (node) => {
  if (node.role === "receiver") byId("search").value = node.name;
  else selected = node.name;
  render();
});

const chosen = () => selected ?? status.named[0]?.relay;

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

// A dead node's last rates are not today's.
const rateOf = (node, counter) => (node.unheard ? 0 : (node.rates[counter] ?? 0));

function substation(node) {
  const rate = (counter) => rateOf(node, counter);
  const total = (counter) => node.counters[counter] ?? 0;
  const streams = Object.values(node.streams);
  const worst = Math.max(node.gap ? STATES.indexOf("gap") : 0, ...streams.map((stream) => STATES.indexOf(stream.state)));
  return {
    name: node.name,
    state: node.unheard ? "unheard" : STATES[worst],
    missed: node.missed,
    lag: sum(streams, (stream) => stream.lag),
    delay: rate("timed") ? rate("delay_microseconds") / rate("timed") / 1000 : null,
    rate,
    total,
  };
}

function renderFigures(substations) {
  const rate = (counter) => sum(substations, (each) => each.rate(counter));
  const delays = substations.filter((each) => each.delay !== null).map((each) => each.delay);
  const live = substations.filter((each) => each.state === "live").length;
  // Relays that decode refuse too, but do not count their receptions.
  const byRelays = sum(status.nodes, (node) => (node.role === "relay" ? rateOf(node, "refused") : 0));
  const figures = [
    ["substations live", `${number(live)} of ${number(substations.length)}`, live < substations.length && "behind"],
    ["batches a second", number(sum(status.nodes, (node) => rateOf(node, "acknowledged")))],
    ["worst mean delay", delays.length ? `${number(Math.max(...delays), 1)} ms` : "–"],
    ["corrected", percent(rate("corrected"), rate("receptions"))],
    ["refused", percent(rate("refused"), rate("receptions")), rate("refused") && "silent"],
    ["refused at relays, a second", number(byRelays, 1), byRelays && "silent"],
    ["by repair", percent(rate("repaired"), rate("timed"))],
    ["named relays", number(status.named.length), status.named.length && "liar"],
    ["suspected links", number(status.suspected.length), status.suspected.length && "suspected"],
  ];
  const figure = ([name, value, colour]) => element("div", "", element("dt", "", name), element("dd", colour || "", value));
  byId("figures").replaceChildren(...figures.map(figure));
}

function listed(title, names, most = SHORT_LIST) {
  const more = names.length > most ? `, and ${number(names.length - most)} more` : "";
  return names.length ? element("p", "", element("span", "quiet", `${title}: `), names.slice(0, most).join(", "), more) : "";
}

function liarCard(named) {
  const proof = Object.assign(element("a", "", "download the proof"), {
    href: `proofs/${encodeURIComponent(named.relay)}`,
    download: `${named.relay}.proof`,
  });
  const most = named.relay === selected ? Infinity : SHORT_LIST;
  const card = element(
    "article",
    named.relay === chosen() ? "selected" : "",
    element("p", "", element("strong", "liar", named.relay), `: ${named.offence} · `, proof),
    listed("Errors entered on", named.entry_links, most),
    listed("Substations affected", named.affected, most),
  );
  card.onclick = () => {
    selected = named.relay;
    render();
  };
  return card;
}

// Replacing only what has changed keeps a click or a selection from being lost to a poll.
function update(id, children) {
  const fresh = element("div", "", ...children);
  if (fresh.innerHTML !== byId(id).innerHTML) byId(id).replaceChildren(...fresh.childNodes);
}

function renderWriters() {
  const item = ([stream, writer]) => {
    const count = status.nodes.find((node) => node.name === writer)?.counters.takeovers;
    const note = count ? element("span", "quiet", `, which has taken over ${count === 1 ? "once" : `${number(count)} times`}`) : "";
    return element("li", "", `${stream}: `, writer ?? element("span", "silent", "no writer"), note);
  };
  update("writers", Object.entries(status.writers).map(item));
}

function renderFaults() {
  const none = (tag, count) => (count ? "" : element(tag, "quiet", "None."));
  const doubted = listed("Neither cleared nor convicted", status.unverifiable);
  update("named", [...status.named.map(liarCard), none("p", status.named.length), doubted]);
  const suspicion = ({ link, ends: [sender, accuser] }) =>
    element("li", "", element("span", "suspected", link), `: ${accuser} says that ${sender} sent false bytes. One of the two lies.`);
  update("suspected", status.suspected.slice(0, MOST_ROWS).map(suspicion));
  byId("suspicions").hidden = status.suspected.length === 0;
  byId("suspected-count").textContent = status.suspected.length;
  const item = ({ link, ends, kind, loss }) => {
    const fault = element("span", kind === "down" ? "down" : "faulty", kind.replace("_", " "));
    return element("li", "", fault, ` ${link}, toward ${ends[1]}`, loss ? `, losing up to ${percent(loss, 1)}` : "");
  };
  update("bad-links", [...status.bad_links.slice(0, MOST_ROWS).map(item), none("li", status.bad_links.length)]);
  byId("bad-count").textContent = status.bad_links.length || "";
}

function trouble(node) {
  if (node.unheard) return node.heard_ms_ago === null ? "never heard" : `not heard for ${number(node.heard_ms_ago / 1000)} s`;
  if (node.gap) return `missed ${number(node.missed)} batches for good, the last ${number(node.missed_seconds_ago)} s ago`;
  if (node.version !== status.version) return `on topology version ${node.version}`;
  const is = (state) => Object.values(node.streams).some((stream) => stream.state === state);
  if (is("silent")) return "its stream's thread does not answer";
  if (rateOf(node, "refused")) return `refusing errors above t, ${number(node.counters.refused)} times so far`;
  return is("behind") && "catching up";
}

// Substations have the table to show how they stand now.
function renderTrouble() {
  const troubled = status.nodes.filter((node) => (node.role !== "receiver" || node.gap) && trouble(node));
  const item = (node) => element("li", "", element("span", "silent", node.name), ` (${node.role}): ${trouble(node)}`);
  update("troubled", troubled.slice(0, MOST_ROWS).map(item));
  byId("trouble").hidden = troubled.length === 0;
  byId("trouble-count").textContent = troubled.length;
}

function renderAlarms() {
  const alarmed = status.nodes.filter((node) => node.alarms.length);
  const item = (node) => element("li", "", element("span", "faulty", node.name), `: ${node.alarms.join(", ")}`);
  update("alarmed", alarmed.slice(0, MOST_ROWS).map(item));
  byId("alarms").hidden = alarmed.length === 0;
  byId("alarm-count").textContent = alarmed.length;
}

function renderTable(substations) {
  const wanted = byId("search").value.trim().toLowerCase();
  const found = substations.filter((each) => each.name.toLowerCase().includes(wanted));
  found.sort(
    (a, b) =>
      STATES.indexOf(b.state) - STATES.indexOf(a.state) ||
      b.lag - a.lag ||
      Math.round(b.delay) - Math.round(a.delay) ||
      a.name.localeCompare(b.name, "en", { numeric: true }),
  );
  const row = ({ name, state, lag, delay, missed, total }) => {
    const shares = [percent(total("corrected"), total("receptions")), number(total("refused")), percent(total("repaired"), total("timed"))];
    const cells = [number(lag), delay === null ? "–" : `${number(delay, 1)} ms`, ...shares].map((text) => element("td", "", text));
    const made = element("tr", "", element("td", "", name), element("td", state, state), ...cells);
    made.append(element("td", missed ? "gap" : "", number(missed)));
    made.onclick = () => {
      selected = name;
      render();
    };
    return made;
  };
  update("rows", found.slice(0, MOST_ROWS).map(row));
  byId("shown").textContent = found.length > MOST_ROWS ? `the worst ${MOST_ROWS} of ${number(found.length)}` : found.length;
}

function renderMap(substations) {
  const liar = status.named.find((named) => named.relay === chosen());
  const unheard = status.nodes.filter((node) => node.unheard);
  map.mark({
    links: new Map([
      ...status.bad_links.map((bad) => [bad.link, bad.kind === "down" ? "down" : "faulty"]),
      ...(liar ?? status).entry_links.map((link) => [link, "entry"]),
      ...status.suspected.map(({ link }) => [link, "suspected"]),
    ]),
    nodes: new Map([...substations.map((each) => [each.name, each.state]), ...unheard.map((node) => [node.name, "silent"])]),
    liars: new Set(status.named.map((named) => named.relay)),
    suspects: new Set(status.suspected.flatMap(({ ends }) => ends)),
    ringed: new Set(liar ? liar.affected : [selected]),
  });
}

function render() {
  if (!status) return;
  const substations = status.nodes.filter((node) => node.role === "receiver").map(substation);
  byId("source").textContent = `as ${status.node} sees it · topology version ${status.version} · ${number(status.nodes.length)} nodes`;
  renderFigures(substations);
  renderWriters();
  renderFaults();
  renderTrouble();
  renderAlarms();
  renderTable(substations);
  renderMap(substations);
}

async function load(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(5000) });
  if (!response.ok) throw new Error(`${path}: ${response.status}`);
  return response.json();
}

async function poll() {
  try {
    status = await load("status.json");
    if (status.version !== mapVersion) {
      const mesh = await load("map.json");
      map.setMesh(mesh);
      mapVersion = mesh.version;
    }
    render();
    byId("stale").hidden = true;
  } catch (error) {
    console.warn(error);
    byId("stale").hidden = false;
  }
  setTimeout(poll, POLL_MS);
}

byId("search").oninput = render;
poll();
