// The figures, the streams and the substations.

import { byId, delay, element, excerpt, joined, link, nodeLink, number, percent, row, span, state, sum, update, words } from "./elements.js";

const isOut = (member) => member.state === "unheard" || member.state === "cut_off";

export const figure = ([name, value, colour]) => element("div", "", element("dt", "", name), element("dd", colour || "", value));

export function renderFigures({ figures: { rates, refused_at_relays, worst_delay_ms }, streams, named, suspected }, regions) {
  const [live, all] = ["live", "substations"].map((count) => sum(regions.map((region) => region[count])));
  const written = streams.filter((stream) => stream.writer).length;
  const figures = [
    ["substations live", `${number(live)} of ${number(all)}`, live < all && "silent"],
    ["streams written", `${written} of ${streams.length}`, written < streams.length && "liar"],
    ["batches a second", number(sum(streams.map((stream) => stream.rate)))],
    ["worst mean delay", delay(worst_delay_ms)],
    ["corrected", percent(rates.corrected, rates.receptions)],
    ["refused", percent(rates.refused, rates.receptions), rates.refused && "silent"],
    ["refused at relays, a second", number(refused_at_relays, 1), refused_at_relays && "silent"],
    ["by repair", percent(rates.repaired, rates.timed)],
    ["named relays", number(named.length), named.length && "liar"],
    ["suspected links", number(suspected.length), suspected.length && "suspected"],
  ];
  update("figures", figures.map(figure));
}

function lamp(member) {
  const made = link({ node: member.name }, `lamp ${member.state}`, { live: "●", standby: "●", behind: "◐" }[member.state] ?? "✕");
  return Object.assign(made, { title: `${member.name}: ${words(member.state)}` });
}

function streamRow({ name, writer, sources, takeovers, keepers, spares, rate, receivers, behind }) {
  const writing = sources.find((source) => source.name === writer);
  const keeping = keepers.filter((keeper) => keeper.state === "live").length;
  const [live, all] = [receivers.live ?? 0, sum(Object.values(receivers))];
  const counts = { unheard: all - live - behind.total, silent: receivers.silent, behind: receivers.behind };
  const lacking = Object.entries(counts).filter(([, count]) => count);
  const summary = lacking.map(([state, count]) => link({ stream: name }, state, `${number(count)} ${state === "unheard" ? "out" : state}`));
  return row(
    link({ stream: name }, "", name),
    writing
      ? [nodeLink(writer), isOut(writing) ? [" ", state(writing.state)] : []]
      : element("strong", "alert", sources.every(isOut) ? "no writer heard" : "no writer"),
    sources.map(lamp),
    span(takeovers ? "" : "quiet", number(takeovers)),
    [keepers.map(lamp), span(keeping < keepers.length ? "silent" : "", ` ${keeping} of ${keepers.length}`), spares.length ? [" + ", spares.map(lamp)] : []],
    number(rate, rate < 10 ? 1 : 0),
    lacking.length ? [joined(summary), behind.total ? [": ", excerpt(behind)] : []] : span("quiet", `none of ${number(all)}`),
  );
}

export const renderStreams = ({ streams }) => update("streams", streams.map(streamRow));

function substationRow(each) {
  return row(
    nodeLink(each.name),
    state(each.state),
    each.lag === null ? "–" : number(each.lag),
    delay(each.delay_ms),
    percent(each.corrected, each.receptions),
    number(each.refused),
    percent(each.repaired, each.timed),
    span(each.missed ? "gap" : "", number(each.missed)),
  );
}

export function renderSubstations({ substations: { total, page, pages, rows } }, { region, stream, outage }) {
  const scope = region ? `· ${region}` : stream ? `that take ${stream}` : outage ? `in the outage of ${outage}` : "";
  update("shown", number(total), scope ? [` ${scope} · `, link({}, "relay", "show all")] : []);
  update("rows", rows.map(substationRow));
  update("page", `${page + 1} of ${number(pages)}`);
  byId("pages").hidden = pages === 1;
  byId("earlier").disabled = page === 0;
  byId("later").disabled = page === pages - 1;
}
