// The timeline's data, and the words for it.
'use strict';

/** @typedef {{from: bigint, width: number}} Span In nanoseconds. */
/** @typedef {{first: number, last: number, exact: boolean}} Run Of rows. */
/** @typedef {ReturnType<typeof toRow>} Row */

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
 * The columns are those of the CSV timeline.
 * @type {{zone: string, facts: [string, string][], missing: string[], columns: string[], rows: string[][]}}
 */
const data = JSON.parse(byId('data').textContent ?? '');
const columnAt = new Map(data.columns.map((name, index) => [name, index]));

/** @param {string} text */
function toRun(text) {
  const [first, last] = text.split('..').map((number) => parseInt(number, 10));
  return {first, last: last ?? first, exact: !text.endsWith('?')};
}

/**
 * @param {string[]} cells
 * @param {number} index
 */
function toRow(cells, index) {
  const cell = (/** @type {string} */ name) => cells[columnAt.get(name) ?? -1];
  const span = (/** @type {string} */ scale) => {
    const [earliest, latest] = [cell(`${scale}earliest_ns`), cell(`${scale}latest_ns`)];
    return earliest ? {from: BigInt(earliest), width: Number(BigInt(latest) - BigInt(earliest))} : null;
  };
  const [mine, ofGroup, truth, hindsight] = ['', 'group_', 'true_', 'hindsight_'].map(span);
  const outer = mine ?? truth ?? ofGroup;
  const tight = [ofGroup, hindsight].reduce(
      (best, next) => best && next && next.width < best.width ? next : best, outer);
  const halfWidth = Number(cell('half_width_ns'));
  return {
    number: index + 1,
    cell,
    name: cell('name') || `device ${cell('id').split('-')[0]}`,
    label: cell('label'),
    // With no range it is an estimate, which the row's caution gives.
    time: outer ? cell('time') : '',
    halfWidth,
    spans: {mine, ofGroup, truth, hindsight},
    at: BigInt(cell('time_ns')),
    /** The range that its time is in. */
    shown: outer,
    /** Its stamp may be a retry, so its event may have come any time sooner. */
    noLaterThan: cell('no_later_than') === '1',
    utc: /(Z|[+-]\d\d:\d\d)$/.test(cell('time')),
    tight,
    outer: tight === outer ? null : outer,
    era: Number(cell('era')),
    after: Number(cell('surely_after_row')),
    unordered: cell('unordered_with').split(' ').filter(Boolean).map(toRun),
    doubt: cell('in_doubt') === '1',
    overlaps: false,
  };
}

const allRows = data.rows.map(toRow);
const USUAL_DELAY_NS = 5e9;
const MOST_RUNS = 16;
/** For each row, the last with a time whose unordered rows reach up as far as it. */
const lastOpenWith = new Uint32Array(allRows.length + 1);
for (const row of allRows) {
  if (row.time && row.unordered.length) lastOpenWith[row.unordered[0].first] = row.number;
}
lastOpenWith.forEach((last, number) => lastOpenWith[number] = Math.max(last, lastOpenWith[number - 1] ?? 0));
const firstInDoubt = allRows.find((row) => row.doubt)?.number ?? Infinity;

/** @param {number} number */
function count(number) {
  return number.toLocaleString('en');
}

/**
 * @param {number} ns Not negative.
 * @param {(value: number) => number} round
 */
function duration(ns, round) {
  const [size, unit] = ns < 1e6 ? [1e3, 'µs'] : ns < 1e9 ? [1e6, 'ms'] : [1e9, 's'];
  return `${count(round(ns / (size / 100)) / 100)} ${unit}`;
}

const BASIS_WORDS = new Map([
  ['counter', 'their device\'s counter'], ['group', 'their group\'s clock'], ['mine-wide', 'the mine clock'],
  ['true time', 'true time'], ['notes', 'their devices\' counters and later answers'],
  ['calendars', 'calendars that ran through a blackout, unless they were set']
]);

/**
 * @param {Row} row
 * @param {string} prefix Of the two columns.
 */
function spanWords(row, prefix) {
  const [least, most] = [Number(row.cell(`${prefix}_least_ns`)), Number(row.cell(`${prefix}_most_ns`))];
  const above = `row ${count(row.number - 1)}`;
  if (least > 0) return `${duration(least, Math.floor)} to ${duration(most, Math.ceil)} after ${above}`;
  if (most < 0) return `${duration(-most, Math.floor)} to ${duration(-least, Math.ceil)} before ${above}`;
  return `From ${duration(-least, Math.ceil)} before ${above} to ${duration(most, Math.ceil)} after it`;
}

/** @param {Row} row */
function gapWords(row) {
  const sentences = [];
  if (row.cell('basis'))
    sentences.push(`${spanWords(row, 'gap')}, by ${BASIS_WORDS.get(row.cell('basis'))}.`);
  if (row.cell('order_witnessed') === '1') sentences.push('Witnesses bear out that order.');
  if (row.cell('with_trails_most_ns'))
    sentences.push(`${spanWords(row, 'with_trails')}, if nobody has forged the devices' trails.`);
  return sentences.join(' ');
}

/** @param {Run[]} runs */
function runWords(runs) {
  const each = runs.map(({first, last}) => count(first) + (last > first ? ` to ${count(last)}` : ''));
  return `${runs.length > 1 || runs[0].last > runs[0].first ? 'rows' : 'row'} ${each.join(', ')}`;
}

/**
 * The rows below that are not shown to have come after it. Their own words say so, but a filter may hide
 * them.
 * @param {Row} row
 */
function openBelow(row) {
  /** @type {Run[]} */
  const runs = [];
  for (const {number, unordered} of allRows.slice(row.number, lastOpenWith[row.number])) {
    if (!unordered.some(({first, last}) => first <= row.number && row.number <= last)) continue;
    const last = runs[runs.length - 1];
    if (last?.last === number - 1) {
      last.last = number;
    } else {
      runs.push({first: number, last: number, exact: false});
    }
  }
  return runs;
}

/** @param {Row} row */
function belowWords(row) {
  const runs = row.doubt || !row.time ? [] : openBelow(row);
  if (!runs.length) return '';
  return `Not shown to be before ${runWords(runs.slice(0, MOST_RUNS))}${
      runs.length > MOST_RUNS ? ', and others' : ''}.`;
}

/** @param {Row} row */
function orderWords(row) {
  if (row.doubt) return 'None: its time is in doubt.';
  if (!row.time)
    return row.after ? `After row ${count(row.after)}. It has no time.` : 'None: it has no time.';
  const [exact, rough] = [true, false].map((wanted) => row.unordered.filter((run) => run.exact === wanted));
  const others = `After ${row.unordered.length ? 'all other' : 'all'} rows above` +
      (firstInDoubt < row.number ? ', except any in doubt.' : '.');
  return [
    exact.length ? `Cannot be ordered against ${runWords(exact)}.` : '',
    rough.length ? `Not shown to be after ${runWords(rough)}.` : '',
    !row.after                 ? 'Could have been the first.' :
        row.after > row.number ? `After row ${count(row.after)}.` :
                                 others
  ].filter(Boolean)
      .join(' ');
}

/**
 * What is left of its order against the rows below, if its device lied.
 * @param {Row} row
 */
function trustWords(row) {
  const held = Number(row.cell('witnessed_before_row'));
  if (row.doubt || !row.time || row.number === allRows.length) return '';
  if (!held) return 'Any order that the rows below give against it is its device\'s word.';
  const word =
      held > row.number + 1 ? ' Any order that nearer rows give against it is its device\'s word.' : '';
  return `Witnesses held its record before row ${count(held)}.${word}`;
}

/** @param {Row} row */
function witnessWords(row) {
  const [witnesses, within] = [Number(row.cell('witnesses')), row.cell('witnessed_within_ns')];
  const who =
      witnesses ? `${witnesses} ${witnesses > 1 ? 'witnesses' : 'witness only'}` : 'Its own device\'s word';
  return within ? `${who}; seen within ${duration(Number(within), Math.ceil)}` : who;
}

/** @param {Row} row */
function isWitnessedInTime(row) {
  return Number(row.cell('witnesses')) > 1 &&
      Number(row.cell('witnessed_within_ns') || Infinity) <= USUAL_DELAY_NS;
}

/** @param {Row} row */
function isWeaklyWitnessed(row) {
  return row.cell('issuers_word') === '1' ||
      Number(row.cell('witnessed_within_ns') || Infinity) > USUAL_DELAY_NS;
}
