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

function eventsWords() {
  const [device, label] = [field('device').value, field('label').value];
  return `${count(view.rows.length)} ${view.rows.length === 1 ? 'event' : 'events'}` +
      (device ? ` from ${deviceName(device)}` : '') + (label ? ` with "${label}" in the label` : '');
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
      `all ${all}` :
      `${count(start + 1)} to ${count(start + rows.length)} of the ${all}`;
}

/** @param {number} start */
function show(start) {
  view.start = Math.max(0, Math.min(start, view.rows.length - 1));
  byId('shown').textContent = `Showing ${draw(view.start, ROWS_ON_SCREEN)}.`;
  field('earlier').disabled = view.start === 0;
  field('later').disabled = view.start + ROWS_ON_SCREEN >= view.rows.length;
}

function filter() {
  const [device, label] = [field('device').value, field('label').value.toLowerCase()];
  view.rows =
      allRows.filter((row) => (!device || row.device === device) && row.label.toLowerCase().includes(label));
  const unseen =
      data.missing.length ? ' Anything that is listed above as missing may also have been earlier.' : '';
  byId('first').textContent =
      `This page lists ${eventsWords()}. ${firstWords(view.rows)}${view.rows.length ? unseen : ''}`;
  show(0);
}

function jump() {
  const typed = /^(\d{4}-\d\d-\d\d)?[T ]?(\d\d?:\d\d(?::\d\d(?:\.\d+)?)?)?$/.exec(field('time').value.trim());
  if (!typed || !typed[0]) {
    byId('shown').textContent =
        'Type a time as this page shows them, such as 08:04:23.5 or 2027-01-15 08:04.';
    return;
  }
  const date = typed[1] ?? (view.rows[view.start]?.time || view.rows[0]?.time || '').slice(0, 10);
  const wanted = `${date}T${(typed[2] ?? '').replace(/^\d:/, '0$&')}`;
  const index = view.rows.findIndex((row) => row.time >= wanted);
  if (index < 0) {
    byId('shown').textContent = `No event here is at or after ${wanted.replace('T', ' ')}.`;
    return;
  }
  show(index - 3);
  const line = byId(`row${view.rows[index].number}`);
  line.classList.add('found');
  line.scrollIntoView();
}

function drawHeading() {
  for (const [name, value] of data.facts) {
    const gloss = element('small', '', GLOSSES.get(name) ?? '');
    byId('facts').append(element('dt', '', name), element('dd', '', value, gloss));
  }
  const doubted = allRows.filter((row) => row.doubt).length;
  const timeless = allRows.filter((row) => !row.time).length;
  const weak = allRows.filter((row) => row.time && !row.doubt && isWeaklyWitnessed(row)).length;
  const items = [
    doubted ? `Events whose time is in doubt: ${count(doubted)}. Each row says why.` : '',
    weak ? `Events that two neighbours did not witness within five seconds: ${count(weak)}.` : '',
    timeless ? `Events with no time: ${count(timeless)}. They are listed last.` : '', ...data.missing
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
  const devices = Object.keys(data.devices).map((device) => new Option(deviceName(device), device));
  byId('device').append(...devices.sort((a, b) => a.text.localeCompare(b.text, 'en', {numeric: true})));
}

drawHeading();
filter();
byId('device').addEventListener('change', filter);
byId('label').addEventListener('input', filter);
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
