// Gives every node a place in the unit square: the topology's where it has one for all, else one in its region's tile.

const total = (items, value) => items.reduce((sum, item) => sum + value(item), 0);

export const centre = (points) => [0, 1].map((axis) => total(points, (point) => point[axis]) / points.length);

// The lowest and the highest corner.
export function bounds(points) {
  return [Math.min, Math.max].map((pick) => [0, 1].map((axis) => points.reduce((best, point) => pick(best, point[axis]), points[0][axis])));
}

// The convex hull, by Andrew's monotone chain.
export function hull(points) {
  const turn = (a, b, c) => (b[0] - a[0]) * (c[1] - a[1]) - (b[1] - a[1]) * (c[0] - a[0]);
  const half = (sorted) => {
    const chain = [];
    for (const point of sorted) {
      while (chain.length > 1 && turn(chain.at(-2), chain.at(-1), point) <= 0) chain.pop();
      chain.push(point);
    }
    return chain;
  };
  const sorted = [...points].sort((a, b) => a[0] - b[0] || a[1] - b[1]);
  return [...half(sorted), ...half(sorted.reverse())];
}

export function groupBy(items, key) {
  const groups = new Map(items.map((item) => [key(item), []]));
  items.forEach((item) => groups.get(key(item)).push(item));
  return [...groups.values()];
}

function hopsFrom(start) {
  const hops = new Map([[start, 0]]);
  for (const [node, count] of hops) {
    for (const next of node.neighbours) if (!hops.has(next)) hops.set(next, count + 1);
  }
  return hops;
}

// Each axis runs between two nodes that are far apart. Many nodes get the same place.
function placeRoughly(nodes) {
  const poles = [hopsFrom(nodes[0])];
  while (poles.length < 5) {
    const nearest = (node) => Math.min(...poles.slice(poles.length > 1 ? 1 : 0).map((hops) => hops.get(node) ?? 0));
    poles.push(hopsFrom(nodes.reduce((a, b) => (nearest(b) > nearest(a) ? b : a))));
  }
  const along = (node, a, b) => (poles[a].get(node) ?? 0) - (poles[b].get(node) ?? 0);
  // Far nodes lie in corners, so those axes are the diagonals.
  nodes.forEach((node) => (node.at = [along(node, 1, 2) + along(node, 3, 4), along(node, 1, 2) - along(node, 3, 4)]));
}

// A treemap: each group gets a part of the box by its size, and keeps its side of the others.
function tile(groups, [low, high], fill) {
  if (groups.length === 1) return fill(groups[0], [low, high]);
  const axis = high[1] - low[1] > high[0] - low[0] ? 1 : 0;
  const middles = new Map(groups.map((group) => [group, centre(group.map((node) => node.at))[axis]]));
  groups.sort((a, b) => middles.get(a) - middles.get(b));
  const near = groups.slice(0, groups.length >> 1);
  const share = total(near, (group) => group.length) / total(groups, (group) => group.length);
  const cut = (corner) => Object.assign([...corner], { [axis]: low[axis] + share * (high[axis] - low[axis]) });
  tile(near, [low, cut(high)], fill);
  tile(groups.slice(near.length), [cut(low), high], fill);
}

// A relay in the middle, and its substations round it at the golden angle.
function placeCluster(nodes, [low, high]) {
  nodes.sort((a, b) => (a.role === "receiver") - (b.role === "receiver"));
  nodes.forEach((node, index) => {
    const reach = index && 0.42 * Math.sqrt((index + 2) / (nodes.length + 1));
    node.at = [Math.cos, Math.sin].map((wave, axis) => low[axis] + (0.5 + reach * wave(index * 2.4)) * (high[axis] - low[axis]));
  });
}

function placeRegion(nodes, box) {
  const hub = (node) => (node.role === "receiver" && node.neighbours.find((far) => far.region === node.region)) || node;
  const middle = centre(box);
  const inset = box.map((corner) => corner.map((value, axis) => value + 0.1 * (middle[axis] - value)));
  tile(groupBy(nodes, hub), inset, placeCluster);
}

export function place(nodes) {
  if (nodes.every((node) => node.position)) nodes.forEach((node) => (node.at = [node.position[0], -node.position[1]]));
  else {
    placeRoughly(nodes);
    tile(groupBy(nodes, (node) => node.region), [[0, 0], [1, 1]], placeRegion);
  }
  const [low, high] = bounds(nodes.map((node) => node.at));
  nodes.forEach((node) => (node.at = node.at.map((value, axis) => (value - low[axis]) / (high[axis] - low[axis] || 1))));
}
