// The map of a mine: one square for each device. It can be used by mouse, touch or keyboard alone.

const RAMP = ['#5b6cf0', '#3596f0', '#1fc0dc', '#27d6a8', '#5fde70', '#9fe44e', '#d3e645', '#f7e14a'];
const GROUP_COLOURS =
    ['#2fd0a0', '#f5a142', '#6f9bff', '#e879f9', '#d4e64a', '#22b8cf', '#ff8787', '#c0a6ff'];
const NO_INTERVAL = '#7b8496';
const OFF = '#ff5fd2';
const BACKGROUND = '#121826';
const MOST_ZOOM = 30;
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
  ['off (hollow)', OFF],
];
const STATUS_COLOURS = [OFF, NO_INTERVAL, '#ff9f1c', '#2fd0a0', '#6f9bff'];

/** @type {Record<string, {key: [string, string][], colour: (frame: Frame, device: number) => string}>} */
const COLOURINGS = {
  'half-width': {key: WIDTH_KEY, colour: (frame, device) => widthColour(frame.half[device])},
  'group half-width': {key: WIDTH_KEY, colour: (frame, device) => widthColour(frame.group_half[device])},
  'group': {
    key: [
      ['largest group', GROUP_COLOURS[0]], ['second', GROUP_COLOURS[1]], ['third', GROUP_COLOURS[2]],
      ['none', NO_INTERVAL], ['off (hollow)', OFF]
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
    this.pointed = -1;
    this.onPick = onPick;

    const bar = add(parent, 'div', '', 'row');
    this.colouring = add(add(bar, 'label', 'Colour by '), 'select');
    for (const name of Object.keys(COLOURINGS)) add(this.colouring, 'option', name);
    this.key = add(bar, 'div', '', 'key grow');
    add(bar, 'button', 'Zoom in').onclick = () => this.zoom(2);
    add(bar, 'button', 'Zoom out').onclick = () => this.zoom(0.5);
    this.canvas = add(parent, 'canvas', 'A map of the mine. The arrow keys choose a device.', 'map');
    this.canvas.tabIndex = 0;
    this.readout = add(parent, 'div', '', 'readout');
    this.redraw = redrawer(() => this.draw());
    this.colouring.onchange = this.redraw;
    this.listenToPointer();
    this.listenToKeys();
    this.describe();
  }

  /** @param {Frame} frame */
  show(frame) {
    this.frame = frame;
    for (const [device, tunnel, metres] of frame.vehicles || []) {
      this.places[device] = {tunnel, metres};
      this.points[device] = this.schematic.point(this.places[device]);
    }
    this.describe();
    this.redraw();
  }

  /** @param {number} device Any number that is not a device's selects none. */
  select(device) {
    this.picked = device in this.places ? device : -1;
    this.pointed = -1;
    this.describe();
    this.redraw();
  }

  /** @param {number} device */
  pick(device) {
    this.select(device);
    if (this.onPick && this.picked >= 0) this.onPick(device, this.places[device]);
  }

  /**
   * @param {number} factor
   * @param {Point} [centre] The point that stays put: by default the picked device, or the middle.
   */
  zoom(factor, centre) {
    const picked = this.points[this.picked];
    const [atX, atY] = centre ||
        (picked ? this.toScreen(picked) : [this.canvas.clientWidth / 2, this.canvas.clientHeight / 2]);
    const {zoom, x, y} = this.view;
    const by = Math.min(MOST_ZOOM, zoom * factor) / zoom;
    this.view = zoom * by <= 1 ? {zoom: 1, x: 0, y: 0} :
                                 {zoom: zoom * by, x: atX - (atX - x) * by, y: atY - (atY - y) * by};
    this.canvas.style.touchAction = this.view.zoom > 1 ? 'none' : '';  // Else a finger scrolls the page.
    this.redraw();
  }

  listenToPointer() {
    let [dragged, lastX, lastY] = [0, 0, 0];
    this.canvas.onpointerdown = (event) => {
      [dragged, lastX, lastY] = [0, event.clientX, event.clientY];
    };
    this.canvas.onpointermove = this.canvas.onpointerleave = (event) => {
      const moving = event.type === 'pointermove';
      this.pointed = moving && event.pointerType === 'mouse' ? this.deviceAt(event) : -1;
      this.describe();
      if (!moving || event.buttons !== 1 || this.view.zoom === 1) return;
      const [x, y] = [event.clientX - lastX, event.clientY - lastY];
      [dragged, lastX, lastY] = [dragged + Math.hypot(x, y), event.clientX, event.clientY];
      this.view = {zoom: this.view.zoom, x: this.view.x + x, y: this.view.y + y};
      this.redraw();
    };
    this.canvas.onclick = (event) => {
      const device = this.deviceAt(event);
      if (dragged <= 4 && device >= 0) this.pick(device);
    };
    this.canvas.ondblclick = () => this.zoom(0);
    this.canvas.onwheel = (event) => {
      if (!event.ctrlKey) return;
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 300), [event.offsetX, event.offsetY]);
    };
  }

  listenToKeys() {
    /** @type {Record<string, number>} */
    const steps = {ArrowRight: 1, ArrowLeft: -1, ArrowDown: 10, ArrowUp: -10, Home: -Infinity, End: Infinity};
    /** @type {Record<string, number>} */
    const zooms = {'+': 2, '=': 2, '-': 0.5, '0': 0};
    this.canvas.onkeydown = (event) => {
      if (event.ctrlKey || event.metaKey || !(event.key in steps || event.key in zooms)) return;
      event.preventDefault();
      if (event.key in zooms) {
        this.zoom(zooms[event.key]);
        return;
      }
      this.pick(Math.max(0, Math.min(this.places.length - 1, this.picked + steps[event.key])));
      const point = this.points[this.picked];
      if (!point || this.view.zoom === 1) return;
      const [x, y] = this.toScreen(point);
      this.view.x += this.canvas.clientWidth / 2 - x;
      this.view.y += this.canvas.clientHeight / 2 - y;
    };
  }

  /**
   * @param {MouseEvent} event
   * @returns {number} The nearest device within a few pixels, or -1.
   */
  deviceAt(event) {
    let [nearest, least] = [-1, 22];
    this.points.forEach((point, device) => {
      if (!point) return;
      const [x, y] = this.toScreen(point);
      const distance = Math.hypot(x - event.offsetX, y - event.offsetY);
      if (distance < least) [nearest, least] = [device, distance];
    });
    return nearest;
  }

  describe() {
    const device = this.pointed >= 0 ? this.pointed : this.picked;
    if (device < 0 || !this.frame) {
      this.readout.textContent =
          'Choose a device by pointer or arrow keys. Large square: a vehicle. White ring: faulty. ' +
          'Red ring: flagged. Cross: a collapse. Not to scale.';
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
    const place = tunnel < 0 ? '' : ` at ${this.mine.tunnels[tunnel].name}@${Math.round(metres)}`;
    this.readout.textContent = `lab-${device}${place}, ${kind}: ${words.join(', ')}`;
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
    pen.fillStyle = BACKGROUND;
    pen.fillRect(0, 0, width, height);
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
    this.points.forEach((point, device) => {
      if (!point) return;
      const [x, y] = this.toScreen(point);
      const [vehicle, off] = [this.mine.tunnel[device] < 0, !(frame.state[device] & 3)];
      const half = vehicle ? radius + 2.5 : Math.max(radius, off ? 2.5 : 0);
      pen.fillStyle = off ? BACKGROUND : colour(frame, device);
      pen.fillRect(x - half, y - half, 2 * half, 2 * half);
      if (!off && !vehicle) return;
      pen.strokeStyle = off ? OFF : '#ffffff';
      pen.strokeRect(x - half, y - half, 2 * half, 2 * half);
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
    pen.fillText(this.mine.anchors.length > 0 ? 'portal, with anchors' : 'portal', x - 12, y - 11);
  }
}
