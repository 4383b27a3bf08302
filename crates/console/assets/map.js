// The map: drag to move, scroll to zoom, double-click to see it all.

import { place } from "./layout.js";

const RADIUS = { source: 6, keeper: 2.5, relay: 4, receiver: 2, monitor: 4 };
const MARGIN = 40;
const LABEL_WIDTH = 90;

export class MeshMap {
  constructor(canvas, tip, onPick) {
    Object.assign(this, { canvas, nodes: [], links: [], marks: null, view: { zoom: 1, x: 0, y: 0 } });
    this.style = getComputedStyle(document.documentElement);
    new ResizeObserver(() => this.draw()).observe(canvas);
    canvas.onwheel = (event) => {
      event.preventDefault();
      const { zoom, x, y } = this.view;
      const by = Math.min(Math.max(zoom * Math.exp(-event.deltaY / 400), 1), 60) / zoom;
      this.look(zoom * by, event.offsetX - (event.offsetX - x) * by, event.offsetY - (event.offsetY - y) * by);
    };
    canvas.onpointermove = (event) => {
      if (event.buttons) this.look(this.view.zoom, this.view.x + event.movementX, this.view.y + event.movementY);
      const node = this.nodeAt(event);
      tip.hidden = !node;
      tip.textContent = node ? `${node.name} (${node.role})` : "";
      Object.assign(tip.style, { left: `${event.offsetX + 12}px`, top: `${event.offsetY + 12}px` });
    };
    canvas.onpointerleave = () => (tip.hidden = true);
    canvas.onclick = (event) => this.nodeAt(event) && onPick(this.nodeAt(event));
    canvas.ondblclick = () => this.look(1, 0, 0);
  }

  setMesh({ nodes, links }) {
    const byName = new Map(nodes.map((node) => [node.name, node]));
    this.nodes = nodes;
    this.links = links.map(({ name, ends }) => ({ name, from: byName.get(ends[0]), to: byName.get(ends[1]) }));
    place(this.nodes, this.links);
  }

  // `links` and `nodes` map names to colours. `liars` and `ringed` are sets of names.
  mark(marks) {
    this.marks = marks;
    this.draw();
  }

  look(zoom, x, y) {
    this.view = { zoom, x, y };
    this.draw();
  }

  point({ at }) {
    const { zoom, x, y } = this.view;
    const { clientWidth, clientHeight } = this.canvas;
    return [
      x + zoom * (MARGIN + at[0] * (clientWidth - 2 * MARGIN - LABEL_WIDTH / 2)),
      y + zoom * (MARGIN / 2 + at[1] * (clientHeight - 2 * MARGIN)),
    ];
  }

  nodeAt({ offsetX, offsetY }) {
    let [best, least] = [null, 10];
    for (const node of this.nodes) {
      const [x, y] = this.point(node);
      const distance = Math.hypot(x - offsetX, y - offsetY);
      if (distance < least) [best, least] = [node, distance];
    }
    return best;
  }

  colour(name) {
    return this.style.getPropertyValue(`--${name}`);
  }

  draw() {
    if (!this.marks) return;
    const { canvas } = this;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const pen = canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    const room = this.view.zoom * Math.sqrt((canvas.clientWidth * canvas.clientHeight) / this.nodes.length);
    const scale = Math.min(Math.max(room / 40, 1), 2);
    this.drawLinks(pen, room);
    this.nodes.forEach((node) => this.drawNode(pen, node, scale));
    this.drawLabels(pen, room, scale);
  }

  // In a crowd, only the links between relays stand out.
  drawLinks(pen, room) {
    const trunk = (link) => room > 150 || (link.from.role === "relay" && link.to.role === "relay");
    const kind = (link) => this.marks.links.get(link.name) ?? (trunk(link) ? "link" : "uplink");
    for (const [name, width] of [["uplink", 1], ["link", 1.5], ["down", 2], ["faulty", 2], ["entry", 3], ["suspected", 3]]) {
      pen.beginPath();
      for (const link of this.links.filter((link) => kind(link) === name)) {
        pen.moveTo(...this.point(link.from));
        pen.lineTo(...this.point(link.to));
      }
      Object.assign(pen, { strokeStyle: this.colour(name), lineWidth: width });
      pen.setLineDash(name === "down" ? [4, 4] : []);
      pen.stroke();
    }
  }

  drawNode(pen, node, scale) {
    const [x, y] = this.point(node);
    const radius = RADIUS[node.role] * scale;
    pen.fillStyle = this.colour(this.marks.nodes.get(node.name) ?? node.role);
    pen.beginPath();
    if (node.role === "source" || node.role === "keeper") pen.rect(x - radius, y - radius, 2 * radius, 2 * radius);
    else pen.arc(x, y, radius, 0, 2 * Math.PI);
    pen.fill();
    if (this.marks.suspects.has(node.name)) {
      Object.assign(pen, { strokeStyle: this.colour("suspected"), lineWidth: 2 });
      pen.strokeRect(x - radius - 4, y - radius - 4, 2 * radius + 8, 2 * radius + 8);
    }
    pen.beginPath();
    const liar = this.marks.liars.has(node.name);
    if (this.marks.ringed.has(node.name)) pen.arc(x, y, radius + 2.5, 0, 2 * Math.PI);
    for (const arm of liar ? [radius + 5, -radius - 5] : []) {
      pen.moveTo(x - arm, y - radius - 5);
      pen.lineTo(x + arm, y + radius + 5);
    }
    Object.assign(pen, { strokeStyle: this.colour(liar ? "liar" : "entry"), lineWidth: liar ? 4 : 1 });
    pen.stroke();
  }

  // The names that matter most go first, and none is written over another.
  drawLabels(pen, room, scale) {
    const rank = (node) => (this.marks.liars.has(node.name) ? 0 : { source: 1, relay: 2 }[node.role] ?? 3);
    const wanted = this.nodes.filter((node) => rank(node) < (room > 100 ? 4 : room > 50 ? 3 : 2));
    const taken = [];
    Object.assign(pen, { font: "12px system-ui, sans-serif", strokeStyle: this.colour("panel"), lineWidth: 3 });
    for (const node of wanted.sort((a, b) => rank(a) - rank(b))) {
      const [x, y] = this.point(node);
      const outside = x < 0 || y < 0 || x > this.canvas.clientWidth || y > this.canvas.clientHeight;
      if (outside || taken.some(([tx, ty]) => Math.abs(tx - x) < LABEL_WIDTH && Math.abs(ty - y) < 14)) continue;
      taken.push([x, y]);
      const at = [x + RADIUS[node.role] * scale + 7, y + 4];
      pen.fillStyle = this.colour(["liar", "text", "quiet", "quiet"][rank(node)]);
      pen.strokeText(node.name, ...at);
      pen.fillText(node.name, ...at);
    }
  }
}
