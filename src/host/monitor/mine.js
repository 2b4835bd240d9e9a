// The page of a gateway: the same as `meshtime mine`, kept up to date.

/**
 * @typedef {{device: number, name: string, place: string, status: string, half_width_ns: ?string,
 *     group: ?string, last_heard_s: ?number, flagged_by: string[], backlog: ?number, disk_bytes: ?number,
 *     software: ?string, roster_version: ?number, problems: string[], zones: string[], troubles: string,
 *     oldest_exposed_s: ?number, group_half_width_ns: ?string, role: string, position: ?number[],
 *     neighbours: number[], via: ?number, battery: string, on_the_word_of: ?string}} DeviceRow
 * @typedef {{kind: string, alarm: boolean, who: string, where: string, what: string, remedy: string,
 *     devices: string[], places: string[]}} Finding
 * @typedef {{healthy: boolean, verdict: string, summary: string, gateway: string, groups: number,
 *     records: string, oldest_exposed_s: number, findings: Finding[], devices: DeviceRow[],
 *     batteries: string, change_next: string[], alarms: Alarm[], falls: number[][]}} Mine
 */

const FIRST_ROWS = {
  alarms: 4,
  findings: 10,
  devices: 100
};
const rowsShown = {...FIRST_ROWS};
const FIRST_NAMES = 6;
const FIRST_PLACES = 3;
/** So many devices' new alarms are listed without asking. */
const FIRST_RINGING = 30;
const SETTLING_MS = 120000;
/** @type {Set<string>} The findings whose devices are all named. */
const opened = new Set();
let mine = /** @type {Mine} */ (pageData());
let alarms = mine.alarms;
/** A page that was served while the daemon gave no answer has no devices, and knows nothing. */
const knowsMine = () => mine.devices.length > 0;
let knowsAlarms = knowsMine();
let alarmsAreLive = true;
let mineIsLive = knowsMine();
let sinceMine = stopwatch();
let sinceAlarms = stopwatch();
/** @type {WeakMap<Alarm, () => number>} For those that the gateway no longer lists. */
const sinceListed = new WeakMap();
const readAlarms = new ReadAlarms();
const seenAlarms = new SeenAlarms(showAlarms);
const map = new MineMap(describeDevice);
let printing = false;
let lastWide = {at: -Infinity, summary: ''};

/** @param {DeviceRow} device */
function halfWidthUs(device) {
  return device.half_width_ns === null ? null : Number(device.half_width_ns) / 1000;
}

/** @param {DeviceRow} device */
function statusText({status, troubles}) {
  const text = troubles.includes(status) ? troubles : [status, troubles].filter(Boolean).join(', ');
  return mineIsLive ? text : `was ${text}`;
}

/** @param {DeviceRow} device */
function heardText({last_heard_s: heard, on_the_word_of: gateway}) {
  if (heard === null) return '–';
  return show(heard + (mineIsLive ? 0 : Math.round(sinceMine())), 's ago') +
      (gateway ? `, says ${gateway}` : '');
}

/** @param {DeviceRow} device */
function placeOf(device) {
  return device.place || device.zones.join('; ');
}

/** @param {DeviceRow} each */
function describeDevice(each) {
  return `${each.name}${placeOf(each) && ` (${placeOf(each)})`}: ${statusText(each)}. ` +
      `Half-width ${show(halfWidthUs(each), 'µs')}; battery ${each.battery}; ` +
      `last heard ${heardText(each)}.`;
}

/** @param {string} text */
function searchable(text) {
  return text.normalize('NFKC').toLowerCase().replace(/[\s_-]+/g, ' ').trim();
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

/** @type {(id: string, text: string) => void} */
function say(id, text) {
  morph(byId(id, HTMLElement), add(document.createElement('div'), 'p', text));
}

/**
 * @template Item
 * @param {'alarms' | 'findings' | 'devices'} id
 * @param {Item[]} items
 * @param {(parent: HTMLElement, first: Item[]) => void} fill
 * @param {number} printed How many a print must have.
 * @param {number} least How many the screen must have.
 * @returns {number} How many are left out.
 */
function showList(id, items, fill, printed, least = 0) {
  const fresh = document.createElement('div');
  const first = items.slice(0, Math.max(rowsShown[id], printing ? printed : least));
  fill(fresh, first);
  morph(byId(id, HTMLElement), fresh);
  const more = byId(`more-${id}`, HTMLButtonElement);
  more.hidden = items.length === first.length;
  more.textContent = `Show more: ${show(items.length - first.length)} follow`;
  more.onclick = () => {
    rowsShown[id] = 5 * first.length;
    showAlarms();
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
    const [names, places] = [each.devices.slice(FIRST_NAMES), each.places.slice(FIRST_PLACES)];
    const open = printing || opened.has(key);
    add(row, 'b', `${each.who || 'The mine'}${each.where && ` (${each.where})`}`);
    if (names.length || places.length) {
      const button = add(row, 'button', open ? 'Name fewer' : 'Name them all');
      button.dataset.key = 'button';
      button.onclick = () => {
        if (!opened.delete(key)) opened.add(key);
        showLists();
      };
      add(row, 'span', open ? names.join(', ') : '', 'names').dataset.key = 'names';
      add(row, 'span', open && places.length ? `Also at: ${places.join('; ')}` : '').dataset.key = 'places';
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
    'disk', 'battery', 'software', 'roster'
  ];
  /** @param {DeviceRow} each */
  const cells = (each) =>
      [each.name, placeOf(each), statusText(each), show(halfWidthUs(each), 'µs'), heardText(each),
       each.group ?? '–', each.flagged_by.join(', '), each.backlog === null ? 'unknown' : show(each.backlog),
       each.oldest_exposed_s === null ? 'unknown' : show(each.oldest_exposed_s || null, 's'),
       show(each.disk_bytes && Math.ceil(each.disk_bytes / 1e5) / 10, 'MB'), each.battery,
       each.software ?? '–', show(each.roster_version)];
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
  const listed = printing ? mine.findings : findings;
  const hidden = mine.findings.length - listed.length;
  byId('attention', HTMLElement).hidden = mine.findings.length === 0;
  byId('unfound', HTMLButtonElement).hidden = hidden === 0;
  byId('unfound', HTMLButtonElement).textContent =
      `The search hides ${show(hidden)} finding${hidden > 1 ? 's' : ''}: clear it`;
  showList('findings', listed, addFindings, listed.length);
  const rest =
      showList('devices', devices, addDevices, devices.filter((each) => each.problems.length).length);
  byId('unlisted', HTMLElement).textContent = rest ? `And ${show(rest)} with no known problem.` : '';
  map.found = wanted ? devices : [];
  map.draw();
}

/** What the reader must know of the page itself, or nothing while it is live. */
function notLiveText() {
  if (mineIsLive)
    return alarmsAreLive ? '' : 'NOT LIVE: there is no news of alarms, so a new one would not show.';
  return `NOT LIVE: no news of the mine${knowsMine() ? ` for ${ageText(sinceMine())}` : ''}.` +
      (alarmsAreLive ? '' : ' A new alarm would not show.');
}

/** @param {Alarm} alarm */
function ageOf(alarm) {
  return alarm.age_s + (sinceListed.get(alarm)?.() ?? (alarmsAreLive ? 0 : sinceAlarms()));
}

function showAlarms() {
  const isSeen = (/** @type {Alarm} */ each) => seenAlarms.ids.has(each.id);
  const fresh = repeatsLast(alarms.filter((each) => !isSeen(each)));
  const labels = countKinds(fresh);
  const leading = Math.max(labels.size, Math.min(countSources(fresh), FIRST_RINGING));
  const count = fresh.length ?
      `${fresh.length} new alarm${fresh.length > 1 ? 's' : ''}` :
      `Alarms in the last day: ${alarms.length || (knowsAlarms ? 'none' : 'unknown')}`;
  // The marks keep a label in another script from reordering the counts.
  const kinds =
      [...labels].map(([label, times]) => `\u2068${label || 'no label'}\u2069 (${times})`).join(', ');
  say('alarm-count', alarmsAreLive ? count : `${count}, but there is no news of alarms now`);
  say('not-live', notLiveText());
  say('alarm-kinds', fresh.length > 1 ? kinds : '');
  document.title =
      `${notLiveText() && 'NOT LIVE! '}${fresh.length ? `${count}! ` : ''}The mine, from ${mine.gateway}`;
  byId('alarm-box', HTMLElement).className = fresh.length ? 'ringing' : '';
  byId('seen', HTMLButtonElement).hidden = fresh.length === 0;
  /** @type {(parent: HTMLElement, first: Alarm[]) => void} */
  const fill = (parent, first) => {
    for (const each of first) addAlarm(parent, each, ageOf(each), isSeen(each), () => map.goTo(each.device));
  };
  const all = [...fresh, ...alarms.filter(isSeen)];
  const rest = showList('alarms', all, fill, fresh.length, leading);
  say('unlisted-new', moreText(fresh.slice(all.length - rest), Infinity));
  showPinned(`${count}: ${kinds}`, fresh, Math.max(FIRST_ROWS.alarms, leading), ageOf);
  readAlarms.look();
  say('unlisted-alarms', rest ? `And ${show(rest)} that were marked as seen.` : '');
  if (String(fresh.map((each) => each.id)) === String(map.alarms.map((each) => each.id))) return;
  map.alarms = fresh;
  map.draw();
}

function showBatteries() {
  say('batteries', mine.batteries);
  const next = mine.change_next.flatMap((name) => mine.devices.find((each) => each.name === name) ?? []);
  const fresh = document.createElement('div');
  if (next.length) {
    const {rows} = addTable(
        fresh, ['name', 'left', 'place'], next.map((each) => [each.name, each.battery, placeOf(each)]));
    next.forEach(
        (each, place) => rows[place + 1].cells[1].className =
            each.problems.includes('low_battery') ? 'bad' : '');
  }
  morph(byId('cells', HTMLElement), fresh);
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
  say('title', `The mine, from ${mine.gateway}`);
  byId('date', HTMLElement).textContent =
      `As of ${new Date().toLocaleString('sv', {timeZoneName: 'longOffset'})}, by this computer's clock`;
  showBanner();
  if (!knowsMine()) return showAlarms();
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
  showBatteries();
  map.show(mine);
  showAlarms();
  showLists();
}

showMine();
followWeakSpots(map);
byId('seen', HTMLButtonElement).onclick = () => {
  const read = readAlarms.ids();
  seenAlarms.mark(alarms.filter(({id}) => seenAlarms.ids.has(id) || read.has(id)));
  showAlarms();
};
followAlarms((latest) => {
  alarmsAreLive = latest !== null;
  knowsAlarms = knowsAlarms || alarmsAreLive;
  if (latest) {
    // One that the gateway no longer lists stays here until it has been seen.
    const listed = new Set(latest.map(({id}) => id));
    const dropped = alarms.filter(({id}) => !listed.has(id) && !seenAlarms.ids.has(id));
    for (const each of dropped) sinceListed.set(each, sinceListed.get(each) ?? sinceAlarms);
    [alarms, sinceAlarms] = [[...latest, ...dropped], stopwatch()];
  }
  showAlarms();
});
addEventListener('scroll', () => {
  readAlarms.keep();
  showAlarms();
});
function search() {
  Object.assign(rowsShown, FIRST_ROWS);
  showLists();
}
byId('find', HTMLInputElement).addEventListener('input', search);
byId('unfound', HTMLButtonElement).onclick = () => {
  byId('find', HTMLInputElement).value = '';
  search();
};
for (const event of ['beforeprint', 'afterprint']) {
  addEventListener(event, () => {
    printing = map.printing = event === 'beforeprint';
    showAlarms();
    showLists();
  });
}
poll(
    () => 'mine.json',
    (/** @type {Mine} */ latest) => {
      [mine, mineIsLive, sinceMine] = [latest, true, stopwatch()];
      showMine();
      return 'Live';
    },
    2000, knowsMine(),
    () => {
      mineIsLive = false;
      showAlarms();
      if (knowsMine()) showLists();
    });
