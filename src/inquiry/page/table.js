// Draws some of the rows.
'use strict';

/** @type {Map<string, number>} */
const groupNumbers = new Map();
for (const {group} of allRows) {
  if (group && !groupNumbers.has(group)) groupNumbers.set(group, groupNumbers.size + 1);
}

/** @param {Row} row */
function timeCell(row) {
  if (!row.time) return element('td', 'time', 'No time is known');
  const clock = row.group && !row.outer ? 'its group\'s clock' : 'mine clock';
  const scale = row.doubt ? 'as claimed' : row.utc ? data.zone : `${clock}, not UTC`;
  const date = `${row.time.slice(0, 10)}, ${scale}${row.era ? `, era ${row.era}` : ''}`;
  // The digits that are left off are added to the range.
  const within = ` ± ${duration(row.halfWidth + Number(row.time.slice(26, 29)), Math.ceil)}`.replace(
      /(?!^) /g, '\u00a0');
  return element(
      'td', 'time', element('b', '', row.time.slice(11, 26)), within,
      element('small', '', date + (row.noted ? ', narrowed later' : '')));
}

/**
 * @param {Row} row
 * @param {Axis|null} axis
 */
function drawRow(row, axis) {
  const group = row.group && groupNumbers.size > 1 ?
      [element('small', '', `group ${groupNumbers.get(row.group)}`)] :
      [];
  const line = element(
      'tr', row.doubt ? 'row doubt' : 'row', element('td', '', count(row.number)), timeCell(row),
      element(
          'td', 'event', row.label ? element('bdi', '', row.label) : 'No label', element('small', '', row.id),
          element('small', isWeaklyWitnessed(row) ? 'weak' : '', witnessWords(row))),
      element('td', 'device', deviceName(row.device), element('small', '', row.place), ...group),
      element('td', 'order', orderWords(row), element('small', '', gapWords(row))),
      element('td', 'chart', axis?.draw(row) ?? ''));
  line.id = `row${row.number}`;
  if (!row.caution) return [line];
  // A caution starts with the audit's name for the finding.
  const [, kind, why] = /^(?:([a-z ]+): )?(.*)$/s.exec(row.caution) ?? [];
  const title = `${row.doubt ? 'In doubt' : 'Caution'}${kind ? ` (${kind})` : ''}: `;
  const caution = element('td', '', element('b', '', title), `${why}.`);
  caution.setAttribute('colspan', '6');
  return [line, element('tr', 'caution', caution)];
}

/** @param {Row[]} rows */
function drawRows(rows) {
  const table = byId('rows');
  for (const body of table.querySelectorAll('tbody')) body.remove();
  for (const cluster of clustersOf(rows)) {
    const first = cluster.rows[0];
    const axis = first.tight ? new Axis(cluster) : null;
    const title = element(
        'th', '',
        axis ? `The picture's scale for the rows below: 0 is the time of row ${count(first.number)}` :
               'No time is known');
    title.setAttribute('colspan', '5');
    const body = table.appendChild(element('tbody', ''));
    body.append(element('tr', 'axis', title, element('th', '', axis?.plot(true) ?? '')));
    for (const row of cluster.rows) body.append(...drawRow(row, axis));
  }
}
