// The page of a gateway: the same as `meshtime mine`, kept up to date.

/**
 * @typedef {{name: string, place: string, status: string, half_width_ns: ?string, group: ?string,
 *     last_heard_s: ?number, flagged_by: string[], backlog: ?number, disk_bytes: ?number, software: ?string,
 *     roster_version: ?number, advice: string}} DeviceRow
 * @typedef {{healthy: boolean, summary: string, gateway: string, groups: number, backlog: number,
 *     devices: DeviceRow[]}} Mine
 */

const MOST_ROWS = 300;
let mine = /** @type {Mine} */ (pageData());

/** @param {DeviceRow} device */
function halfWidthUs(device) {
  return device.half_width_ns === null ? null : Number(device.half_width_ns) / 1000;
}

/**
 * @param {string} id
 * @param {string[]} header
 * @param {string[][]} rows
 */
function replaceTable(id, header, rows) {
  const parent = byId(id, HTMLElement);
  const scrolled = parent.scrollTop;
  parent.replaceChildren();
  addTable(parent, header, rows.slice(0, MOST_ROWS));
  parent.scrollTop = scrolled;
}

function showDevices() {
  const wanted = byId('find', HTMLInputElement).value.trim().toLowerCase();
  const found = mine.devices.filter(
      (each) => `${each.name} ${each.place} ${each.status}`.toLowerCase().includes(wanted));
  byId('shown', HTMLElement).textContent =
      found.length > MOST_ROWS ? `The first ${MOST_ROWS} of ${show(found.length)}. Type to find others.` : '';
  const header = [
    'name', 'place', 'status', 'half-width', 'group', 'last heard', 'flagged by', 'backlog', 'disk',
    'software', 'roster'
  ];
  /** @param {DeviceRow} each */
  const cells = (each) =>
      [each.name, each.place, each.status, show(halfWidthUs(each), 'µs'), each.group ?? '–',
       show(each.last_heard_s, 's ago'), each.flagged_by.join(', '), show(each.backlog),
       show(each.disk_bytes && Math.ceil(each.disk_bytes / 1e5) / 10, 'MB'), each.software ?? '–',
       show(each.roster_version)];
  replaceTable('devices', header, found.slice(0, MOST_ROWS).map(cells));
}

function showMine() {
  document.title = byId('title', HTMLElement).textContent = `The mine, from ${mine.gateway}`;
  showVerdict(mine.healthy, mine.summary);
  const synchronized = mine.devices.filter((each) => each.status === 'synchronized');
  const widest = synchronized.reduce((most, each) => Math.max(most, halfWidthUs(each) ?? 0), 0);
  const troubled = mine.devices.filter((each) => each.advice);
  showCards(byId('cards', HTMLElement), [
    ['synchronized', `${show(synchronized.length)} of ${show(mine.devices.length)}`],
    ['need attention', show(troubled.length)], ['widest half-width', show(widest || null, 'µs')],
    ['groups', show(mine.groups)], ['entries waiting', show(mine.backlog)]
  ]);
  byId('attention', HTMLElement).hidden = troubled.length === 0;
  replaceTable(
      'troubled', ['name', 'place', 'why'], troubled.map((each) => [each.name, each.place, each.advice]));
  showDevices();
}

showMine();
byId('find', HTMLInputElement).addEventListener('input', showDevices);
poll(() => 'mine.json', (/** @type {Mine} */ latest) => {
  mine = latest;
  showMine();
  return 'Live';
}, 2000);
