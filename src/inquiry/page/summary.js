// What can be said of some of the rows, taken together.
'use strict';

const MOST_NAMED = 12;

/** The rows among some that have a time that can be relied on. */
class SoundRows {
  /** @param {Row[]} rows */
  constructor(rows) {
    this.rows = rows.filter((row) => !row.doubt && row.time);
    this.unplaced = rows.length - this.rows.length;
    /** How many of them are among the first so many rows of all. */
    this.upTo = new Uint32Array(allRows.length + 1);
    for (const row of this.rows) this.upTo[row.number] = 1;
    for (let number = 1; number <= allRows.length; ++number) this.upTo[number] += this.upTo[number - 1];
  }

  /** @param {Run[]} runs */
  countIn(runs) {
    return runs.reduce((sum, {first, last}) => sum + this.upTo[last] - this.upTo[first - 1], 0);
  }

  /** @param {Row} row */
  couldBeFirst(row) {
    const afterOne = [row.after, Number(row.cell('after_own_row'))].some(
        (number) => this.upTo[number] > this.upTo[number - 1]);
    return !afterOne && this.countIn(row.unordered) === this.upTo[row.number - 1];
  }

  /** Those that are not ordered against some other of them. */
  unordered() {
    const opened = new Int32Array(allRows.length + 2);
    for (const {first, last} of this.rows.flatMap((row) => row.unordered)) {
      ++opened[first];
      --opened[last + 1];
    }
    for (let number = 1; number <= allRows.length; ++number) opened[number] += opened[number - 1];
    return this.rows.filter((row) => opened[row.number] > 0 || this.countIn(row.unordered) > 0);
  }
}

/** A row that is in doubt, or has no time, is ordered against nothing. */
function fullyOrdered() {
  const sound = new SoundRows(allRows);
  const ordered = new Set(sound.rows);
  for (const row of sound.unordered()) ordered.delete(row);
  return ordered;
}

/** @param {Row} row */
function rowName(row) {
  return `row ${count(row.number)} (${row.label ? `"${row.label}", ` : ''}${row.name})`;
}

/** @param {SoundRows} sound */
function firstWords(sound) {
  if (!sound.rows.length) return sound.unplaced ? 'None of them has a time that can be relied on.' : '';
  const firsts = sound.rows.filter((row) => sound.couldBeFirst(row));
  const named = firsts.slice(0, MOST_NAMED).map(rowName).join(', ') +
      (firsts.length > MOST_NAMED ? ', and others' : '');
  const rough = firsts.some((row) => sound.countIn(row.unordered.filter((run) => !run.exact)));
  const tie = rough ? 'though `meshtime compare` may rule some out' : 'and the records cannot tell which';
  const onItsWord = (/** @type {Row} */ row) => {
    const held = Number(row.cell('witnessed_before_row')) || allRows.length + 1;
    return sound.upTo[held - 1] > Math.max(firsts.length, sound.upTo[row.number]);
  };
  return [
    sound.unplaced ? `Of the ${count(sound.rows.length)} with a time that can be relied on,` : 'Of these,',
    firsts.length === 1 ? `the first was ${named}.` :
                          `the first was one of these ${count(firsts.length)}, ${tie}: ${named}.`,
    firsts.some((row) => isWeaklyWitnessed(row) || onItsWord(row)) ?
        'That rests partly on one device\'s word, as no two surveyed neighbours held its record in time.' :
        '',
    sound.unplaced ?
        `Any event that is in doubt or has no time may have been earlier (${count(sound.unplaced)} here).` :
        '',
    data.missing.length ? 'An event that is not listed may have come first: see what is missing, above.' : ''
  ].filter(Boolean)
      .join(' ');
}

/**
 * The first few pairs, of a row below and one in its runs above, and how many there are.
 * @param {SoundRows} below
 * @param {SoundRows} above
 * @param {(run: Run) => boolean} counts
 */
function openPairs(below, above, counts) {
  /** @type {[Row, Row][]} */
  const named = [];
  let pairs = 0;
  for (const row of below.rows) {
    const runs = row.unordered.filter(counts);
    pairs += above.countIn(runs);
    for (const {first, last} of named.length < MOST_NAMED ? runs : []) {
      for (const other of above.rows.slice(above.upTo[first - 1], above.upTo[last])
               .slice(0, MOST_NAMED - named.length))
        named.push([other, row]);
    }
  }
  return {named, pairs};
}

/** @param {SoundRows} sound */
function unorderedWords(sound) {
  const {named: first, pairs} = openPairs(sound, sound, (run) => run.exact);
  const named = first.map((pair) => pair.map((row) => count(row.number)).join(' and '));
  const rough = sound.rows.some((row) => sound.countIn(row.unordered.filter((run) => !run.exact)));
  const more = pairs > named.length ? '; and others, which their rows name' : '';
  const words = pairs ?
      `${count(pairs)} ${pairs > 1 ? 'pairs' : 'pair'} cannot be ordered: rows ${named.join('; ')}${more}.` :
      '';
  if (rough) return `${words} Some rows were not compared with all above them, and say so.`;
  return words || 'Every event here with a time that can be relied on is ordered against every other here.';
}

/**
 * What a filter hides of the order.
 * @param {Row[]} rows Those that it shows.
 * @param {SoundRows} sound
 */
function hiddenWords(rows, sound) {
  const shown = new Set(sound.rows);
  const hidden = new SoundRows(allRows.filter((row) => !shown.has(row)));
  const sides = [openPairs(sound, hidden, () => true), openPairs(hidden, sound, () => true)];
  const pairs = sides[0].pairs + sides[1].pairs;
  const named =
      sides.flatMap((side) => side.named).sort((a, b) => a[0].number - b[0].number).slice(0, MOST_NAMED);
  const words = named.map(
      (pair) => pair.map((row) => shown.has(row) ? `row ${count(row.number)}` : rowName(row)).join(' and '));
  const open = pairs ?
      `Pairs with an event that is not shown, and no proven order: ${count(pairs)}. They are ${
          words.join('; ')}${pairs > named.length ? '; and others, which their rows name' : ''}.` :
      '';
  const listed = new Set(rows);
  const unplaced = allRows.filter((row) => (row.doubt || !row.time) && !listed.has(row));
  if (!rows.length || !unplaced.length) return open;
  return `${
      open} Events that are not shown, and may have been earlier as they are in doubt or have no time: ${
      count(unplaced.length)}. They are ${unplaced.slice(0, MOST_NAMED).map(rowName).join(', ')}${
      unplaced.length > MOST_NAMED ? ', and others' : ''}.`;
}
