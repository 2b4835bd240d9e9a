// The page's heading and controls. Only a screenful of rows is drawn at a time, however many there are.
'use strict';

const ROWS_ON_SCREEN = 200;
const ROWS_IN_PRINT = 2000;
const MOST_MISSING = 12;

const ROOT_GLOSS =
    'A fingerprint of all that the archive held. Compare it with the one recorded at the time.';
const GLOSSES = new Map([
  ['Audit', 'A fault is proven loss, damage or contradiction. A caution is a reason for care.'],
  [
    'Authority',
    'The key that signs the mine\'s list of devices. Compare it with one from an independent source.'
  ],
  ['Sealed as root', ROOT_GLOSS], ['Cut from root', ROOT_GLOSS]
]);

const view = {
  rows: allRows,
  start: 0
};

/** @param {string} id */
function field(id) {
  return /** @type {HTMLInputElement} */ (byId(id));
}

const FILTERS = ['device', 'label', 'only'];
const ONLY_WORDS = new Map(
    [['doubt', ' in doubt'], ['caution', ' with a caution'], ['unordered', ' that are not fully ordered']]);

function eventsWords() {
  const [device, label, only] = FILTERS.map((id) => field(id).value);
  return `${count(view.rows.length)} ${view.rows.length === 1 ? 'event' : 'events'}` +
      (device ? ` from ${device}` : '') + (label ? ` with "${label}" in the label` : '') +
      (ONLY_WORDS.get(only) ?? '').replace(' are ', view.rows.length === 1 ? ' is ' : ' are ');
}

/**
 * @param {number} start
 * @param {number} most
 */
function draw(start, most) {
  const rows = view.rows.slice(start, start + most);
  drawRows(rows);
  const all = eventsWords();
  return rows.length === view.rows.length ?
      (rows.length > 1 ? `all ${all}` : all) :
                         `${count(start + 1)} to ${count(start + rows.length)} of the ${all}`;
}

/** @param {number} start */
function show(start) {
  view.start = Math.max(0, Math.min(start, view.rows.length - 1));
  byId('shown').textContent = `Showing ${draw(view.start, ROWS_ON_SCREEN)}.`;
  field('earlier').disabled = view.start === 0;
  const left = view.rows.length - view.start - ROWS_ON_SCREEN;
  field('later').disabled = left <= 0;
  byId('more').hidden = left <= 0;
  byId('more').textContent = `${count(left)} more ${left > 1 ? 'rows follow' : 'row follows'}: show the next`;
  const state =
      new URLSearchParams([...FILTERS.map((id) => [id, field(id).value]), ['start', `${view.start}`]]);
  history.replaceState(null, '', `#${state}`);
}

function filter(start = 0) {
  const [device, label, only] = FILTERS.map((id) => field(id).value);
  const ordered = only === 'unordered' ? fullyOrdered() : new Set();
  view.rows = allRows.filter((row) => !ordered.has(row))
                  .filter(
                      (row) => (!device || row.name === device) &&
                          row.label.toLowerCase().includes(label.toLowerCase()) &&
                          (only !== 'doubt' || row.doubt) && (only !== 'caution' || row.cell('caution')));
  const sound = new SoundRows(view.rows);
  byId('first').textContent = `This page lists ${eventsWords()}. ${firstWords(sound)}`;
  byId('unordered').textContent =
      [sound.rows.length > 1 ? unorderedWords(sound) : '', hiddenWords(view.rows, sound)].join(' ').trim();
  show(start);
}

/** The address holds the filters, so that they outlast Back and a reload. */
function restore() {
  const state = new URLSearchParams(location.hash.slice(1));
  for (const id of FILTERS) field(id).value = state.get(id) ?? '';
  filter(Number(state.get('start')) || 0);
}

/**
 * A time as the page or the CSV prints it, in the page's zone: its date, if it has one, and the rest.
 * @param {string} text
 */
function readTime(text) {
  const OFFSET = /(Z|[+-]\d\d:\d\d)$/;
  const dated = /\d{4}-\d\d-\d\d/.exec(text)?.[0];
  const clock = /(\d\d?):(\d\d)(:\d\d(?:[.,]\d+)?)? ?(Z|[+-]\d\d:\d\d)?/.exec(text);
  if (!clock) return dated ? [dated, ''] : null;
  const [minute, rest] = [`${clock[1].padStart(2, '0')}:${clock[2]}`, (clock[3] ?? '').replace(',', '.')];
  const known = [
    ...view.rows.slice(view.start, view.start + ROWS_ON_SCREEN).map((row) => row.time),
    ...data.facts.map(([, value]) => value), data.zone === 'UTC' ? 'Z' : data.zone
  ];
  const own = known.map((each) => OFFSET.exec(each)?.[0]).find(Boolean);
  const day = dated ?? '2000-01-02';
  const shift =
      own && clock[4] ? Date.parse(`${day}T00:00${clock[4]}`) - Date.parse(`${day}T00:00${own}`) : 0;
  const moved = new Date(Date.parse(`${day}T${minute}Z`) + shift).toJSON();
  return moved ? [dated ? moved.slice(0, 10) : '', moved.slice(11, 16) + rest] : null;
}

function jump() {
  const typed = readTime(field('time').value);
  if (!typed) {
    byId('shown').textContent =
        'Type a time as this page shows them, such as 08:04:23.5 or 2027-01-15 08:04.';
    return;
  }
  const [date, clock] = typed;
  const wanted = `${date || (view.rows[view.start]?.time || view.rows[0]?.time || '').slice(0, 10)}T${clock}`;
  const index =
      [
        (/** @type {Row} */ row) => row.time.startsWith(wanted),
        (/** @type {Row} */ row) => !date && clock.length > 8 && row.time.startsWith(clock, 11),
        (/** @type {Row} */ row) => row.time >= wanted
      ].map((fits) => view.rows.findIndex(fits))
          .find((found) => found >= 0);
  if (index === undefined) {
    byId('shown').textContent = `No event here is at or after ${wanted.replace('T', ' ')}.`;
    return;
  }
  show(index - 3);
  const line = byId(`row${view.rows[index].number}`);
  line.classList.add('found');
  line.scrollIntoView();
}

/** How far UTC may be from the times that are not called UTC, where anything is known of it. */
function utcWords() {
  const offsets = allRows.flatMap(
      ({utc, doubt, noLaterThan, at, spans: {truth}}) => truth && !utc && !doubt && !noLaterThan ?
          [[Number(truth.from - at), Number(truth.from - at) + truth.width]] :
          []);
  if (!offsets.length) return '';
  const [least, most] = offsets.reduce((a, b) => [Math.min(a[0], b[0]), Math.max(a[1], b[1])]);
  const signed = (/** @type {number} */ ns, /** @type {boolean} */ up) =>
      (ns < 0 ? '−' : '+') + duration(Math.abs(ns), up === ns < 0 ? Math.floor : Math.ceil);
  return `No feed held the mine's clock to UTC for ${
      count(offsets.length)} of these events. For UTC, add between ${signed(least, false)} and ${
      signed(most, true)} to any of their times. That does not affect their order, or the gaps between them.`;
}

function drawHeading() {
  byId('utc').textContent = utcWords();
  for (const [name, value] of data.facts) {
    const gloss = element('small', '', GLOSSES.get(name) ?? '');
    byId('facts').append(element('dt', '', name), element('dd', '', value, gloss));
  }
  const doubted = allRows.filter((row) => row.doubt).length;
  // Every device has one, so they come last.
  const isOpenTail = (/** @type {string} */ line) => line.includes('it may have recorded more than was read');
  const timeless = allRows.filter((row) => !row.time).length;
  const weakRows = allRows.filter((row) => row.time && !row.doubt && isWeaklyWitnessed(row));
  const unsurveyed = weakRows.filter(isWitnessedInTime).length;
  const weak = weakRows.length - unsurveyed;
  const items = [
    doubted ? `Events whose time is in doubt: ${count(doubted)}. Each row says why.` : '',
    weak ? `Events that two neighbours did not witness within five seconds: ${count(weak)}.` : '',
    unsurveyed ? `Events whose witnesses no survey shows to have been neighbours: ${count(unsurveyed)}.` : '',
    timeless ? `Events with no time: ${count(timeless)}. They are listed last.` : '',
    ...data.missing.filter((line) => !isOpenTail(line)), ...data.missing.filter(isOpenTail)
  ].filter(Boolean).map((text) => element('li', '', text));
  const rest = items.splice(MOST_MISSING);
  if (rest.length) {
    const list = element('ul', '');
    for (const item of rest) list.append(item);
    items.push(element(
        'li', '', element('details', '', element('summary', '', `${count(rest.length)} more`), list)));
  }
  byId('missing').append(
      ...(items.length ? items : [element('li', '', 'Nothing that the archive knows of.')]));
  // By name, as two devices may have had one number before their rosters were merged.
  const devices = [...new Set(allRows.map((row) => row.name))].map((name) => new Option(name, name));
  byId('device').append(...devices.sort((a, b) => a.text.localeCompare(b.text, 'en', {numeric: true})));
}

drawHeading();
markOverlaps();
restore();
addEventListener('hashchange', restore);
for (const id of FILTERS) byId(id).addEventListener(id === 'label' ? 'input' : 'change', () => filter());
byId('more').addEventListener('click', () => {
  show(view.start + ROWS_ON_SCREEN);
  byId('shown').scrollIntoView();
});
byId('earlier').addEventListener('click', () => show(view.start - ROWS_ON_SCREEN));
byId('later').addEventListener('click', () => show(view.start + ROWS_ON_SCREEN));
byId('controls').addEventListener('submit', (event) => {
  event.preventDefault();
  jump();
});
addEventListener('beforeprint', () => {
  const start = view.rows.length > ROWS_IN_PRINT ? view.start : 0;
  byId('printed').textContent = `Printed here: ${draw(start, ROWS_IN_PRINT)}.`;
  for (const details of document.querySelectorAll('details')) details.open = true;
});
addEventListener('afterprint', () => show(view.start));
