// Where each device is drawn: by the roster's coordinates, or else by its hops along the links.

/**
 * @typedef {[number, number]} Point
 * @typedef {{points: (Point | undefined)[], note: string}} Layout By the device's number.
 * @typedef {{hops: number, devices: number[], beyond: Slice[], reach: number}} Slice Devices that are equally
 *     far along one tunnel.
 */

/**
 * Each device's neighbours, by the word of either end. A vehicle has only the one that it last used.
 * @param {DeviceRow[]} devices
 * @returns {number[][]}
 */
function neighbourLists(devices) {
  /** @type {number[][]} */
  const lists = [];
  for (const each of devices) lists[each.device] = [];
  for (const {device, neighbours, via} of devices) {
    for (const other of via === null ? neighbours : [via, ...neighbours]) {
      if (!lists[other] || other === device || lists[device].includes(other)) continue;
      lists[device].push(other);
      lists[other].push(device);
    }
  }
  return lists;
}

/**
 * The bearing along which the mine is longest, in radians.
 * @param {number[][]} positions
 */
function strikeOf(positions) {
  const [meanX, meanY] =
      [0, 1].map((axis) => positions.reduce((sum, at) => sum + at[axis], 0) / positions.length);
  let [along, across] = [0, 0];
  for (const [x, y] of positions) {
    along += (x - meanX) ** 2 - (y - meanY) ** 2;
    across += 2 * (x - meanX) * (y - meanY);
  }
  return Math.atan2(across, along) / 2;
}

/**
 * In metres. A device with no coordinates goes beside a neighbour that has some.
 * @param {DeviceRow[]} devices
 * @param {number[][]} lists
 * @param {(position: number[]) => Point} project
 * @returns {Layout}
 */
function surveyedLayout(devices, lists, project) {
  /** @type {Layout['points']} */
  const surveyed = [];
  for (const each of devices) surveyed[each.device] = each.position ? project(each.position) : undefined;
  const points =
      surveyed.map((point, device) => point ?? lists[device].map((other) => surveyed[other]).find(Boolean));
  const unplaced = devices.filter((each) => !each.position);
  const beside = unplaced.filter((each) => points[each.device]).length;
  return {
    points,
    note: unplaced.length ?
        `No coordinates: ${show(unplaced.length)}, of which ${show(beside)} drawn beside a neighbour.` :
        ''
  };
}

/**
 * Cuts all that can be reached from `root` into slices, and returns the first.
 * @param {number} root
 * @param {number[][]} lists
 * @param {number[]} hops It fills in those devices.
 * @returns {Slice}
 */
function sliceFrom(root, lists, hops) {
  const order = [root];
  hops[root] = 0;
  for (const device of order) {
    for (const next of lists[device].filter((other) => hops[other] === undefined)) {
      hops[next] = hops[device] + 1;
      order.push(next);
    }
  }
  /** @type {Map<number, Slice>} */
  const sliceOf = new Map();
  /** @type {Slice[]} */
  const slices = [];
  for (const first of order.sort((a, b) => hops[a] - hops[b] || a - b)) {
    if (sliceOf.has(first)) continue;
    // A gateway knows only some links, so two devices may be joined only by way of the next slice.
    const near = new Set([first]);
    for (const device of near)
      lists[device].forEach((other) => [0, 1].includes(hops[other] - hops[first]) && near.add(other));
    const devices = [...near].filter((device) => hops[device] === hops[first]).sort((a, b) => a - b);
    /** @type {Slice} */
    const slice = {hops: hops[first], devices, beyond: [], reach: hops[first]};
    sliceOf.get(lists[first].find((other) => hops[other] < hops[first]) ?? -1)?.beyond.push(slice);
    for (const device of devices) sliceOf.set(device, slice);
    slices.push(slice);
  }
  for (const slice of [...slices].reverse()) {
    const [longest, ...others] = slice.beyond.sort((a, b) => b.reach - a.reach);
    if (!longest) continue;
    // A stray device or two, with nothing beyond, are no branch.
    const isStray = (/** @type {Slice} */ other) => other.beyond.length === 0 && other.devices.length < 3;
    longest.devices.push(...others.filter(isStray).flatMap((other) => other.devices));
    slice.beyond = [longest, ...others.filter((other) => !isStray(other))];
    slice.reach = longest.reach;
  }
  return slices[0];
}

/**
 * Hops go across, and each branch has a row below the tunnel that it leaves.
 * @param {DeviceRow[]} devices
 * @param {number[][]} lists
 * @param {string} gateway
 * @returns {Layout}
 */
function schematicLayout(devices, lists, gateway) {
  /** @type {Layout['points']} */
  const points = [];
  /** @type {number[]} The lowest row that is taken, at each count of hops. */
  const taken = [];
  /** @type {number[]} */
  const hops = [];
  /** @param {number} device */
  const lead = (device) => lists[device].reduce((sum, other) => sum + hops[other] - hops[device], 0);
  /** @param {Slice} start */
  const layBranch = (start) => {
    const tunnel = [start];
    for (const slice of tunnel) tunnel.push(...slice.beyond.slice(0, 1));
    const row =
        1 + taken.slice(Math.max(start.hops - 1, 0), start.reach + 2).reduce((a, b) => Math.max(a, b), 0);
    for (const slice of tunnel) {
      taken[slice.hops] = row;
      const isRoom = slice.devices.length > 12 || (start.hops === 0 && start.reach < 3);
      slice.devices.sort((a, b) => lead(a) - lead(b)).forEach((device, place, all) => {
        const share = (place + 0.5) / all.length - 0.5;
        points[device] = isRoom ? [slice.hops - share ** 2, row + 0.8 * share] : [slice.hops + share, row];
      });
    }
    for (const slice of tunnel.reverse()) slice.beyond.slice(1).forEach(layBranch);
  };
  const roots = [...devices].sort(
      (a, b) => Number(b.name === gateway) - Number(a.name === gateway) || a.device - b.device);
  for (const {device, name} of roots) {
    if (hops[device] === undefined && (lists[device].length || name === gateway))
      layBranch(sliceFrom(device, lists, hops));
  }
  const left = devices.filter((each) => !points[each.device]).length;
  return {
    points,
    note: `Hops from ${gateway} go to the right.${
        left ? ` Not drawn, as no link is known: ${show(left)}.` : ''}`
  };
}

/**
 * @param {Mine} mine
 * @param {number[][]} lists
 * @param {string} view
 * @param {number} turn In radians.
 * @returns {Layout}
 */
function layOut(mine, lists, view, turn) {
  if (view === 'links') return schematicLayout(mine.devices, lists, mine.gateway);
  const strike = strikeOf(mine.devices.flatMap((each) => each.position ? [each.position] : []));
  const [bearing, tilt] = view === 'plan' ? [turn, Math.PI / 2] :
      view === 'section'                  ? [strike + turn, 0] :
                                            [strike + turn + 0.3, 0.25];
  const [cos, sin] = [Math.cos(bearing), Math.sin(bearing)];
  return surveyedLayout(
      mine.devices, lists,
      ([x, y, z]) => [x * cos + y * sin, (x * sin - y * cos) * Math.sin(tilt) - z * Math.cos(tilt)]);
}

/**
 * The view that suits the mine.
 * @param {DeviceRow[]} devices
 */
function usualView(devices) {
  const heights = devices.flatMap((each) => each.position ? [each.position[2]] : []).sort((a, b) => a - b);
  if (2 * heights.length <= devices.filter((each) => each.role !== 'vehicle').length) return 'links';
  return heights[heights.length - 1] - heights[0] > 30 ? 'oblique' : 'plan';
}
