// The data that the lab's pages draw, and what their drawings share.

/**
 * @typedef {{name: string, from: string, to: string, length_m: number}} Tunnel
 * @typedef {{tunnel: number, metres: number}} Place `tunnel` is -1 for the portal, or for nowhere.
 * @typedef {Record<string, Figure>} Moment A row of timeline.csv.
 *
 * @typedef {object} Mine The lists after `tunnels` are by device.
 * @property {Tunnel[]} tunnels
 * @property {number[]} tunnel -1 for a vehicle.
 * @property {number[]} metres
 * @property {number[]} depth
 * @property {number[]} anchors The devices with a feed.
 *
 * @typedef {object} Frame The mine at one instant. The lists before `cuts` are by device.
 * @property {number} t_s
 * @property {number[]} half Half-widths in microseconds, or -1 for no interval.
 * @property {number[]} group_half
 * @property {number[]} group By falling size, or -1.
 * @property {number[]} state An index into STATUSES, plus the STATE_ bits.
 * @property {string[]} cuts
 * @property {[number, number, number][]} [vehicles] Device, tunnel and metres.
 */

const STATUSES = ['off', 'unsynchronized', 'holdover', 'synchronized'];
const STATE_ANCHORED = 4;
const STATE_FAULTY = 8;
const STATE_FLAGGED = 16;
const TIGHT_US = 200;

/**
 * How many of all devices are in each state, such as `20 of 27 devices are synchronized, 7 are off`.
 * @param {Frame} frame
 */
function census(frame) {
  const sound = frame.state.filter((state) => !(state & STATE_FAULTY));
  const count = (/** @type {number} */ status) => sound.filter((state) => (state & 3) === status).length;
  /** @type {[number, string][]} */
  const others = [
    [count(0), 'off'], [count(1), 'unsynchronized'], [count(2), 'in holdover'],
    [frame.state.length - sound.length, 'faulty']
  ];
  const rest = others.filter(([many]) => many > 0).map(([many, what]) => `, ${show(many)} ${what}`);
  return {
    whole: rest.length === 0,
    served: count(1) + count(2) === 0 && count(3) > 0,  // Those that are off or faulty aside.
    text: `${show(count(3))} of ${show(frame.state.length)} devices are synchronized${rest.join('')}`
  };
}

/**
 * @param {HTMLElement} parent
 * @param {[string, string][]} entries Each a label and a colour.
 */
function showKey(parent, entries) {
  parent.replaceChildren();
  for (const [label, colour] of entries) {
    const entry = add(parent, 'span');
    add(entry, 'i').style.background = colour;
    entry.append(label);
  }
}

/**
 * Clears a canvas and sizes it for the screen's pixels. Drawing is then in CSS pixels.
 * @param {HTMLCanvasElement} canvas
 * @param {number} height
 */
function freshContext(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(height * devicePixelRatio);
  const pen = canvas.getContext('2d');
  if (!pen) throw new Error('this browser cannot draw');
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = '11px system-ui, sans-serif';
  return pen;
}

/**
 * Runs `draw` before the next paint, once however often it is asked, and whenever the window is resized.
 * @param {() => void} draw
 */
function redrawer(draw) {
  let asked = false;
  const ask = () => {
    if (asked) return;
    asked = true;
    requestAnimationFrame(() => {
      asked = false;
      draw();
    });
  };
  addEventListener('resize', ask);
  return ask;
}
