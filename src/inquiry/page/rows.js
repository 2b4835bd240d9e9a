// The timeline's data, and the words for it.
'use strict';

/** @typedef {[string, number]|null} Edges The earliest instant in nanoseconds, and the width. */
/**
 * @typedef {[string, string, string, number, boolean, Edges, Edges, string, number, number, number,
 *     [number, number]|null, boolean, boolean, string, string, number, number|null]} Fields
 * @typedef {ReturnType<typeof toRow>} Row
 */

/**
 * @param {string} id
 * @return {HTMLElement}
 */
function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node|string)[]} children
 */
function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

/**
 * @param {Fields} fields
 * @param {number} index
 */
function toRow(fields, index) {
  const [id, label, time, halfWidth, utc, tight, outer, group, era, afterAll, after, gap, ...rest] = fields;
  const [noted, doubt, caution, place, witnesses, within] = rest;
  const device = id.slice(0, id.indexOf('-'));
  const order = {afterAll, after, gap};
  return {
    number: index + 1,
    id,
    device,
    label,
    time,
    halfWidth,
    utc,
    tight,
    outer,
    group,
    era,
    order,
    noted,
    doubt,
    caution,
    place,
    witnesses,
    within
  };
}

/**
 * @type {{zone: string, facts: [string, string][], missing: string[],
 *     devices: Record<string, string>, rows: Fields[]}}
 */
const data = JSON.parse(byId('data').textContent ?? '');
const allRows = data.rows.map(toRow);
const USUAL_DELAY_NS = 5e9;
const firstInDoubt = allRows.find((row) => row.doubt)?.number ?? Infinity;

/** @param {number} number */
function count(number) {
  return number.toLocaleString('en');
}

/** @param {string} device */
function deviceName(device) {
  return data.devices[device] || `device ${device}`;
}

/**
 * @param {number} ns Not negative.
 * @param {(value: number) => number} round
 */
function duration(ns, round) {
  const [size, unit] = ns < 1e6 ? [1e3, 'µs'] : ns < 1e9 ? [1e6, 'ms'] : [1e9, 's'];
  return `${count(round(ns / (size / 100)) / 100)} ${unit}`;
}

/** @param {Row} row */
function gapWords(row) {
  if (!row.order.gap) return '';
  const [least, most] = row.order.gap;
  const above = `row ${count(row.number - 1)}`;
  if (least > 0) return `${duration(least, Math.floor)} to ${duration(most, Math.ceil)} after ${above}`;
  if (most < 0) return `${duration(-most, Math.floor)} to ${duration(-least, Math.ceil)} before ${above}`;
  return `From ${duration(-least, Math.ceil)} before ${above} to ${duration(most, Math.ceil)} after it`;
}

/** @param {Row} row */
function orderWords(row) {
  const {afterAll, after} = row.order;
  if (row.doubt) return 'None: its time is in doubt.';
  if (!after) return row.time ? 'Could have been the first.' : 'None against other devices: it has no time.';
  if (!afterAll) return `After row ${count(after)}. It may have come before other rows above.`;
  const all = afterAll === 1 ? 'row 1' :
      afterAll === 2         ? 'rows 1 and 2' :
                               `all of rows 1 to ${count(afterAll)}`;
  const but = firstInDoubt < afterAll ? ', except any in doubt' : '';
  return `After ${all}${but}${after > afterAll ? `, and after row ${count(after)}` : ''}.`;
}

/** @param {Row} row */
function witnessWords(row) {
  const who = row.witnesses ? `${row.witnesses} ${row.witnesses > 1 ? 'witnesses' : 'witness only'}` :
                              'Its own device\'s word';
  return row.within === null ? who : `${who}; seen within ${duration(row.within, Math.ceil)}`;
}

/** @param {Row} row */
function isWeaklyWitnessed(row) {
  return row.witnesses < 2 || row.within === null || row.within > USUAL_DELAY_NS;
}

/**
 * Which of some rows could have been the first of them.
 * @param {Row[]} rows
 */
function firstWords(rows) {
  const sound = rows.filter((row) => !row.doubt && row.time);
  const numbers = new Set(sound.map((row) => row.number));
  const firsts = sound.filter(({order}) => order.afterAll < sound[0].number && !numbers.has(order.after));
  if (!sound.length) return rows.length ? 'None of them has a time that can be relied on.' : '';
  const name = (/** @type {Row} */ row) =>
      `row ${count(row.number)} (${row.label ? `"${row.label}", ` : ''}${deviceName(row.device)})`;
  const unplaced = rows.length - sound.length;
  const named = firsts.slice(0, 12).map(name).join(', ') + (firsts.length > 12 ? ', and others' : '');
  return [
    unplaced ? `Of the ${count(sound.length)} with a time that can be relied on,` : 'Of these,',
    firsts.length === 1 ?
        `the first was ${named}.` :
        `the first was one of these ${count(firsts.length)}, and the records cannot tell which: ${named}.`,
    firsts.some(isWeaklyWitnessed) ?
        'That rests partly on one device\'s word: see the witnesses on those rows.' :
        '',
    unplaced ? `Any event that is in doubt or has no time may have been earlier (${count(unplaced)} here).` :
               ''
  ].filter(Boolean)
      .join(' ');
}
