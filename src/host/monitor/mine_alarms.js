// The alarms at the top of a gateway's page. They are fetched apart from the rest, and far more often.

/**
 * @typedef {{id: string, device: number, name: string, place: string, label: string, data_shown: ?string,
 *     age_s: number, delay_s: ?number}} Alarm
 */

const ALARM_PAUSE_MS = 400;
const ALARM_PATIENCE_MS = 5000;
/** About three lines of the pinned bar. */
const ROOM_FOR_LABELS = 400;
/** The share of the screen that the pinned alarms may cover. */
const MOST_PINNED = 0.4;
const MOST_PINNED_LINES = 10;
const MOST_PINNED_NAMES = 8;
const READING_MS = 1000;

/** Counts seconds. One of these clocks stops while the computer sleeps, and the other can be set back. */
function stopwatch() {
  const [date, running] = [Date.now(), performance.now()];
  return () => Math.max(Date.now() - date, performance.now() - running) / 1000;
}

/** @param {number} seconds */
function ageText(seconds) {
  if (seconds < 180) return `${Math.round(seconds)} s`;
  return seconds < 10800 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/**
 * @param {Alarm[]} alarms
 * @param {(alarm: Alarm) => string} kindOf
 */
function firstOfEach(alarms, kindOf) {
  const kinds = new Set();
  return alarms.filter((each) => kinds.size < kinds.add(kindOf(each)).size);
}

/**
 * An alarm's kind is its label. If the labels are too many to show, those that differ only in numbers are one
 * kind, so that a sensor which numbers its alarms hides no other.
 * @param {Alarm[]} alarms
 * @returns {(alarm: Alarm) => string}
 */
function kindsOf(alarms) {
  const fit = [...new Set(alarms.map((each) => each.label))].join('').length <= ROOM_FOR_LABELS;
  return ({label}) => fit ? label : label.replace(/(?<!\p{L})\d+/gu, '#');
}

/**
 * Puts first the newest of each kind, and then of each device, so that a run of tremors hides no other
 * alarm.
 * @param {Alarm[]} newestFirst
 */
function repeatsLast(newestFirst) {
  const kindOf = kindsOf(newestFirst);
  return [...new Set([
    ...firstOfEach(newestFirst, kindOf),
    ...firstOfEach(newestFirst, (each) => `${each.device} ${kindOf(each)}`), ...newestFirst
  ])];
}

/**
 * How many there are of each kind.
 * @param {Alarm[]} alarms
 */
function countKinds(alarms) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const kind of alarms.map(kindsOf(alarms))) counts.set(kind, (counts.get(kind) ?? 0) + 1);
  return counts;
}

/**
 * How many would be left if each device had only one of each kind.
 * @param {Alarm[]} alarms
 */
function countSources(alarms) {
  const kindOf = kindsOf(alarms);
  return new Set(alarms.map((each) => `${each.device} ${kindOf(each)}`)).size;
}

/**
 * Counts new alarms that are not shown. The device that rang first is named first, as it is likely nearest.
 * @param {Alarm[]} unshown
 * @param {number} mostNames
 */
function moreText(unshown, mostNames) {
  if (!unshown.length) return '';
  const names = [...new Set(
      [...unshown].reverse().sort((one, other) => other.age_s - one.age_s).map(({name}) => name))];
  return `And ${show(unshown.length)} more new, from ` +
      names.slice(0, mostNames).map((name) => `\u2068${name}\u2069`).join(', ') +
      (names.length > mostNames ? ` and ${show(names.length - mostNames)} more devices.` : '.');
}

/**
 * Without the escapes that ordinary text would have: of its last newline, a tab or a backslash.
 * @param {string} shown
 */
function readingText(shown) {
  return shown.replace(/(\\x0d)?\\x0a$/, '').replace(/\\x09/g, '\t').replace(/\\x5c(?!x)/g, '\\');
}

/** Which of the listed alarms the reader has had in view for long enough to read. */
class ReadAlarms {
  constructor() {
    /** @type {?Map<string, number>} Since when each that is in view has been. */
    this.since = null;
    /** @type {Set<string>} Those that the reader has scrolled away from. */
    this.passed = new Set();
  }

  look() {
    const top = Math.max(
        ...['not-live', 'pinned'].map((id) => byId(id, HTMLElement).getBoundingClientRect().bottom), 0);
    const rows = [...byId('alarms', HTMLElement).children];
    const idOf = (/** @type {Element} */ row) => row.getAttribute('data-key') ?? '';
    const inView = rows.filter((row) => {
      const box = row.getBoundingClientRect();
      // One that cannot be whole on this screen is read once its end is.
      const from = box.height > innerHeight * (1 - MOST_PINNED) ? box.bottom : box.top;
      return !document.hidden && from >= top - 1 && box.bottom <= innerHeight + 1;
    });
    // Nobody was reaching for the button as the page loaded.
    const now = this.since ? performance.now() : -Infinity;
    this.since = new Map(inView.map(idOf).map((id) => [id, this.since?.get(id) ?? now]));
    this.passed = new Set(rows.map(idOf).filter((id) => this.passed.has(id)));
  }

  ids() {
    const read = [...this.since ?? []].filter(([, at]) => performance.now() - at >= READING_MS);
    return new Set([...this.passed, ...read.map(([id]) => id)]);
  }

  /**
   * A scroll shows that somebody is there. One that later alarms pushed off the screen may have had nobody.
   */
  keep() {
    this.passed = this.ids();
  }
}

/** The page changes nothing on the gateway, so only this browser knows which alarms its reader has seen. */
class SeenAlarms {
  /** @param {() => void} onChange For when another tab marks some. */
  constructor(onChange) {
    /** @type {Set<string>} */
    this.ids = new Set();
    this.load();
    addEventListener('storage', () => {
      this.load();
      onChange();
    });
  }

  load() {
    try {
      this.ids = new Set(localStorage.getItem('seen alarms')?.split(' '));
    } catch {
      // With no storage, they are all new again after a reload.
    }
  }

  /** @param {Alarm[]} alarms */
  mark(alarms) {
    this.ids = new Set(alarms.map((each) => each.id));
    try {
      localStorage.setItem('seen alarms', [...this.ids].join(' '));
    } catch {
      // The same.
    }
  }
}

/**
 * @param {HTMLElement} parent
 * @param {Alarm} alarm
 * @param {number} ageS
 * @param {boolean} seen
 * @param {() => void} locate
 */
function addAlarm(parent, alarm, ageS, seen, locate) {
  const row = add(parent, 'p', '', seen ? 'seen' : '');
  row.dataset.key = alarm.id;
  add(row, 'button', 'Locate').onclick = locate;
  add(add(row, 'b'), 'bdi', alarm.label || 'No label');
  add(row, 'bdi', ` from ${alarm.name}${alarm.place && ` (${alarm.place})`}`);
  const late = alarm.delay_s === null ? ', and its time is not known' :
      alarm.delay_s >= 10             ? `, after ${ageText(alarm.delay_s)} on its way` :
                                        '';
  add(row, 'span', ` Arrived ${ageText(ageS)} ago${late} `, 'faint');
  if (alarm.data_shown !== null) add(row, 'code', readingText(alarm.data_shown));
}

/**
 * Keeps in view whatever must not be missed: every label, whole readings, and the devices of those left out.
 * @param {string} heading
 * @param {Alarm[]} fresh
 * @param {number} most
 * @param {(alarm: Alarm) => number} ageOf
 */
function showPinned(heading, fresh, most, ageOf) {
  const pin = byId('pinned', HTMLElement);
  pin.hidden = !fresh.length ||
      byId('alarm-kinds', HTMLElement).getBoundingClientRect().top >=
          byId('not-live', HTMLElement).offsetHeight;
  pin.onclick = () => scrollTo(0, 0);
  /** @type {(count: number, withReadings: boolean) => boolean} */
  const fits = (count, withReadings) => {
    const lines = document.createElement('div');
    add(lines, 'p', heading);
    for (const each of fresh.slice(0, count)) {
      const line = add(lines, 'p');
      add(line, 'bdi', each.label || 'Alarm');
      add(line, 'bdi', ` from ${each.name}${each.place && ` (${each.place})`}, ${ageText(ageOf(each))} ago `);
      add(line, 'bdi',
          each.data_shown === null ? '' :
              withReadings         ? readingText(each.data_shown) :
                                     '(reading left out)');
    }
    if (count < fresh.length || !withReadings)
      add(add(lines, 'p'), 'u', `${moreText(fresh.slice(count), MOST_PINNED_NAMES)} Go to the list`);
    morph(pin, lines);
    return pin.offsetHeight <= MOST_PINNED * innerHeight;
  };
  if (pin.hidden) return;
  for (let count = Math.min(most, MOST_PINNED_LINES); count > 0; --count)
    if (fits(count, true)) return;
  if (!fits(1, false) && fresh.length > 1) fits(0, false);
}

/** @param {(alarms: ?Alarm[]) => void} take Gets null while the server gives none. */
async function followAlarms(take) {
  for (;; await new Promise((resolve) => setTimeout(resolve, ALARM_PAUSE_MS))) {
    const request = new AbortController();
    const timer = setTimeout(() => request.abort(), ALARM_PATIENCE_MS);
    take(
        await fetch('alarms.json', {signal: request.signal}).then((reply) => reply.json()).catch(() => null));
    clearTimeout(timer);
  }
}
