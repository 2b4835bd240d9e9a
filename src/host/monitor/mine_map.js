// The drawing of the mine: its links, groups, falls and alarms.

/** @typedef {{words: string, colour: string, size: number}} Look */

const LOOKS = {
  synchronized: {words: 'synchronized', colour: '#6cc4a1', size: 1},
  unknown: {words: 'parked or unknown', colour: '#c3c9d4', size: 1},
  cutOff: {words: 'cut off', colour: '#5b6270', size: 1.2},
  timeless: {words: 'no time', colour: '#d6249f', size: 1.4},
  troubled: {words: 'needs attention', colour: '#f08c00', size: 1.9},
  silent: {words: 'silent', colour: '#111827', size: 2},
};
const GROUP_COLOURS = ['#2563eb', '#7c3aed', '#0891b2', '#8c510a'];
const ALARM_RED = '#c22b2b';
const WEAK_VIOLET = '#6d28d9';
const MARGIN_PX = 28;
const ROW_PX = 120;
const PRINTED_SIZE = [960, 460];
const MOST_NAMED = 60;

/**
 * The devices of each look, the boldest last. All that are synchronized keep one time, even through a
 * hand-over.
 * @param {DeviceRow[]} devices
 */
function looksOf(devices) {
  /** @type {Map<string, Look>} */
  const groups = new Map();
  const others = {words: 'other groups', colour: '#93a8d8', size: 1.2};
  const isApart = (/** @type {DeviceRow} */ each) =>
      each.status !== 'synchronized' && each.group_half_width_ns !== null;
  for (const group of [...new Set(devices.filter(isApart).map((each) => String(each.group)))].sort()) {
    const colour = GROUP_COLOURS[groups.size];
    groups.set(group, colour ? {words: `group ${group}`, colour, size: 1.2} : others);
  }
  /** @param {DeviceRow} each */
  const lookOf = (each) => {
    if (each.status === 'silent') return each.troubles.startsWith('cut off') ? LOOKS.cutOff : LOOKS.silent;
    if (each.status === 'synchronized') return each.problems.length ? LOOKS.troubled : LOOKS.synchronized;
    if (each.status === 'parked' || each.status === 'unknown') return LOOKS.unknown;
    return (isApart(each) && groups.get(String(each.group))) || LOOKS.timeless;
  };
  /** @type {Map<Look, DeviceRow[]>} */
  const byLook = new Map([...Object.values(LOOKS), ...groups.values()]
                             .sort((a, b) => a.size - b.size)
                             .map((look) => [look, []]));
  for (const each of devices) byLook.get(lookOf(each))?.push(each);
  return [...byLook].filter(([, members]) => members.length);
}

/** @type {(a: DOMRect, b: DOMRect) => boolean} */
const overlap = (a, b) => a.left <= b.right && b.left <= a.right && a.top <= b.bottom && b.top <= a.bottom;

class MineMap {
  /** @param {(device: DeviceRow) => string} describe */
  constructor(describe, sortByLook = looksOf) {
    this.sortByLook = sortByLook;
    this.describe = describe;
    this.canvas = byId('map', HTMLCanvasElement);
    this.pen = /** @type {CanvasRenderingContext2D} */ (this.canvas.getContext('2d'));
    this.view = byId('view', HTMLSelectElement);
    this.chosenView = false;
    this.printing = false;
    this.turn = 0;
    this.zoom = 1;
    /** @type {Point} What is in the middle, as a share of the whole drawing each way from its own. */
    this.middle = [0, 0];
    /** @type {Point} The whole drawing's size on the screen. */
    this.extent = [1, 1];
    this.size = [0, 0];
    this.pixelsInAMetre = 0;
    /** @type {?Mine} */
    this.mine = null;
    /** @type {number[][]} */
    this.lists = [];
    /** @type {Layout} */
    this.layout = {points: [], note: ''};
    /** @type {Layout['points']} On the screen. */
    this.spots = [];
    /** @type {[Look, DeviceRow[]][]} */
    this.looks = [];
    /** @type {Alarm[]} */
    this.alarms = [];
    /** @type {DeviceRow[]} */
    this.found = [];
    /** @type {[number, WeakSpot][]} With their ranks. */
    this.weakSpots = [];
    /** @type {?WeakSpot} The one whose harm is shown. */
    this.chosenSpot = null;
    this.picked = -1;
    /** @type {DOMRect[]} */
    this.labels = [];
    /** @type {DOMRect[]} Those of them that are words. */
    this.words = [];
    /** @type {{box: DOMRect, weight: number}[]} Of the devices in sight. */
    this.marks = [];
    /** @type {WeakSet<Point>} The spots that have had their chance of one. */
    this.named = new WeakSet();
    this.listen();
  }

  listen() {
    const {canvas} = this;
    this.view.onchange = () => {
      this.chosenView = true;
      this.reset(0);
    };
    byId('turn', HTMLButtonElement).onclick = () => this.reset(this.turn + Math.PI / 4);
    byId('whole', HTMLButtonElement).onclick = () => this.reset(this.turn);
    byId('nearer', HTMLButtonElement).onclick = () => this.move(0, 0, 2);
    byId('further', HTMLButtonElement).onclick = () => this.move(0, 0, 0.5);
    canvas.ondblclick = (event) =>
        this.move(event.offsetX - canvas.clientWidth / 2, event.offsetY - canvas.clientHeight / 2, 2);
    canvas.onpointermove = (event) => event.buttons && this.move(-event.movementX, -event.movementY, 1);
    canvas.onclick = ({offsetX, offsetY}) => {
      let least = 24;
      [this.picked, this.chosenSpot] = [-1, null];
      this.spots.forEach((spot, device) => {
        const apart = spot ? Math.hypot(spot[0] - offsetX, spot[1] - offsetY) : Infinity;
        if (apart < least) [least, this.picked] = [apart, device];
      });
      this.draw();
    };
    new ResizeObserver(() => this.draw()).observe(canvas);
  }

  /** @param {number} turn */
  reset(turn) {
    [this.turn, this.zoom, this.middle] = [turn, 1, [0, 0]];
    if (this.mine) this.show(this.mine);
    this.draw();
  }

  /**
   * Moves the middle by so many pixels, and then zooms.
   * @param {number} x
   * @param {number} y
   * @param {number} times
   */
  move(x, y, times) {
    this.zoom = Math.min(Math.max(this.zoom * times, 1), 256);
    const most = this.zoom > 1 ? 0.5 : 0;
    [x, y].forEach((by, axis) => {
      this.middle[axis] = Math.min(Math.max(this.middle[axis] + by / this.extent[axis], -most), most);
    });
    this.draw();
  }

  /** @param {number} device */
  goTo(device) {
    this.picked = device;
    const spot = this.spots[device];
    const near = Math.sqrt(this.spots.length / 100);
    if (spot) {
      this.move(
          spot[0] - this.canvas.clientWidth / 2, spot[1] - this.canvas.clientHeight / 2, near / this.zoom);
    }
    this.draw();
    this.canvas.scrollIntoView({block: 'center'});
  }

  /** @param {WeakSpot} spot */
  showHarm(spot) {
    this.chosenSpot = spot;
    this.reset(this.turn);
    this.canvas.scrollIntoView({block: 'center'});
  }

  /** @param {Mine} mine */
  show(mine) {
    this.mine = mine;
    const surveyed = mine.devices.some((each) => each.position);
    if (!this.chosenView || !surveyed) this.view.value = usualView(mine.devices);
    this.view.disabled = !surveyed;
    byId('turn', HTMLButtonElement).hidden = this.view.value === 'links';
    this.lists = neighbourLists(mine.devices);
    this.layout = layOut(mine, this.lists, this.view.value, this.turn);
    this.looks = this.sortByLook(mine.devices);
    byId('map-note', HTMLElement).textContent =
        `${surveyed ? '' : 'There are no coordinates, so this is drawn from the links. '}${this.layout.note}`;
    const key = byId('map-key', HTMLElement);
    key.replaceChildren();
    for (const [{words, colour}, members] of this.looks) {
      const item = add(key, 'span');
      add(item, 'i').style.background = colour;
      item.append(`${words}: ${show(members.length)}`);
    }
    add(key, 'span', '□ gateway');
    add(key, 'span', '❶ weak spot').style.color = WEAK_VIOLET;
    if (mine.falls.length) add(key, 'span', `▲ broken links, as from a fall: ${mine.falls.length}`, 'warn');
  }

  /** Works out `spots`. A schematic is stretched to fill the canvas, and a survey is kept to scale. */
  fit() {
    const {size} = this;
    const [low, high] = [[Infinity, Infinity], [-Infinity, -Infinity]];
    for (const point of this.layout.points) {
      point?.forEach(
          (at, axis) => [low[axis], high[axis]] = [Math.min(low[axis], at), Math.max(high[axis], at)]);
    }
    const spans = [0, 1].map((axis) => Math.max(high[axis] - low[axis], 1));
    const fills = spans.map((span, axis) => (size[axis] - 2 * MARGIN_PX) / span);
    if (this.view.value === 'links' && high[1] - low[1] >= 1) fills[1] = Math.min(fills[1], ROW_PX);
    this.pixelsInAMetre = this.view.value === 'links' ? 0 : Math.min(...fills) * this.zoom;
    [0, 1].forEach(
        (axis) => this.extent[axis] = spans[axis] * (this.pixelsInAMetre || fills[axis] * this.zoom));
    /** @type {(point: Point, axis: number) => number} */
    const place = (point, axis) => size[axis] / 2 +
        ((point[axis] - (low[axis] + high[axis]) / 2) / spans[axis] - this.middle[axis]) * this.extent[axis];
    this.spots = this.layout.points.map((point) => point && [place(point, 0), place(point, 1)]);
  }

  /**
   * Its place on the screen, if it is in sight.
   * @param {number} device
   */
  seen(device) {
    const spot = this.spots[device];
    return spot?.every((at, axis) => at >= 0 && at <= this.size[axis]) ? spot : undefined;
  }

  draw() {
    const {canvas, pen, mine} = this;
    if (!mine || canvas.clientWidth === 0) return;
    const ratio = Math.max(devicePixelRatio, 2);  // Enough for a print.
    this.size = this.printing ? PRINTED_SIZE : [canvas.clientWidth, canvas.clientHeight];
    [canvas.width, canvas.height] = this.size.map((side) => side * ratio);
    canvas.style.touchAction = this.zoom > 1 ? 'none' : '';
    pen.scale(ratio, ratio);
    pen.font = '600 12px system-ui, sans-serif';
    pen.lineJoin = 'round';
    [this.labels, this.words] = [[], []];
    this.fit();
    const visible = mine.devices.filter((each) => this.seen(each.device));
    const dot = Math.min(Math.max(Math.sqrt(this.size[0] * this.size[1] / visible.length) / 7, 0.7), 5);
    this.drawLinks(mine.devices, dot);
    this.findMarks(dot);
    this.drawDevices(dot);
    this.drawGateways(visible, 1.3 * dot + 0.8);
    if (this.found.length <= 10 * MOST_NAMED) this.drawRings(this.found, dot + 3, '#2563eb', 1.5);
    const badges = this.drawWeakSpots(dot);
    const signs = this.drawFalls(mine);
    this.drawAlarms();
    for (const [spot, place] of signs) this.label(spot, place, true, '#8a5a00', 14);
    this.labels.push(...badges);  // Only now, as no prediction may displace the name of an alarm or a fall.
    const picked = mine.devices.filter((each) => each.device === this.picked);
    this.drawRings(picked, dot + 6, '#111827', 2);
    for (const named of [picked, this.found, visible.filter((each) => each.role === 'gateway'), visible]) {
      const must = named === picked || named === this.found;
      if (named.length > MOST_NAMED) continue;
      for (const each of named) this.label(this.seen(each.device), each.name, must);
    }
    this.uncover(dot);
    this.drawScale();
    byId('picked', HTMLElement).textContent =
        picked.length ? this.describe(picked[0]) : 'Choose a device on the map to see how it is.';
  }

  /**
   * @param {DeviceRow[]} devices
   * @param {number} dot
   */
  drawLinks(devices, dot) {
    const {pen, spots} = this;
    [pen.strokeStyle, pen.lineWidth] = ['#c6cdd8', Math.min(dot / 2, 1)];
    for (const {device} of devices) {
      pen.beginPath();
      for (const other of this.lists[device]) {
        const [from, to] = [spots[device], spots[other]];
        if (other < device || !from || !to) continue;
        pen.moveTo(...from);
        pen.lineTo(...to);
      }
      pen.stroke();
    }
  }

  /**
   * Calls `paint` with a circle round each that is in sight.
   * @param {{device: number}[]} devices
   * @param {number} radius
   * @param {() => void} paint
   */
  circle(devices, radius, paint) {
    for (const spot of devices.map((each) => this.seen(each.device))) {
      if (!spot) continue;
      this.pen.beginPath();
      this.pen.arc(...spot, radius, 0, 2 * Math.PI);
      paint();
    }
  }

  /** @type {(devices: {device: number}[], radius: number, colour: string) => void} */
  drawDots(devices, radius, colour) {
    this.pen.fillStyle = colour;
    this.circle(devices, radius, () => this.pen.fill());
  }

  /** @type {(devices: {device: number}[], radius: number, colour: string, width: number) => void} */
  drawRings(devices, radius, colour, width) {
    [this.pen.strokeStyle, this.pen.lineWidth] = [colour, width];
    this.circle(devices, radius, () => this.pen.stroke());
  }

  /** @param {number} dot */
  findMarks(dot) {
    this.marks = this.looks.flatMap(([{size}, members]) => members.flatMap(({device}) => {
      const [spot, radius] = [this.seen(device), dot * size + size - 1];
      if (!spot) return [];
      const box = new DOMRect(spot[0] - radius, spot[1] - radius, 2 * radius, 2 * radius);
      return [{box, weight: size > 1 ? 100 : 1}];
    }));
    for (const spot of this.alarms.map((each) => this.seen(each.device))) {
      if (spot) this.marks.push({box: new DOMRect(spot[0] - 15, spot[1] - 15, 30, 30), weight: 10000});
    }
  }

  /** @param {number} dot */
  drawDevices(dot) {
    for (const [{colour, size}, members] of this.looks) this.drawDots(members, dot * size + size - 1, colour);
  }

  /**
   * Where words had no free place, the devices show through them.
   * @param {number} dot
   */
  uncover(dot) {
    const {pen} = this;
    const words = new Path2D();
    for (const box of this.words) words.rect(box.x - 1, box.y - 3, box.width + 2, box.height + 6);
    pen.save();
    pen.clip(words);
    this.drawDevices(dot);
    this.drawDots(this.alarms, 4, ALARM_RED);
    pen.restore();
  }

  /** @type {(devices: DeviceRow[], half: number) => void} */
  drawGateways(devices, half) {
    [this.pen.strokeStyle, this.pen.lineWidth] = ['#48536a', 1];
    for (const {device, role} of devices) {
      const spot = this.spots[device];
      if (spot && role === 'gateway') this.pen.strokeRect(spot[0] - half, spot[1] - half, 2 * half, 2 * half);
    }
  }

  /**
   * Returns where each sign is, and what to call it.
   * @param {Mine} mine
   */
  drawFalls({falls, devices}) {
    const {pen} = this;
    /** @type {[Point, string][]} */
    const signs = [];
    for (const beside of falls) {
      const spots = /** @type {Point[]} */ (beside.map((device) => this.seen(device)).filter(Boolean));
      // In a schematic, the two sides of a fall can be far apart.
      if (!this.pixelsInAMetre) spots.splice(1);
      const [x, y] = [0, 1].map((axis) => spots.reduce((sum, spot) => sum + spot[axis], 0) / spots.length);
      if (!spots.length) continue;
      const sign = new Path2D(`M ${x} ${y - 12} l 11 19 h -22 z`);
      [pen.fillStyle, pen.strokeStyle, pen.lineWidth] = ['#fde047', '#111827', 2];
      pen.fill(sign);
      pen.stroke(sign);
      pen.stroke(new Path2D(`M ${x} ${y - 5} v 6 m 0 1.5 v 2`));
      this.labels.push(new DOMRect(x - 11, y - 12, 22, 19));
      const first = devices.find((each) => each.device === beside[0]);
      signs.push([[x, y], first?.place || `near ${first?.name}`]);
    }
    return signs;
  }

  /**
   * Numbers them, and rings the devices that the chosen one would harm. Returns where the numbers are.
   * @param {number} dot
   */
  drawWeakSpots(dot) {
    const {pen, chosenSpot: chosen} = this;
    if (chosen) {
      const harmed = new Set([...chosen.lose_quorum, ...chosen.lose_tightness, ...chosen.lose_archive]);
      this.drawRings([...harmed].map((device) => ({device})), dot + 1.5, WEAK_VIOLET, 1);
    }
    /** @type {DOMRect[]} */
    const badges = [];
    for (const [rank, each] of this.weakSpots) {
      const ends = /** @type {Point[]} */ (each.ends.map((device) => this.seen(device)).filter(Boolean));
      if (!ends.length || (chosen && chosen.title !== each.title)) continue;
      // It hangs below its stretch, so as to hide no device, and below any other that is there.
      const x = (ends[0][0] + ends[ends.length - 1][0]) / 2;
      let y = (ends[0][1] + ends[ends.length - 1][1]) / 2 + 20;
      while (badges.some((box) => Math.hypot(box.x + 9 - x, box.y + 9 - y) < 18)) y += 6;
      badges.push(new DOMRect(x - 9, y - 9, 18, 18));
      [pen.strokeStyle, pen.fillStyle, pen.lineWidth] = [WEAK_VIOLET, WEAK_VIOLET, 1];
      for (const end of ends) pen.stroke(new Path2D(`M ${end[0]} ${end[1] + dot} L ${x} ${y}`));
      pen.fill(new Path2D(`M ${x - 9} ${y} a 9 9 0 0 0 18 0 a 9 9 0 0 0 -18 0`));
      pen.fillStyle = '#fff';
      pen.fillText(String(rank), x - pen.measureText(String(rank)).width / 2, y + 4);
    }
    return badges;
  }

  drawAlarms() {
    this.drawDots(this.alarms, 14, `${ALARM_RED}30`);
    this.drawRings(this.alarms, 14, ALARM_RED, 2.5);
    this.drawDots(this.alarms, 4, ALARM_RED);
    for (const each of this.alarms.slice(0, MOST_NAMED))
      this.label(this.seen(each.device), `Alarm: ${each.name}`, true, ALARM_RED, 18);
  }

  /**
   * Writes beside a spot, where there are no other words and fewest devices. Unless it `must` be named, it is
   * left out if it would lie on any.
   * @param {Point | undefined} spot
   * @param {string} text
   */
  label(spot, text, must = true, colour = '#1c2330', apart = 9) {
    const {pen, labels, size} = this;
    if (!spot || this.named.has(spot)) return;
    this.named.add(spot);
    const width = pen.measureText(text).width + 4;
    const left = Math.min(Math.max(spot[0] - width / 2, 0), size[0] - width);
    const [above, level, below] = [spot[1] - apart - 14, spot[1] - 7, spot[1] + apart];
    const places = [left, spot[0] + apart, spot[0] - apart - width].flatMap(
        (x) =>
            (x === left ? [above, below] : [level, above, below]).map((y) => new DOMRect(x, y, width, 14)));
    const weightUnder = (/** @type {DOMRect} */ box) =>
        this.marks.reduce((sum, mark) => sum + (overlap(box, mark.box) ? mark.weight : 0), 0);
    const [best] = places.filter((one) => one.top >= 0 && one.bottom <= size[1])
                       .filter((one) => one.left >= 0 && one.right <= size[0])
                       .filter((one) => !labels.some((other) => overlap(one, other)))
                       .map((box) => ({box, under: weightUnder(box)}))
                       .sort((a, b) => a.under - b.under);
    if (!best || (best.under && !must)) return;
    labels.push(best.box);
    this.words.push(best.box);
    [pen.fillStyle, pen.strokeStyle, pen.lineWidth] = [colour, '#fff', 4];
    pen.strokeText(text, best.box.left + 2, best.box.bottom - 3);
    pen.fillText(text, best.box.left + 2, best.box.bottom - 3);
  }

  drawScale() {
    if (!(this.pixelsInAMetre > 0)) return;
    const power = 10 ** Math.floor(Math.log10(120 / this.pixelsInAMetre));
    const metres = power * ([5, 2].find((times) => times * power * this.pixelsInAMetre <= 120) ?? 1);
    [this.pen.strokeStyle, this.pen.fillStyle, this.pen.lineWidth] = ['#5d6779', '#5d6779', 1];
    this.pen.stroke(new Path2D(`M 8 ${this.size[1] - 12} v 4 h ${metres * this.pixelsInAMetre} v -4`));
    this.pen.fillText(show(metres, 'm'), 14 + metres * this.pixelsInAMetre, this.size[1] - 7);
  }
}
