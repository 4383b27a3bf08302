// Why a substation is late: the monitor's verdict, and each stream's route and consumers.

import { delay, duration, element, joined, nodeLink, number, rate, row, span, table, words } from "./elements.js";
import { faultClass } from "./faults.js";

const share = (loss) => `${number(100 * loss, loss < 0.01 ? 2 : 1)}%`;
const known = (figure, show) => (figure === null ? "–" : show(figure));
const beside = (measured, declared) => [measured, element("small", "quiet", declared)];

function hopRow(hop) {
  const notes = [hop.dormant ? span("quiet", "dormant") : [], hop.faults.map((kind) => span(faultClass(kind), words(kind)))].flat();
  const ends = Object.assign(span("", nodeLink(hop.from), " → ", nodeLink(hop.to)), { title: hop.link });
  const declared = hop.declared_capacity_mbit === null ? "" : `of ${rate(hop.declared_capacity_mbit)}`;
  return row(
    [ends, element("small", "", joined(notes))],
    beside(known(hop.delay_ms, delay), `declared ${delay(hop.declared_delay_ms)}`),
    beside(known(hop.loss, share), `declared ${share(hop.declared_loss)}`),
    beside([known(hop.use_mbit, rate), hop.capacity_mbit === null ? [] : element("small", "faulty", `carries ${rate(hop.capacity_mbit)}`)], declared),
  );
}

function consumerRow({ name, lag, age_ms, absent, slow }) {
  const note = absent ? "not reading here" : slow ? "slow" : "";
  return row(name ?? span("quiet", "no name"), number(lag), lag ? duration(age_ms) : "–", span(slow ? "behind" : "quiet", note));
}

function route({ name, late, delay_ms, planned_ms, late_after_ms, hops, consumers }) {
  const taken = delay_ms === null ? [] : span(late ? "behind" : "", `Its latest batches took ${delay(delay_ms)}. `);
  const planned = planned_ms === null ? [] : span("quiet", `The plan foresees ${delay(planned_ms)}, and over ${delay(late_after_ms)} is late.`);
  return element(
    "div",
    "route",
    element("h3", "", `The route of ${name}`),
    element("p", "", taken, planned),
    table(["hop", "delay", "loss", "use"], hops.map(hopRow)),
    table(["consumer", "lag", "oldest batch", ""], consumers.map(consumerRow)),
  );
}

export const routes = ({ streams }) => streams.map(route);

export function verdict({ verdict, causes, streams, pending }) {
  const isSound = !causes.length && streams.every(({ state, late }) => state === "live" && !late);
  // Without the figures that are on their way, a late substation would seem to be on time.
  const isKnown = !pending || causes.length > 0 || streams.some(({ hops }) => hops.length);
  const shown = isKnown ? element("p", isSound ? "live" : "behind", verdict) : element("p", "quiet", "Asking the nodes on its route…");
  return Object.assign(shown, { id: "verdict" });
}
