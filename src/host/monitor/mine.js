// The page of a gateway: the same as `meshtime mine`, kept up to date.

/**
 * @typedef {{device: number, name: string, place: string, status: string, half_width_ns: ?string,
 *     group: ?string, last_heard_s: ?number, flagged_by: string[], backlog: ?number, disk_bytes: ?number,
 *     software: ?string, roster_version: ?number, problems: string[], zones: string[], troubles: string,
 *     oldest_exposed_s: ?number}} DeviceRow
 * @typedef {{kind: string, alarm: boolean, who: string, where: string, what: string, remedy: string,
 *     devices: string[]}} Finding
 * @typedef {{healthy: boolean, verdict: string, summary: string, gateway: string, groups: number,
 *     records: string, oldest_exposed_s: number, findings: Finding[], devices: DeviceRow[]}} Mine
 */

const FIRST_ROWS = {
  findings: 10,
  devices: 100
};
const rowsShown = {...FIRST_ROWS};
const FIRST_NAMES = 6;
const SETTLING_MS = 120000;
/** @type {Set<string>} The findings whose devices are all named. */
const opened = new Set();
let mine = /** @type {Mine} */ (pageData());
let printing = false;
let lastWide = {at: -Infinity, summary: ''};

/** @param {DeviceRow} device */
function halfWidthUs(device) {
  return device.half_width_ns === null ? null : Number(device.half_width_ns) / 1000;
}

/** @param {DeviceRow} device */
function statusText({status, troubles}) {
  return troubles.includes(status) ? troubles : [status, troubles].filter(Boolean).join(', ');
}

/** @param {string} text */
function searchable(text) {
  return text.normalize('NFKC').toLowerCase().replace(/[\s_]+/g, ' ').trim();
}

/**
 * Makes `live` look like `fresh`, and touches only what differs, so that selected text stays selected.
 * @param {Element} live
 * @param {Element} fresh
 */
function morph(live, fresh) {
  if (fresh.children.length === 0) {
    if (live.textContent !== fresh.textContent || live.children.length) live.textContent = fresh.textContent;
    return;
  }
  /** @param {Element} parent */
  const byKey = (parent) =>
      new Map([...parent.children].map((each, place) => [each.getAttribute('data-key') ?? place, each]));
  const [old, wanted] = [byKey(live), byKey(fresh)];
  for (const [key, child] of old)
    if (!wanted.has(key)) child.remove();
  [...wanted].forEach(([key, child], place) => {
    const kept = old.get(key) ?? child;
    if (live.children[place] !== kept) live.insertBefore(kept, live.children[place]);
    kept.className = child.className;
    if (kept !== child) morph(kept, child);
  });
}

/**
 * @template Item
 * @param {'findings' | 'devices'} id
 * @param {Item[]} items
 * @param {(parent: HTMLElement, first: Item[]) => void} fill
 * @param {number} printed How many a print must have.
 * @returns {number} How many are left out.
 */
function showList(id, items, fill, printed) {
  const fresh = document.createElement('div');
  const first = items.slice(0, Math.max(rowsShown[id], printing ? printed : 0));
  fill(fresh, first);
  morph(byId(id, HTMLElement), fresh);
  const more = byId(`more-${id}`, HTMLButtonElement);
  more.hidden = items.length <= rowsShown[id];
  more.textContent = `Show more: ${show(items.length - rowsShown[id])} follow`;
  more.onclick = () => {
    rowsShown[id] *= 5;
    showLists();
  };
  return items.length - first.length;
}

/**
 * @param {HTMLElement} parent
 * @param {Finding[]} findings
 */
function addFindings(parent, findings) {
  for (const each of findings) {
    const row = add(parent, 'p', '', each.alarm ? '' : 'unsure');
    const key = row.dataset.key = `${each.kind} ${each.devices[0]}`;
    const [more, open] = [each.devices.slice(FIRST_NAMES), printing || opened.has(key)];
    add(row, 'b', `${each.who || 'The mine'}${each.where && ` (${each.where})`}`);
    if (more.length) {
      const button = add(row, 'button', open ? 'Name fewer' : 'Name them all');
      button.dataset.key = 'button';
      button.onclick = () => {
        if (!opened.delete(key)) opened.add(key);
        showLists();
      };
      add(row, 'span', open ? more.join(', ') : '', 'names').dataset.key = 'names';
    }
    add(row, 'span', each.what);
    add(row, 'span', `To do: ${each.remedy}`, 'faint');
  }
}

/**
 * @param {HTMLElement} parent
 * @param {DeviceRow[]} devices
 */
function addDevices(parent, devices) {
  const header = [
    'name', 'place', 'status', 'half-width', 'last heard', 'group', 'flagged by', 'backlog', 'exposed',
    'disk', 'software', 'roster'
  ];
  /** @param {DeviceRow} each */
  const cells = (each) =>
      [each.name, each.place || each.zones.join('; '), statusText(each), show(halfWidthUs(each), 'µs'),
       show(each.last_heard_s, 's ago'), each.group ?? '–', each.flagged_by.join(', '),
       each.backlog === null ? 'unknown' : show(each.backlog),
       each.oldest_exposed_s === null ? 'unknown' : show(each.oldest_exposed_s || null, 's'),
       show(each.disk_bytes && Math.ceil(each.disk_bytes / 1e5) / 10, 'MB'), each.software ?? '–',
       show(each.roster_version)];
  const rows = addTable(parent, header, devices.map(cells)).rows;
  devices.forEach((each, place) => {
    rows[place + 1].dataset.key = String(each.device);
    if (each.problems.length) rows[place + 1].cells[0].className = 'bad';
  });
}

function showLists() {
  const wanted = searchable(byId('find', HTMLInputElement).value);
  /** @param {unknown[]} fields */
  const matches = (...fields) => !wanted || searchable(fields.join(' ')).includes(wanted);
  let devices = mine.devices.filter(
      (each) => matches(
          each.name, each.place, each.zones, statusText(each), each.problems,
          each.problems.length ? 'need attention, needs attention' : ''));
  const names = new Set(devices.map((each) => each.name));
  const findings = mine.findings.filter(
      (each) => matches(each.kind, each.what, each.remedy) || each.devices.some((name) => names.has(name)));
  if (devices.length === 0) {
    const concerned = new Set(findings.flatMap((each) => each.devices));
    devices = mine.devices.filter((each) => concerned.has(each.name));
  }
  byId('attention', HTMLElement).hidden = findings.length === 0;
  showList('findings', findings, addFindings, findings.length);
  const rest =
      showList('devices', devices, addDevices, devices.filter((each) => each.problems.length).length);
  byId('unlisted', HTMLElement).textContent = rest ? `And ${show(rest)} with no known problem.` : '';
}

// A bound that is near the limit crosses it again and again, and must not make the banner flash.
function showBanner() {
  if (mine.findings.length) {
    const onlyWide = mine.findings.every((each) => each.kind === 'wide');
    lastWide = {at: onlyWide ? performance.now() : -Infinity, summary: mine.summary};
  }
  const settling = mine.healthy && performance.now() - lastWide.at < SETTLING_MS;
  byId('settling', HTMLElement).hidden = !settling;
  const verdict = mine.verdict === 'Unknown' ? 'Unknown.' : mine.healthy && !settling;
  showVerdict(verdict, settling ? lastWide.summary : mine.summary);
}

function showMine() {
  /** @type {(id: string, text: string) => void} */
  const say = (id, text) => morph(byId(id, HTMLElement), add(document.createElement('div'), 'p', text));
  say('title', document.title = `The mine, from ${mine.gateway}`);
  byId('date', HTMLElement).textContent =
      `As of ${new Date().toLocaleString('sv', {timeZoneName: 'longOffset'})}, by this computer's clock`;
  showBanner();
  say('records', mine.records);
  const synchronized = mine.devices.filter((each) => each.status === 'synchronized');
  const widest = synchronized.reduce((most, each) => Math.max(most, halfWidthUs(each) ?? 0), 0);
  const cards = document.createElement('div');
  showCards(cards, [
    [
      'synchronized',
      `${show(synchronized.length)} of ${
          show(mine.devices.filter((each) => each.status !== 'parked').length)}`
    ],
    ['need attention', show(mine.devices.filter((each) => each.problems.length).length)],
    ['widest half-width', show(widest || null, 'µs')],
    ['oldest exposed stamp', show(mine.oldest_exposed_s || null, 's')], ['groups', show(mine.groups)]
  ]);
  morph(byId('cards', HTMLElement), cards);
  showLists();
}

showMine();
byId('find', HTMLInputElement).addEventListener('input', () => {
  Object.assign(rowsShown, FIRST_ROWS);
  showLists();
});
for (const event of ['beforeprint', 'afterprint']) {
  addEventListener(event, () => {
    printing = event === 'beforeprint';
    showLists();
  });
}
poll(() => 'mine.json', (/** @type {Mine} */ latest) => {
  mine = latest;
  showMine();
  return 'Live';
}, 2000);
