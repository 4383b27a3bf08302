// Builds the page's parts. Whatever a node says is only ever set as text.

export const byId = (id) => document.getElementById(id);
export const number = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });
export const percent = (part, whole) => (whole ? `${number((100 * (part ?? 0)) / whole, 1)}%` : "–");
export const sum = (values) => values.reduce((total, value) => total + value, 0);
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
export const delay = (ms) => (ms === null ? "–" : `${number(ms, 1)} ms`);
export const rate = (mbit) => (mbit < 1 ? `${number(mbit * 1e3)} kbit/s` : `${number(mbit, 1)} Mbit/s`);
export const words = (name) => name.replace("_", " ");
export const joined = (parts, between = ", ") => parts.flatMap((part) => [between, part]).slice(1);

export function duration(ms) {
  if (ms < 120e3) return `${number(ms / 1e3)} s`;
  return ms < 7200e3 ? `${number(ms / 60e3)} min` : `${number(ms / 3600e3)} h`;
}

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children.flat(Infinity));
  return made;
}

export const span = (className, ...children) => element("span", className, ...children);
export const state = (name) => span(name, words(name));
export const row = (...cells) => element("tr", "", cells.map((cell) => element("td", "", cell)));

export function table(heads, rows) {
  const head = element("tr", "", heads.map((text) => element("th", "", text)));
  return rows.length ? element("table", "", element("thead", "", head), element("tbody", "", rows)) : [];
}

// What is selected is in the address, so the browser can go back to it and bookmark it.
export const address = (selection) => `#${new URLSearchParams(selection)}`;
export const link = (selection, className, ...children) => Object.assign(element("a", className, ...children), { href: address(selection) });
export const nodeLink = (node, className = "") => link({ node }, className, node);
export const regionLink = (region) => link({ region }, "", region);

export function excerpt({ shown, total }, show = nodeLink) {
  return [joined(shown.map((each) => show(each))), total > shown.length ? `, and ${number(total - shown.length)} more` : ""];
}

// Replacing only what has changed keeps a click, the focus or selected text from being lost to a poll.
function patch(parent, fresh) {
  const [old, wanted] = [[...parent.childNodes], [...fresh.childNodes]];
  wanted.forEach((child, index) => {
    if (!old[index]) parent.append(child);
    else if (old[index].cloneNode().isEqualNode(child.cloneNode())) patch(old[index], child);
    else old[index].replaceWith(child);
  });
  old.slice(wanted.length).forEach((child) => child.remove());
}

export const update = (id, ...children) => patch(byId(id), element("div", "", ...children));
