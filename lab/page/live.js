// The live page: asks the lab for the mine's state twice a second, and sends it orders.

/**
 * @typedef {Frame & {liars: number[]}} LiveFrame
 * @typedef {{next: number, frame: LiveFrame | null, moments: Moment[]}} LiveState
 * @typedef {{scenario: string, mine: Mine, lies: string[], least_half_width_us: number}} LiveData
 */

const LOG_LINES = 50;
const MOMENTS_PLOTTED = 1800;
const MOST_NAMED = 8;
const ORDER_PATIENCE_MS = 30000;
// The statuses of an order's reply.
const DONE = 200;
const UNKNOWN = 504;

/** @param {Record<string, string | number>} order */
async function send(order) {
  const request = {
    method: 'POST',
    headers: {'Content-Type': 'application/json'},
    body: JSON.stringify(order),
    signal: /** @type {any} */ (AbortSignal).timeout(ORDER_PATIENCE_MS)
  };
  const [status, text] =
      await fetch('/order', request)
          .then(async (reply) => /** @type {[number, string]} */ ([reply.status, await reply.text()]))
          .catch(() => /** @type {[number, string]} */ ([
                   UNKNOWN,
                   `Unknown: the lab did not answer, so the order (${
                       order.kind}) may yet be carried out, or may have been.`
                 ]));
  const log = byId('log', HTMLElement);
  const [message, ...commands] = text.split('\n');
  const entry =
      add(log, 'p', status === DONE ? message : text,
          status === DONE        ? '' :
              status === UNKNOWN ? 'warn' :
                                   'bad');
  if (status === DONE && commands.length > 0) {
    add(entry, 'code', commands.join('\n')).style.whiteSpace = 'pre-wrap';
    add(entry, 'button', 'Copy').onclick = () => navigator.clipboard.writeText(commands.join('\n'));
  }
  log.prepend(entry);
  if (log.children.length > LOG_LINES) log.children[LOG_LINES].remove();
}

function connectForms() {
  const field = (/** @type {string} */ id) => byId(id, HTMLInputElement);
  /** @type {Record<string, () => Record<string, string | number>>} */
  const forms = {
    cut: () => ({place: field('place').value.trim()}),
    lie: () => ({
      device: field('device').valueAsNumber,
      how: byId('how', HTMLSelectElement).value,
      offset_us: field('offset').valueAsNumber,
      for_s: field('for').valueAsNumber,
    }),
    stamp: () => ({device: field('device').valueAsNumber, text: field('event').value}),
  };
  for (const [kind, fields] of Object.entries(forms)) {
    byId(kind, HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      send({kind, ...fields()});
    };
  }
}

/**
 * Rebuilds the list only when it has changed, so that a click in it is not lost.
 * @param {string} id
 * @param {string} action
 * @param {[string, Record<string, string | number>][]} entries Each a label, and the order that its button
 *     sends.
 */
function showUndoable(id, action, entries) {
  const list = byId(id, HTMLElement);
  if (list.dataset.shown === JSON.stringify(entries)) return;
  list.dataset.shown = JSON.stringify(entries);
  list.replaceChildren();
  for (const [label, order] of entries) {
    const row = add(list, 'div', '', 'row');
    add(row, 'span', label, 'grow');
    add(row, 'button', action).onclick = () => send(order);
  }
}

/**
 * @param {Moment} now
 * @param {number} leastUs What the links allow at best.
 * @returns {[boolean, string]} Whether it is as tight as it can be, and what has become of 200 µs.
 */
function tightness(now, leastUs) {
  if (numberOf(now.half_width_p99_us) <= TIGHT_US) return [true, 'met'];
  if (leastUs > TIGHT_US) return [true, `not owed, as the links allow no less than ${show(leastUs, 'µs')}`];
  const inGroups = numberOf(now.group_half_width_p99_us) <= TIGHT_US ? 'met' : 'missed';
  if (numberOf(now.components) <= 1) return [false, `missed; on the group interval it is ${inGroups}`];
  return [
    false, `not owed across a mine in ${now.components} parts; on the group interval it is ${inGroups}`
  ];
}

/**
 * A sentence for each kind of trouble, with the first few names. Each device is named once.
 * @param {Frame} frame
 */
function troubles(frame) {
  /** @type {Map<string, string[]>} */
  const names = new Map();
  frame.state.forEach((state, device) => {
    const kinds = [
      state & STATE_FLAGGED && 'Flagged', state & STATE_FAULTY && 'Faulty',
      ['Off', 'Unsynchronized', 'In holdover'][state & 3], frame.half[device] > TIGHT_US && 'Wide'
    ];
    const kind = kinds.find(Boolean);
    if (kind && !names.has(kind)) names.set(kind, []);
    if (kind) names.get(kind)?.push(`lab-${device}`);
  });
  return [...names].map(([kind, all]) => {
    const more = all.length > MOST_NAMED ? ` and ${show(all.length - MOST_NAMED)} more` : '';
    return `${kind}: ${all.slice(0, MOST_NAMED).join(', ')}${more}.`;
  });
}

/**
 * @param {LiveFrame} frame
 * @param {Moment} now
 * @param {number} leastUs
 */
function showNow(frame, now, leastUs) {
  const {whole, text} = census(frame);
  const [tight, words] = tightness(now, leastUs);
  const split = numberOf(now.components) > 1 ? [`The mine is split into ${now.components} parts.`] : [];
  const well = whole && tight && !now.flagged && split.length === 0;
  showVerdict(
      well && words !== 'met' ? 'Wider than 200 µs.' : well,
      [...split, `${text}.`, `200 µs is ${words}.`, ...troubles(frame)].join(' '));
  const ofAll = (/** @type {number} */ count) => `${show(Math.round(count))} of ${show(frame.state.length)}`;
  showCards(byId('cards', HTMLElement), [
    ['Running', ofAll(numberOf(now.sound) + numberOf(now.faulty))],
    ['Synchronized', ofAll(numberOf(now.sound) * numberOf(now.synchronized))],
    ['Half-width, p99', show(now.half_width_p99_us, 'µs')],
    ['In groups, p99', show(now.group_half_width_p99_us, 'µs')],
    ['Spread', show(now.spread_us, 'µs')],
    ['Groups / parts', `${show(now.groups)} / ${show(now.components)}`],
    ['Flagged', show(now.flagged)],
  ]);
  showUndoable('cuts', 'Heal', frame.cuts.map((place) => [place, {kind: 'heal', place}]));
  showUndoable(
      'lies', 'Stop', frame.liars.map((device) => [`lab-${device} lies`, {kind: 'stop_lie', device}]));
}

/**
 * @param {MineMap} map
 * @param {number} leastUs
 */
function follow(map, leastUs) {
  const {showTimeline} = timePlots(byId('plots', HTMLElement), ['width', 'status', 'groups']);
  /** @type {Moment[]} */
  let timeline = [];
  let first = 0;
  poll(() => `/state?first=${first}`, (/** @type {LiveState} */ {next, frame, moments}) => {
    if (next < first) location.reload();  // Another mine has taken the port.
    first = next;
    if (!frame) return next === 0 ? 'starting' : null;
    timeline = timeline.concat(moments).slice(-MOMENTS_PLOTTED);
    map.show(frame);
    showTimeline(timeline, []);
    showNow(frame, timeline[timeline.length - 1], leastUs);
    return `live, at ${show(frame.t_s, 's')}`;
  });
}

{
  const {scenario, mine, lies, least_half_width_us: leastUs} = /** @type {LiveData} */ (pageData());
  document.title = byId('title', HTMLElement).textContent = `meshtime: ${scenario}`;
  for (const lie of lies) add(byId('how', HTMLElement), 'option', lie);
  const box = byId('device', HTMLInputElement);
  box.max = `${mine.tunnel.length - 1}`;
  connectForms();
  const map = new MineMap(byId('map', HTMLElement), mine, (device, {tunnel, metres}) => {
    if (box.valueAsNumber !== device) box.value = `${device}`;
    if (tunnel >= 0)
      byId('place', HTMLInputElement).value = `${mine.tunnels[tunnel].name}@${Math.round(metres)}`;
  });
  box.oninput = () => map.pick(box.valueAsNumber);
  map.select(box.valueAsNumber);
  follow(map, leastUs);
}
