// Draws some of the rows.
'use strict';

/** @type {Map<string, number>} */
const groupNumbers = new Map();
for (const group of allRows.map((row) => row.cell('group'))) {
  if (group && !groupNumbers.has(group)) groupNumbers.set(group, groupNumbers.size + 1);
}

/** Marks each row whose range, as it is printed, overlaps another's. */
function markOverlaps() {
  const printed = allRows.flatMap((row) => {
    if (!row.shown || row.doubt) return [];
    const reach = BigInt(row.halfWidth + 2000 + Math.ceil(row.halfWidth / 100));
    return [{row, from: row.at - reach, to: row.at + reach}];
  });
  printed.sort((a, b) => Number(a.from - b.from));
  let longest = printed[0];
  for (const next of printed.slice(1)) {
    if (next.from <= longest.to) next.row.overlaps = longest.row.overlaps = true;
    if (next.to > longest.to) longest = next;
  }
}

/**
 * To the microsecond. The digits that are left off are added to the range.
 * @param {Row} row
 * @param {Span} span
 */
function rangeWords(row, span) {
  const nanos = BigInt(row.time.slice(20, 29)) + span.from + BigInt(Math.floor(span.width / 2)) - row.at;
  const fraction = (nanos % 1000000000n + 1000000000n) % 1000000000n;
  const seconds = Number((nanos - fraction) / 1000000000n);
  const whole = seconds ?
      new Date(Date.parse(`${row.time.slice(0, 17)}00Z`) + 1000 * (Number(row.time.slice(17, 19)) + seconds))
          .toISOString() :
      row.time;
  const within = duration(Math.ceil(span.width / 2) + Number(fraction % 1000n), Math.ceil);
  return [
    `${whole.slice(11, 19)}.${String(fraction / 1000n).padStart(6, '0')}`,
    ` ±\u00a0${within.replace(' ', '\u00a0')}`
  ];
}

/**
 * Where printed ranges overlap, an order may rest on the row's other ranges, so those are shown too.
 * @param {Row} row
 */
function timeCell(row) {
  if (!row.shown) return element('td', 'time', 'No time is known');
  const {mine, ofGroup, truth, hindsight} = row.spans;
  const clocks = new Map([
    [mine, 'mine clock'], [hindsight, 'hindsight clock'], [truth, 'true time'],
    [ofGroup, `group ${groupNumbers.get(row.cell('group'))}'s clock`]
  ]);
  const scale = row.doubt ? 'as claimed' : row.utc ? data.zone : `${clocks.get(row.shown)}, not UTC`;
  const date = `${row.time.slice(0, 10)}, ${scale}${row.era ? `, era ${row.era}` : ''}`;
  const [time, within] = rangeWords(row, {from: row.at - BigInt(row.halfWidth), width: 2 * row.halfWidth});
  const others = [...clocks].flatMap(
      ([span, clock]) =>
          row.overlaps && span && (span.from !== row.shown?.from || span.width !== row.shown.width) ?
          [element('small', 'other', ...rangeWords(row, span), `, ${clock}`)] :
          []);
  return element(
      'td', 'time', row.noLaterThan ? 'No later than ' : '', element('b', '', time), within,
      element('small', '', date + (row.cell('reconciled') === '1' ? ', narrowed later' : '')), ...others);
}

/**
 * Turns escapes back into their characters, if all of it is UTF-8 and they are safe to show. A tab or a line
 * break is a space. A backslash stays escaped only where it could be taken for an escape.
 * @param {string} escaped
 */
function readable(escaped) {
  try {
    return escaped
        .replace(
            /(\\x[89a-f][0-9a-f])+/g,
            (run) => {
              const text = decodeURIComponent(run.replace(/\\x/g, '%'));
              return /[\p{C}\p{Zl}\p{Zp}]/u.test(text) ? run : text;
            })
        .replace(/(\\x0[9ad])+/g, ' ')
        .replace(/\\x5c(?!x[0-9a-f]{2})/g, '\\')
        .trim();
  } catch {
    return escaped;
  }
}

/** @param {Row} row */
function cargo(row) {
  const lines = row.cell('urgent') === '1' ? ['Urgent'] : [];
  if (row.cell('data_text')) lines.push(`Data: ${readable(row.cell('data_text'))}`);
  return lines.map((line) => element('small', '', line));
}

/**
 * @param {Row} row
 * @param {Axis|null} axis
 */
function drawRow(row, axis) {
  const group = row.tight && row.tight === row.spans.ofGroup && groupNumbers.size > 1 ?
      [element('small', '', `group ${groupNumbers.get(row.cell('group'))}`)] :
      row.tight && row.tight === row.spans.hindsight ? [element('small', '', 'hindsight clock')] :
                                                       [];
  const line = element(
      'tr', row.doubt ? 'row doubt' : 'row', element('td', '', count(row.number)), timeCell(row),
      element(
          'td', 'event', row.label ? element('bdi', '', row.label) : 'No label', ...cargo(row),
          element('small', '', row.cell('id')),
          element('small', isWeaklyWitnessed(row) ? 'weak' : '', witnessWords(row))),
      element('td', 'device', row.name, element('small', '', row.cell('place')), ...group),
      element(
          'td', 'order', `${orderWords(row)} ${belowWords(row)}`.trim(), element('small', '', gapWords(row)),
          element('small', '', trustWords(row))),
      element('td', 'chart', axis?.draw(row) ?? ''));
  line.id = `row${row.number}`;
  if (!row.cell('caution')) return [line];
  // A caution starts with the audit's name for the finding.
  const [, kind, why] = /^(?:([a-z ]+): )?(.*)$/s.exec(row.cell('caution')) ?? [];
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
