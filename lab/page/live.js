// The live page: asks the lab for the mine's state twice a second, and sends it orders.

/** @typedef {{next: number, frame: Frame | null, moments: Moment[]}} LiveState */

const LOG_LINES = 50;
const POLL_MS = 500;
const MOMENTS_PLOTTED = 1800;

/** @param {Record<string, string | number>} order */
async function send(order) {
  const request = {
    method: 'POST',
    headers: {'Content-Type': 'application/json'},
    body: JSON.stringify(order)
  };
  const response = await fetch('/order', request).catch(() => null);
  const text = response ? await response.text() : 'The lab does not answer.';
  const log = byId('log', HTMLElement);
  log.prepend(add(log, 'p', text, response && response.ok ? '' : 'bad'));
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
 * @param {string[]} places
 */
function showCuts(places) {
  const list = byId('cuts', HTMLElement);
  if (list.dataset.shown === JSON.stringify(places)) return;
  list.dataset.shown = JSON.stringify(places);
  list.replaceChildren();
  for (const place of places) {
    const row = add(list, 'div', '', 'row');
    add(row, 'span', place, 'grow');
    add(row, 'button', 'Heal').onclick = () => send({kind: 'heal', place});
  }
}

/** @param {Moment} now */
function showNow(now) {
  showCards(byId('cards', HTMLElement), [
    ['Running', show(numberOf(now.sound) + numberOf(now.faulty))],
    ['Synchronized', show(100 * numberOf(now.synchronized), '%')],
    ['Half-width, p99', show(now.half_width_p99_us, 'µs')],
    ['In groups, p99', show(now.group_half_width_p99_us, 'µs')],
    ['Spread', show(now.spread_us, 'µs')],
    ['Groups / parts', `${show(now.groups)} / ${show(now.components)}`],
    ['Flagged', show(now.flagged)],
  ]);
}

/** @param {MineMap} map */
async function follow(map) {
  const plot = timePlots(byId('plots', HTMLElement), ['width', 'status', 'groups']);
  const link = byId('link', HTMLElement);
  /** @type {Moment[]} */
  let timeline = [];
  for (let first = 0;; await new Promise((resolve) => setTimeout(resolve, POLL_MS))) {
    /** @type {LiveState | null} */
    const state = await fetch(`/state?first=${first}`).then((response) => response.json()).catch(() => null);
    link.className = state ? 'good' : 'bad';
    if (!state) {
      link.textContent = 'The lab does not answer. This is the last that it showed.';
      continue;
    }
    if (state.next < first) location.reload();  // Another mine has taken the port.
    first = state.next;
    if (state.frame) {
      timeline = timeline.concat(state.moments).slice(-MOMENTS_PLOTTED);
      map.show(state.frame);
      plot(timeline, []);
      showNow(timeline[timeline.length - 1]);
      showCuts(state.frame.cuts);
    }
    link.textContent = map.frame ? `live, at ${show(map.frame.t_s, 's')}` : 'starting';
  }
}

{
  const {scenario, mine} = /** @type {{scenario: string, mine: Mine}} */ (pageData());
  document.title = byId('title', HTMLElement).textContent = `meshtime: ${scenario}`;
  byId('device', HTMLInputElement).max = `${mine.tunnel.length - 1}`;
  connectForms();
  follow(new MineMap(byId('map', HTMLElement), mine, (device, {tunnel, metres}) => {
    byId('device', HTMLInputElement).value = `${device}`;
    byId('place', HTMLInputElement).value = `${mine.tunnels[tunnel].name}@${Math.round(metres)}`;
  }));
}
