// Polls the monitor for what the address selects, and fills the page.

import { address, byId, counted, element, number, update } from "./elements.js";
import { faultClass, renderFaults } from "./faults.js";
import { MeshMap } from "./map.js";
import { renderNode } from "./node.js";
import { renderFigures, renderStreams, renderSubstations } from "./tables.js";

const POLL_MS = 1000;
const ANSWER_MS = 5000;
// The largest mesh's map is several megabytes.
const MAP_MS = 60_000;

let mapVersion = null;
let framed = null;
let page = 0;
let polls = 0;
let timer = null;

const select = (selection) => (location.hash = address(selection));
const map = new MeshMap(byId("map"), byId("tip"), select);

function renderMap({ marks, named, suspected, outages }, selection) {
  map.mark({
    links: new Map([
      ...Object.entries(marks.links).map(([link, kind]) => [link, faultClass(kind)]),
      ...marks.entry_links.map((link) => [link, "entry"]),
      ...suspected.map(({ link }) => [link, "suspected"]),
    ]),
    states: new Map(Object.entries(marks.nodes).flatMap(([state, ids]) => ids.map((id) => [id, state]))),
    affected: new Set(marks.affected),
    liars: new Set(named.map(({ relay }) => relay)),
    suspects: new Set(suspected.flatMap(({ ends }) => ends)),
    outages: outages.shown,
    selection,
  });
  if (framed !== address(selection)) map.frameSelection();
  framed = address(selection);
}

function renderRegions(selection) {
  const option = (value, text) => Object.assign(element("option", "", text), { value });
  const text = ({ name, live, substations }) => (live < substations ? `${name}: ${number(substations - live)} not live` : name);
  update("region", option("", "all regions"), map.regions.map((region) => option(region.name, text(region))));
  if (byId("region").value !== (selection.region ?? "")) byId("region").value = selection.region ?? "";
  byId("region").hidden = map.regions.length < 2;
}

function render(view, selection) {
  update("source", `as ${view.monitor} sees it · topology version ${view.version} · ${counted(map.nodes.length, "node")}`);
  renderStreams(view);
  renderFaults(view, selection);
  byId("node").hidden = !selection.node;
  byId("substations").hidden = Boolean(selection.node);
  if (selection.node) renderNode(view, selection.node);
  else renderSubstations(view, selection);
  renderMap(view, selection);
  renderRegions(selection);
  renderFigures(view, map.regions);
}

async function load(path, ms) {
  const response = await fetch(path, { signal: AbortSignal.timeout(ms) });
  if (!response.ok) throw new Error(`${path}: ${response.status}`);
  return response.json();
}

// A click polls at once, and the answer to any poll before it is then dropped.
async function poll() {
  clearTimeout(timer);
  const own = ++polls;
  const selection = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  let isCurrent = false;
  try {
    const query = new URLSearchParams({ ...selection, search: byId("search").value, page });
    const view = await load(`overview.json?${query}`, ANSWER_MS);
    if (view.version !== mapVersion) {
      const mesh = await load("map.json", MAP_MS);
      map.setMesh(mesh);
      mapVersion = mesh.version;
    }
    // Only a monitor can say why, and the rest of the page is of use without that.
    if (view.node?.role === "receiver") view.why = await load(`why/${encodeURIComponent(view.node.name)}`, ANSWER_MS).catch(() => null);
    if (own !== polls) return;
    page = view.substations.page;
    render(view, selection);
    isCurrent = true;
  } catch (error) {
    if (own !== polls) return;
    console.warn(error);
  }
  byId("stale").hidden = isCurrent;
  timer = setTimeout(poll, POLL_MS);
}

function turnTo(wanted) {
  page = Math.max(wanted, 0);
  byId("rows").closest(".scroll").scrollTop = 0;
  poll();
}

window.onhashchange = byId("search").oninput = () => turnTo(0);
byId("earlier").onclick = () => turnTo(page - 1);
byId("later").onclick = () => turnTo(page + 1);
byId("region").onchange = ({ target }) => select(target.value ? { region: target.value } : {});
byId("named").onclick = ({ target }) => {
  const card = target.closest("article");
  if (card && !target.closest("a")) select({ liar: card.dataset.relay });
};
poll();
