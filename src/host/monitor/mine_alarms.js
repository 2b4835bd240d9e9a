// The alarms at the top of a gateway's page. They are fetched apart from the rest, and far more often.

/**
 * @typedef {{id: string, device: number, name: string, place: string, label: string, data_shown: ?string,
 *     age_s: number, delay_s: ?number}} Alarm
 */

const ALARM_PAUSE_MS = 400;
const ALARM_PATIENCE_MS = 5000;
/** About three lines of the pinned bar. */
const ROOM_FOR_LABELS = 400;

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
  if (alarm.data_shown !== null) add(row, 'code', alarm.data_shown);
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
