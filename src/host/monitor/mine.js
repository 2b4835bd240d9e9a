// The page of a gateway: the same as `meshtime mine`, kept up to date.

/**
 * @typedef {{device: number, name: string, place: string, status: string, half_width_ns: ?string,
 *     group: ?string, last_heard_s: ?number, flagged_by: string[], backlog: ?number, disk_bytes: ?number,
 *     software: ?string, roster_version: ?number, problems: string[]}} DeviceRow
 * @typedef {{kind: string, alarm: boolean, who: string, where: string, what: string, remedy: string,
 *     devices: string[]}} Finding
 * @typedef {{healthy: boolean, verdict: string, summary: string, gateway: string, groups: number,
 *     records: string, findings: Finding[], devices: DeviceRow[]}} Mine
 */

const FIRST_ROWS = {
  findings: 10,
  devices: 100
};
const rowsShown = {...FIRST_ROWS};
let mine = /** @type {Mine} */ (pageData());

/** @param {DeviceRow} device */
function halfWidthUs(device) {
  return device.half_width_ns === null ? null : Number(device.half_width_ns) / 1000;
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
 */
function showList(id, items, fill) {
  const fresh = document.createElement('div');
  fill(fresh, items.slice(0, rowsShown[id]));
  morph(byId(id, HTMLElement), fresh);
  const more = byId(`more-${id}`, HTMLButtonElement);
  more.hidden = items.length <= rowsShown[id];
  more.textContent = `Show more: ${show(items.length - rowsShown[id])} follow`;
  more.onclick = () => {
    rowsShown[id] *= 5;
    showLists();
  };
}

/**
 * @param {HTMLElement} parent
 * @param {Finding[]} findings
 */
function addFindings(parent, findings) {
  for (const each of findings) {
    const row = add(parent, 'p', '', each.alarm ? '' : 'unsure');
    row.dataset.key = `${each.kind} ${each.devices[0]}`;
    add(row, 'b', `${each.who || 'The mine'}${each.where && ` (${each.where})`}`);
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
    'name', 'place', 'status', 'half-width', 'last heard', 'group', 'flagged by', 'backlog', 'disk',
    'software', 'roster'
  ];
  /** @param {DeviceRow} each */
  const cells = (each) =>
      [each.name, each.place, each.status, show(halfWidthUs(each), 'µs'), show(each.last_heard_s, 's ago'),
       each.group ?? '–', each.flagged_by.join(', '), each.backlog === null ? 'unknown' : show(each.backlog),
       show(each.disk_bytes && Math.ceil(each.disk_bytes / 1e5) / 10, 'MB'), each.software ?? '–',
       show(each.roster_version)];
  const rows = addTable(parent, header, devices.map(cells)).rows;
  devices.forEach((each, place) => {
    rows[place + 1].dataset.key = String(each.device);
    if (each.problems.length) rows[place + 1].cells[0].className = 'bad';
  });
}

function showLists() {
  const wanted = byId('find', HTMLInputElement).value.trim().toLowerCase();
  /** @param {unknown[]} fields */
  const matches = (...fields) => fields.join(' ').toLowerCase().includes(wanted);
  const devices = mine.devices.filter((each) => matches(each.name, each.place, each.status, each.problems));
  const names = new Set(devices.map((each) => each.name));
  const findings = mine.findings.filter(
      (each) => matches(each.kind, each.what) || each.devices.some((name) => names.has(name)));
  byId('attention', HTMLElement).hidden = findings.length === 0;
  showList('findings', findings, addFindings);
  showList('devices', devices, addDevices);
}

function showMine() {
  /** @type {(id: string, text: string) => void} */
  const say = (id, text) => morph(byId(id, HTMLElement), add(document.createElement('div'), 'p', text));
  say('title', document.title = `The mine, from ${mine.gateway}`);
  showVerdict(mine.verdict === 'Unknown' ? 'Unknown.' : mine.healthy, mine.summary);
  say('records', mine.records);
  const synchronized = mine.devices.filter((each) => each.status === 'synchronized');
  const widest = synchronized.reduce((most, each) => Math.max(most, halfWidthUs(each) ?? 0), 0);
  const cards = document.createElement('div');
  showCards(cards, [
    ['synchronized', `${show(synchronized.length)} of ${show(mine.devices.length)}`],
    ['need attention', show(mine.devices.filter((each) => each.problems.length).length)],
    ['widest half-width', show(widest || null, 'µs')], ['groups', show(mine.groups)]
  ]);
  morph(byId('cards', HTMLElement), cards);
  showLists();
}

showMine();
byId('find', HTMLInputElement).addEventListener('input', () => {
  Object.assign(rowsShown, FIRST_ROWS);
  showLists();
});
poll(() => 'mine.json', (/** @type {Mine} */ latest) => {
  mine = latest;
  showMine();
  return 'Live';
}, 2000);
