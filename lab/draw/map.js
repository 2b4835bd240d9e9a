// The map of a mine: one dot for each device. Ctrl and the wheel zoom, dragging pans, a double click resets.

const RAMP = ['#5b6cf0', '#3596f0', '#1fc0dc', '#27d6a8', '#5fde70', '#9fe44e', '#d3e645', '#f7e14a'];
const GROUP_COLOURS =
    ['#2fd0a0', '#f5a142', '#6f9bff', '#e879f9', '#d4e64a', '#22b8cf', '#ff8787', '#c0a6ff'];
const NO_INTERVAL = '#7b8496';
const OFF = '#2a3140';
/** @type {[string, string][]} */
const WIDE = [['to 1 ms', '#ff9f1c'], ['wider', '#ff4d5e']];

/** @param {number} half */
function widthColour(half) {
  if (half < 0) return NO_INTERVAL;
  if (half > TIGHT_US) return WIDE[half > 1000 ? 1 : 0][1];
  return RAMP[Math.max(0, Math.ceil(half / TIGHT_US * RAMP.length) - 1)];
}

/** @type {[string, string][]} */
const WIDTH_KEY = [
  ...RAMP.map(
      (colour, i) =>
          /** @type {[string, string]} */ ([`≤ ${Math.round(TIGHT_US * (i + 1) / RAMP.length)} µs`, colour])),
  ...WIDE,
  ['no interval', NO_INTERVAL],
];
const STATUS_COLOURS = [OFF, NO_INTERVAL, '#ff9f1c', '#2fd0a0', '#6f9bff'];

/** @type {Record<string, {key: [string, string][], colour: (frame: Frame, device: number) => string}>} */
const COLOURINGS = {
  'half-width': {key: WIDTH_KEY, colour: (frame, device) => widthColour(frame.half[device])},
  'group half-width': {key: WIDTH_KEY, colour: (frame, device) => widthColour(frame.group_half[device])},
  'group': {
    key: [
      ['largest group', GROUP_COLOURS[0]], ['second', GROUP_COLOURS[1]], ['third', GROUP_COLOURS[2]],
      ['none', NO_INTERVAL]
    ],
    colour: (frame, device) => GROUP_COLOURS[frame.group[device] % GROUP_COLOURS.length] || NO_INTERVAL,
  },
  'status': {
    key: [...STATUSES, 'anchored'].map((status, i) => [status, STATUS_COLOURS[i]]),
    colour: (frame, device) =>
        STATUS_COLOURS[frame.state[device] & STATE_ANCHORED ? 4 : frame.state[device] & 3],
  },
};

class MineMap {
  /**
   * @param {HTMLElement} parent
   * @param {Mine} mine
   * @param {(device: number, place: Place) => void} [onPick]
   */
  constructor(parent, mine, onPick) {
    this.mine = mine;
    this.schematic = new Schematic(mine);
    this.lines = this.schematic.lines();
    this.places = mine.tunnel.map((tunnel, device) => ({tunnel, metres: mine.metres[device]}));
    this.points = this.places.map((place) => place.tunnel < 0 ? null : this.schematic.point(place));
    const all = this.lines.flat();
    const [xs, ys] = [all.map(([x]) => x), all.map(([, y]) => y)];
    this.box = {
      x: Math.min(...xs),
      y: Math.min(...ys),
      width: Math.max(...xs) - Math.min(...xs),
      height: Math.max(...ys) - Math.min(...ys)
    };
    this.view = {zoom: 1, x: 0, y: 0};
    /** @type {(point: Point) => Point} */
    this.toScreen = (point) => point;
    /** @type {Frame | null} */
    this.frame = null;
    this.picked = -1;

    const bar = add(parent, 'div', '', 'row');
    this.colouring = add(add(bar, 'label', 'Colour by '), 'select');
    for (const name of Object.keys(COLOURINGS)) add(this.colouring, 'option', name);
    this.key = add(bar, 'div', '', 'key grow');
    this.canvas = add(parent, 'canvas', 'A map of the mine', 'map');
    this.readout = add(parent, 'div', '', 'readout');
    this.redraw = redrawer(() => this.draw());
    this.colouring.onchange = this.redraw;
    this.listen(onPick);
    this.describe(-1);
  }

  /** @param {Frame} frame */
  show(frame) {
    this.frame = frame;
    for (const [device, tunnel, metres] of frame.vehicles || []) {
      this.places[device] = {tunnel, metres};
      this.points[device] = this.schematic.point(this.places[device]);
    }
    this.redraw();
  }

  /** @param {(device: number, place: Place) => void} [onPick] */
  listen(onPick) {
    let dragged = 0;
    this.canvas.onpointerdown = () => {
      dragged = 0;
    };
    this.canvas.onpointermove = (event) => {
      this.describe(this.deviceAt(event));
      if (event.buttons !== 1) return;
      dragged += Math.hypot(event.movementX, event.movementY);
      this.view = {zoom: this.view.zoom, x: this.view.x + event.movementX, y: this.view.y + event.movementY};
      this.redraw();
    };
    this.canvas.onclick = (event) => {
      if (dragged > 4) return;
      this.picked = this.deviceAt(event);
      if (onPick && this.picked >= 0) onPick(this.picked, this.places[this.picked]);
      this.redraw();
    };
    this.canvas.ondblclick = () => {
      this.view = {zoom: 1, x: 0, y: 0};
      this.redraw();
    };
    this.canvas.onwheel = (event) => {
      if (!event.ctrlKey) return;
      event.preventDefault();
      const {zoom, x, y} = this.view;
      const by = Math.min(30, Math.max(1, zoom * Math.exp(-event.deltaY / 300))) / zoom;
      this.view = {
        zoom: zoom * by,
        x: event.offsetX - (event.offsetX - x) * by,
        y: event.offsetY - (event.offsetY - y) * by
      };
      this.redraw();
    };
  }

  /**
   * @param {MouseEvent} event
   * @returns {number} The nearest device within a few pixels, or -1.
   */
  deviceAt(event) {
    let [nearest, least] = [-1, 12];
    this.points.forEach((point, device) => {
      if (!point) return;
      const [x, y] = this.toScreen(point);
      const distance = Math.hypot(x - event.offsetX, y - event.offsetY);
      if (distance < least) [nearest, least] = [device, distance];
    });
    return nearest;
  }

  /** @param {number} device */
  describe(device) {
    if (device < 0 || !this.frame) {
      this.readout.textContent =
          'Point at a device. White ring: faulty. Red ring: flagged. Cross: a collapse. ' +
          'Ctrl and the wheel zoom. Not to scale.';
      return;
    }
    const {state, half, group_half: groupHalf} = this.frame;
    const {tunnel, metres} = this.places[device];
    const words = [STATUSES[state[device] & 3]];
    if (half[device] >= 0) words.push(`± ${show(half[device], 'µs')}`);
    if (groupHalf[device] >= 0) words.push(`in its group ± ${show(groupHalf[device], 'µs')}`);
    if (state[device] & STATE_ANCHORED) words.push('anchored');
    if (state[device] & STATE_FAULTY) words.push('faulty');
    if (state[device] & STATE_FLAGGED) words.push('flagged');
    const kind = this.mine.tunnel[device] < 0 ? 'a vehicle' : `${this.mine.depth[device]} hops deep`;
    this.readout.textContent = `Device ${device} at ${this.mine.tunnels[tunnel].name}@${
        Math.round(metres)}, ${kind}: ${words.join(', ')}`;
  }

  draw() {
    const margin = 26;
    const {box, view} = this;
    const width = this.canvas.clientWidth;
    const fit = Math.min((width - 2 * margin) / Math.max(box.width, 1), 480 / Math.max(box.height, 1));
    const height = Math.max(130, Math.round(box.height * fit) + 2 * margin);
    const left = (width - box.width * fit) / 2 - box.x * fit;
    const top = (height - box.height * fit) / 2 - box.y * fit;
    this.toScreen = ([x, y]) => [(left + x * fit) * view.zoom + view.x, (top + y * fit) * view.zoom + view.y];

    const pen = freshContext(this.canvas, height);
    pen.strokeStyle = '#333d52';
    pen.lineWidth = 1.5;
    for (const line of this.lines)
      line.forEach((point, i) => pen[i === 0 ? 'moveTo' : 'lineTo'](...this.toScreen(point)));
    pen.stroke();
    const radius = Math.min(7, Math.max(1.2, fit * view.zoom * (fit * view.zoom > 5 ? 0.4 : 0.55)));
    if (this.frame) {
      this.drawDevices(pen, this.frame, radius);
      this.drawMarks(pen, this.frame, radius);
    }
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {Frame} frame
   * @param {number} radius
   */
  drawDevices(pen, frame, radius) {
    const {key, colour} = COLOURINGS[this.colouring.value];
    showKey(this.key, key);
    pen.strokeStyle = '#121826';
    this.points.forEach((point, device) => {
      if (!point) return;
      const [x, y] = this.toScreen(point);
      const half = this.mine.tunnel[device] < 0 ? radius + 1.5 : radius;
      pen.fillStyle = frame.state[device] & 3 ? colour(frame, device) : OFF;
      pen.fillRect(x - half, y - half, 2 * half, 2 * half);
      if (half > radius) pen.strokeRect(x - half, y - half, 2 * half, 2 * half);
    });
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {Frame} frame
   * @param {number} radius
   */
  drawMarks(pen, frame, radius) {
    pen.lineWidth = 2;
    this.points.forEach((point, device) => {
      const state = frame.state[device];
      if (!point || (state < STATE_FAULTY && device !== this.picked)) return;
      pen.strokeStyle = state & STATE_FLAGGED ? '#ff4d5e' : state & STATE_FAULTY ? '#ffffff' : '#ffe066';
      pen.beginPath();
      pen.arc(...this.toScreen(point), radius + (device === this.picked ? 6 : 3), 0, 2 * Math.PI);
      pen.stroke();
    });
    pen.strokeStyle = pen.fillStyle = '#ffffff';
    pen.lineWidth = 2.5;
    pen.beginPath();
    for (const cut of frame.cuts) {
      const [x, y] = this.toScreen(this.schematic.point(this.schematic.parse(cut)));
      for (const side of [-7, 7]) {
        pen.moveTo(x - 7, y + side);
        pen.lineTo(x + 7, y - side);
      }
    }
    pen.stroke();
    const [x, y] = this.toScreen(this.schematic.portal);
    pen.fillText(
        this.mine.anchors.length > 0 ? 'portal, with anchors' : 'portal', x + 8,
        y + (this.box.height > 0 ? 4 : -10));
  }
}
