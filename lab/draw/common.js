// The data that both pages draw, and small helpers for the document. Text only ever enters it as text.

/**
 * @typedef {number | 'inf' | null} Figure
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
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
function byId(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no ${id}`);
  return found;
}

/** @returns {unknown} */
function pageData() {
  return JSON.parse(byId('data', HTMLScriptElement).text);
}

/**
 * Appends a new element.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {HTMLElement} parent
 * @param {Tag} tag
 * @returns {HTMLElementTagNameMap[Tag]}
 */
function add(parent, tag, text = '', className = '') {
  const child = document.createElement(tag);
  child.textContent = text;
  child.className = className;
  return parent.appendChild(child);
}

/** @param {Figure | undefined} figure */
function numberOf(figure) {
  if (figure === 'inf') return Infinity;
  return typeof figure === 'number' ? figure : NaN;
}

/**
 * @param {Figure | undefined} figure
 * @returns {string}
 */
function show(figure, unit = '') {
  const value = numberOf(figure);
  if (Number.isNaN(value)) return '–';
  if (value === Infinity) return '∞';
  if (unit === 'µs' && Math.abs(value) >= 1e4)
    return value < 1e6 ? show(value / 1e3, 'ms') : show(value / 1e6, 's');
  const digits =
      Math.abs(value) >= 100 ? Math.round(value).toLocaleString('en') : Number(value.toPrecision(3));
  return `${digits} ${unit}`.trim();
}

/**
 * @param {HTMLElement} parent
 * @param {[string, string][]} cards Each a title and a value.
 */
function showCards(parent, cards) {
  parent.replaceChildren();
  for (const [title, value] of cards)
    add(add(parent, 'section', title, 'faint'), 'b', value).style.color = 'var(--ink)';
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
