// The map: drag to move, scroll to zoom, double-click to see it all. In a crowd it shows regions and trouble, and
// healthy nodes appear as there is room for them.

import { counted, number, words } from "./elements.js";
import { roleName } from "./faults.js";
import { bounds, centre, groupBy, hull, place } from "./layout.js";

const RADIUS = { source: 4.5, keeper: 2.5, relay: 3.5, receiver: 2, monitor: 4 };
// The mean distance between nodes, in pixels, from which each of these is drawn.
const ROOM = { source: 0, monitor: 0, trunk: 12, relay: 22, keeper: 22, receiver: 22, uplink: 40, relayName: 45, name: 65 };
const LINK_WIDTHS = { uplink: 1, link: 1.5, down: 2, faulty: 2, entry: 3, suspected: 3 };
// So many nodes in trouble are drawn large, and over the labels.
const FEW = 100;
const MARGIN = 24;
const MOST_ZOOM = 60;
// A pointer that moves further between press and release has dragged.
const CLICK_PIXELS = 4;

const places = (nodes) => nodes.map((node) => node.at);

export class MeshMap {
  constructor(canvas, tip, select) {
    Object.assign(this, { canvas, pen: canvas.getContext("2d"), nodes: [], regions: [], labels: [], marks: null, zoom: 1, middle: [0.5, 0.5] });
    this.style = getComputedStyle(document.documentElement);
    new ResizeObserver(() => this.draw()).observe(canvas);
    let pressed = null;
    canvas.onwheel = (event) => {
      event.preventDefault();
      const zoom = Math.min(Math.max(this.zoom * Math.exp(-event.deltaY / 400), 1), MOST_ZOOM);
      const kept = 1 - this.zoom / zoom;
      this.look(zoom, this.moved([(event.offsetX - this.size[0] / 2) * kept, (event.offsetY - this.size[1] / 2) * kept]));
    };
    canvas.onpointermove = (event) => {
      if (event.buttons) this.look(this.zoom, this.moved([-event.movementX, -event.movementY]));
      tip.textContent = this.thingAt(event)?.text ?? "";
      tip.hidden = !tip.textContent;
      Object.assign(tip.style, { left: `${Math.min(event.offsetX + 12, this.size[0] - tip.offsetWidth)}px`, top: `${event.offsetY + 12}px` });
    };
    canvas.onpointerleave = () => (tip.hidden = true);
    canvas.onpointerdown = (event) => (pressed = event);
    canvas.onclick = (event) => {
      const thing = Math.hypot(event.x - pressed.x, event.y - pressed.y) < CLICK_PIXELS && this.thingAt(event);
      if (thing && event.detail === 1) select(thing.selection);
    };
    canvas.ondblclick = () => {
      select({});
      this.look(1, [0.5, 0.5]);
    };
  }

  setMesh({ nodes, links }) {
    const byName = new Map(nodes.map((node) => [node.name, Object.assign(node, { neighbours: [] })]));
    this.nodes = nodes;
    this.byId = new Map(nodes.map((node) => [node.id, node]));
    this.links = links.map(({ name, ends }) => ({ name, from: byName.get(ends[0]), to: byName.get(ends[1]) }));
    for (const { from, to } of this.links) {
      from.neighbours.push(to);
      to.neighbours.push(from);
    }
    place(nodes);
    const region = (members) => ({ name: members[0].region, members, outline: hull(places(members)) });
    this.regions = groupBy(nodes, (node) => node.region).map(region);
    this.regions.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
    this.marks = null;
  }

  // `states` and `affected` go by nodes' ids, and `links`, `liars` and `suspects` by names.
  mark(marks) {
    this.marks = marks;
    for (const region of this.regions) {
      const substations = region.members.filter((node) => node.role === "receiver");
      region.substations = substations.length;
      region.live = substations.filter((node) => !marks.states.has(node.id)).length;
    }
    this.outages = marks.outages.map(({ kind, ids }) => ({ kind, members: ids.flatMap((id) => this.byId.get(id) ?? []) }));
    this.draw();
  }

  frameSelection() {
    const { node, region, outage } = this.marks.selection;
    const picked = this.nodes.find(({ name }) => name === node);
    const area = this.regions.find(({ name }) => name === region) ?? this.outages.find(({ members }) => members.some(({ name }) => name === outage));
    const members = picked ? [picked, ...picked.neighbours] : (area?.members ?? this.nodes);
    const [low, high] = bounds(places(members));
    const readable = (1.3 * ROOM.name * this.zoom) / this.room;
    const zoom = Math.min(0.92 / Math.max(high[0] - low[0], high[1] - low[1]), readable);
    if (zoom > 1.5) this.look(zoom, centre([low, high]));
    else this.look(1, [0.5, 0.5]);
  }

  look(zoom, middle) {
    Object.assign(this, { zoom, middle });
    this.draw();
  }

  pixels(axis) {
    return this.zoom * (this.size[axis] - 2 * MARGIN);
  }

  moved(by) {
    return this.middle.map((value, axis) => value + by[axis] / this.pixels(axis));
  }

  point(at) {
    return at.map((value, axis) => this.size[axis] / 2 + (value - this.middle[axis]) * this.pixels(axis));
  }

  isInside(point) {
    return point.every((value, axis) => value >= 0 && value <= this.size[axis]);
  }

  path(outline) {
    const path = new Path2D();
    outline.forEach((at) => path.lineTo(...this.point(at)));
    path.closePath();
    return path;
  }

  thingAt({ offsetX: x, offsetY: y }) {
    if (!this.marks) return null;
    const badge = this.labels.find(({ left, right, top, bottom, selection }) => selection && left < x && x < right && top < y && y < bottom);
    if (badge) return badge;
    let [node, least] = [null, 8];
    for (const other of this.shown) {
      const point = this.point(other.at);
      const distance = Math.hypot(point[0] - x, point[1] - y);
      if (distance < least) [node, least] = [other, distance];
    }
    if (node) return { selection: { node: node.name }, text: `${node.name} (${roleName(node.role)}) ${words(this.marks.states.get(node.id) ?? "")}` };
    const holds = ({ outline }) => this.pen.isPointInPath(this.path(outline), x * devicePixelRatio, y * devicePixelRatio);
    const region = this.regions.length > 1 && this.regions.find(holds);
    return region ? { selection: { region: region.name }, text: region.name } : null;
  }

  colour(name) {
    return this.style.getPropertyValue(`--${name}`);
  }

  draw() {
    const { canvas, pen, marks } = this;
    this.size = [canvas.clientWidth, canvas.clientHeight];
    if (!marks) return;
    [canvas.width, canvas.height] = this.size.map((pixels) => pixels * devicePixelRatio);
    pen.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(pen, { font: "12px system-ui, sans-serif", lineJoin: "round", textAlign: "center", textBaseline: "middle" });
    this.room = this.zoom * Math.sqrt((this.size[0] * this.size[1]) / this.nodes.length);
    this.scale = Math.min(Math.max(this.room / 40, this.room < ROOM.trunk ? 0.6 : 1), 2);
    const isWanted = (node) => this.room >= ROOM[node.role] || marks.states.has(node.id) || this.isSingledOut(node);
    this.shown = this.nodes.filter((node) => isWanted(node) && this.isInside(this.point(node.at)));
    const regions = this.regions.length > 1 ? this.regions : [];
    const areas = this.outages.filter(({ kind, members }) => kind === "area" && members.length > 1);

    regions.forEach(({ name, outline }) => this.drawArea(outline, name === marks.selection.region ? "relay" : "link", 0.16));
    this.drawLinks();
    areas.forEach(({ members }) => this.drawArea(hull(places(members)), "unheard", 0.25));
    this.shown.forEach((node) => this.drawNode(node));
    this.drawLabels(regions, areas);

    const shaded = new Set(areas.flatMap(({ members }) => members));
    const strays = this.shown.filter((node) => marks.states.has(node.id) && !shaded.has(node));
    if (this.room < ROOM.name && strays.length <= FEW) strays.forEach((node) => this.drawNode(node, 1.7));
  }

  isSingledOut({ name }) {
    return this.marks.liars.has(name) || this.marks.suspects.has(name) || name === this.marks.selection.node;
  }

  drawArea(outline, colour, opacity) {
    const { pen } = this;
    Object.assign(pen, { fillStyle: this.colour(colour), strokeStyle: this.colour(colour), lineWidth: 1, globalAlpha: opacity });
    pen.fill(this.path(outline));
    pen.globalAlpha = 1;
    pen.stroke(this.path(outline));
  }

  linkKind({ name, from, to }) {
    const { links, selection } = this.marks;
    if (links.has(name)) return links.get(name);
    if (from.name === selection.node || to.name === selection.node) return "link";
    if (from.role !== "relay" || to.role !== "relay") return this.room >= ROOM.uplink && "uplink";
    return this.room >= ROOM.relay ? "link" : this.room >= ROOM.trunk && "uplink";
  }

  drawLinks() {
    const { pen } = this;
    const paths = new Map(Object.keys(LINK_WIDTHS).map((kind) => [kind, new Path2D()]));
    for (const link of this.links) {
      const path = paths.get(this.linkKind(link));
      path?.moveTo(...this.point(link.from.at));
      path?.lineTo(...this.point(link.to.at));
    }
    for (const [kind, path] of paths) {
      Object.assign(pen, { strokeStyle: this.colour(kind), lineWidth: LINK_WIDTHS[kind] });
      pen.setLineDash(kind === "down" ? [4, 4] : []);
      pen.stroke(path);
    }
  }

  drawNode(node, scale = this.scale) {
    const { pen, marks } = this;
    const [x, y] = this.point(node.at);
    const radius = RADIUS[node.role] * scale;
    const circle = (reach) => pen.arc(x, y, reach, 0, 2 * Math.PI);
    const square = (reach) => pen.rect(x - reach, y - reach, 2 * reach, 2 * reach);
    const cross = (reach) => {
      for (const arm of [reach, -reach]) {
        pen.moveTo(x - arm, y - reach);
        pen.lineTo(x + arm, y + reach);
      }
    };
    const stroke = (shape, gap, colour, lineWidth) => {
      pen.beginPath();
      shape(radius + gap);
      Object.assign(pen, { strokeStyle: this.colour(colour), lineWidth }).stroke();
    };
    pen.fillStyle = this.colour(marks.states.get(node.id) ?? node.role);
    pen.beginPath();
    (node.role === "source" || node.role === "keeper" ? square : circle)(radius);
    pen.fill();
    if (marks.affected.has(node.id)) stroke(circle, 2.5, "entry", 1);
    if (marks.suspects.has(node.name)) stroke(square, 4, "suspected", 2);
    if (marks.liars.has(node.name)) stroke(cross, 5, "liar", 4);
    if (marks.selection.node === node.name) stroke(circle, 5, "text", 2);
  }

  // What matters most goes first, since no label is written over another.
  drawLabels(regions, areas) {
    this.labels = [];
    this.shown.filter((node) => this.isSingledOut(node)).forEach((node) => this.drawName(node, this.marks.liars.has(node.name) ? "liar" : "text"));
    if (this.room < ROOM.name) {
      for (const { members } of areas) {
        const lines = [[`outage: ${counted(members.length, "node")}`, "page"]];
        this.drawBadge(centre(places(members)), lines, "unheard", { outage: members[0].name });
      }
      const lacking = (region) => region.substations - region.live;
      for (const region of [...regions].sort((a, b) => lacking(b) - lacking(a))) {
        const { name, live, substations, outline } = region;
        const count = lacking(region) ? [`${number(live)} of ${number(substations)} live`, "silent"] : [`${number(live)} live`, "live"];
        this.drawBadge(centre(bounds(outline)), [[name, "text"], count], "panel", { region: name });
      }
    }
    const needed = (node) => ({ source: ROOM.relay, relay: ROOM.relayName })[node.role] ?? ROOM.name;
    const named = this.shown.filter((node) => this.room >= needed(node) && !this.isSingledOut(node));
    named.sort((a, b) => needed(a) - needed(b)).forEach((node) => this.drawName(node, node.role === "source" ? "text" : "quiet"));
  }

  // Takes the first free place for a label, among some for its middle.
  reserve(middles, width, height, selection) {
    const box = ([x, y]) => ({ x, y, left: x - width / 2, right: x + width / 2, top: y - height / 2, bottom: y + height / 2, selection });
    const isFree = ({ left, right, top, bottom }) =>
      this.isInside([left, top]) &&
      this.isInside([right, bottom]) &&
      !this.labels.some((other) => left < other.right && other.left < right && top < other.bottom && other.top < bottom);
    const found = middles.map(box).find(isFree);
    if (found) this.labels.push(found);
    return found;
  }

  drawName(node, colour) {
    const { pen } = this;
    const [x, y] = this.point(node.at);
    const width = pen.measureText(node.name).width + 4;
    const reach = RADIUS[node.role] * this.scale + 5 + width / 2;
    const label = this.reserve([[x + reach, y], [x - reach, y]], width, 14);
    if (!label) return;
    Object.assign(pen, { fillStyle: this.colour(colour), strokeStyle: this.colour("panel"), lineWidth: 3 });
    pen.strokeText(node.name, label.x, label.y);
    pen.fillText(node.name, label.x, label.y);
  }

  drawBadge(at, lines, background, selection) {
    const { pen } = this;
    const [x, y] = this.point(at);
    const [width, height] = [Math.max(...lines.map(([text]) => pen.measureText(text).width)) + 10, 14 * lines.length + 6];
    const label = this.isInside([x, y]) && this.reserve([0, -14, 14, -28, 28].map((shift) => [x, y + shift]), width, height, selection);
    if (!label) return;
    Object.assign(pen, { fillStyle: this.colour(background), globalAlpha: 0.85 }).fillRect(label.left, label.top, width, height);
    pen.globalAlpha = 1;
    lines.forEach(([text, colour], index) => Object.assign(pen, { fillStyle: this.colour(colour) }).fillText(text, x, label.top + 11 + 14 * index));
  }
}
