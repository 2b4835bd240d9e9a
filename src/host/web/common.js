// Small helpers for the document, shared by every page. Text only ever enters it as text.

/** @typedef {number | 'inf' | null} Figure */

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
function byId(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no ${id}`);
  return found;
}

/** @returns {unknown} */
function pageData() {
  return JSON.parse(byId('data', HTMLScriptElement).text);
}

/**
 * Appends a new element.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {HTMLElement} parent
 * @param {Tag} tag
 * @returns {HTMLElementTagNameMap[Tag]}
 */
function add(parent, tag, text = '', className = '') {
  const child = document.createElement(tag);
  child.textContent = text;
  child.className = className;
  return parent.appendChild(child);
}

/** @param {Figure | undefined} figure */
function numberOf(figure) {
  if (figure === 'inf') return Infinity;
  return typeof figure === 'number' ? figure : NaN;
}

/**
 * @param {Figure | undefined} figure
 * @returns {string}
 */
function show(figure, unit = '') {
  const value = numberOf(figure);
  if (Number.isNaN(value)) return '–';
  if (value === Infinity) return '∞';
  if (unit === 'µs' && Math.abs(value) >= 1e4)
    return value < 1e6 ? show(value / 1e3, 'ms') : show(value / 1e6, 's');
  const digits =
      Math.abs(value) >= 100 ? Math.round(value).toLocaleString('en') : Number(value.toPrecision(3));
  return `${digits} ${unit}`.trim();
}

/**
 * @param {HTMLElement} parent
 * @param {[string, string][]} cards Each a title and a value.
 */
function showCards(parent, cards) {
  parent.replaceChildren();
  for (const [title, value] of cards)
    add(add(parent, 'section', title, 'faint'), 'b', value).style.color = 'var(--ink)';
}

/**
 * @param {HTMLElement} parent
 * @param {string[]} header
 * @param {string[][]} rows
 */
function addTable(parent, header, rows) {
  const table = add(parent, 'table');
  const head = add(table, 'tr');
  for (const title of header) add(head, 'th', title);
  for (const cells of rows) {
    const row = add(table, 'tr');
    for (const cell of cells) add(row, 'td', cell, cell === 'miss' ? 'bad' : cell === 'pass' ? 'good' : '');
  }
  return table;
}

/**
 * Fills the element `verdict`, with which every page begins.
 * @param {boolean | string} healthy Or the first words of a verdict that is neither, which is shown in amber.
 * @param {string} sentences
 */
function showVerdict(healthy, sentences) {
  const verdict = byId('verdict', HTMLElement);
  const [words, look] = typeof healthy === 'string' ? [healthy, 'warn'] :
      healthy                                       ? ['Healthy.', 'good'] :
                                                      ['Not healthy.', 'bad'];
  const text = `${words} ${sentences}`;
  if (verdict.textContent !== text) verdict.textContent = text;  // A screen reader says it at each change.
  verdict.className = look;
}

/**
 * Fetches JSON again and again for ever. When the server has given no news for five seconds, whether it is
 * gone or hung, the verdict is "Unknown", the element `link` says why, and the rest is greyed.
 * @template State
 * @param {() => string} url
 * @param {(state: State) => string | null} take Returns what `link` should say, or null if nothing is new.
 */
async function poll(url, take, pauseMs = 500, hasNews = true, onStale = () => {}) {
  const patienceMs = 5000;
  const link = byId('link', HTMLElement);
  for (let newsAt = hasNews ? performance.now() : -Infinity;;
       await new Promise((resolve) => setTimeout(resolve, pauseMs))) {
    const request = new AbortController();
    const timer = setTimeout(() => request.abort(), patienceMs);
    const state =
        await fetch(url(), {signal: request.signal}).then((reply) => reply.json()).catch(() => null);
    clearTimeout(timer);
    let news = null;
    try {
      news = state && take(state);
    } catch (error) {
      // A page that has stopped drawing must not go on saying that it is live.
      console.error(error);
    }
    if (news) newsAt = performance.now();
    const silentMs = performance.now() - newsAt;
    const stale = !state || silentMs > patienceMs;
    document.body.classList.toggle('stale', stale);
    link.className = stale ? 'bad' : 'faint';
    if (news) link.textContent = news;
    if (stale) {
      showVerdict('Unknown.', 'There is no news from the server, so what is shown below is old.');
      link.textContent = `Not live: the server ${state ? 'has no news' : 'does not answer'}. ` +
          (silentMs < Infinity ? `This is how things stood ${Math.round(silentMs / 1000)} s ago.` : '');
      onStale();
    }
  }
}
