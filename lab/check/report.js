// Fills in report.html.

/**
 * @typedef {{t_s: number, device: number, detail: string}} Violation
 * @typedef {{promise: number, meaning: string, count: number, first: Violation[]}} Broken
 * @typedef {{about: string, figure: string, value: Figure, unit: string, limit: string, missed: boolean}}
 * Goal
 * @typedef {{p90_us: Figure[], limit_us: Figure[], terms_us: Record<string, Figure[]>}} ByDevice
 * @typedef {object} ReportData
 * @property {{scenario: string, mode: string, notes: string[], broken: Broken[], goals: Goal[]} & Moment}
 * report
 * @property {Mine} mine
 * @property {Frame[]} frames
 * @property {Moment[]} timeline
 * @property {Band[]} bands
 * @property {ByDevice} devices
 */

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
}

/** @param {ReportData['report']} report */
function showHeadline(report) {
  document.title = byId('title', HTMLElement).textContent = `meshtime: ${report.scenario}`;
  const verdict = byId('verdict', HTMLElement);
  verdict.textContent = report.violations ? `Promises broken: ${report.violations}` : 'No promise broken';
  verdict.className = report.violations ? 'bad' : 'good';
  byId('about', HTMLElement).textContent = `${show(report.devices)} devices, ` +
      `${report.mode === 'sim' ? 'simulated' : 'as processes'}, for ${
                                               show(report.duration_s, 's')} with seed ${report.seed}. ` +
      `${show(report.answers_checked)} answers and ${show(report.stamps_checked)} stamps checked. ` +
      `Figures start at ${show(report.settle_s, 's')}.`;
  for (const note of report.notes) add(byId('notes', HTMLElement), 'p', note);
  showCards(byId('cards', HTMLElement), [
    ['Half-width, p99', show(report.half_width_p99_us, 'µs')],
    ['Worst device', show(report.worst_device_us, 'µs')],
    ['In groups, p99', show(report.group_half_width_p99_us, 'µs')],
    ['Spread, p99', show(report.spread_p99_us, 'µs')],
    ['All tight after', show(report.all_tight_s, 's')],
    ['Stamp wait, p99', show(report.stamp_wait_p99_ms, 'ms')],
    ['Time frames', show(report.time_frames_per_s, '/s')],
    ['Time bytes', show(report.time_bytes_per_s, '/s')],
  ]);
}

/** @param {ReportData['report']} report */
function showTables(report) {
  const broken = byId('broken', HTMLElement);
  broken.hidden = report.broken.length === 0;
  for (const {promise, meaning, count, first} of report.broken) {
    const details = add(broken, 'details');
    add(details, 'summary', `Promise ${promise}, ${show(count)} times: ${meaning}`);
    addTable(
        details, ['at', 'device', 'what'],
        first.map((one) => [`${one.t_s.toFixed(3)} s`, `${one.device}`, one.detail]));
  }
  addTable(
      byId('goals', HTMLElement), ['', 'about', 'figure', 'value', 'limit'],
      report.goals.map((goal) => ([
                         goal.missed ? 'miss' : goal.limit && 'pass', goal.about, goal.figure,
                         show(goal.value, goal.unit), goal.limit
                       ])));
  const figures =
      Object.keys(report).filter((name) => typeof report[name] === 'number' || report[name] === 'inf');
  addTable(
      byId('figures', HTMLElement), ['name in report.json', 'value'],
      figures.map((name) => [name, show(report[name])]));
}

/** @param {ReportData} data */
function showMap({mine, frames}) {
  const map = new MineMap(byId('map', HTMLElement), mine);
  const when = byId('when', HTMLInputElement);
  if (frames.length === 0) return;
  const showFrame = () => {
    map.show(frames[when.valueAsNumber]);
    byId('when-text', HTMLElement).textContent = `at ${show(frames[when.valueAsNumber].t_s, 's')}`;
  };
  when.value = when.max = `${frames.length - 1}`;
  when.oninput = showFrame;
  showFrame();
}

/** @param {ReportData} data */
function showDepth({mine, devices}) {
  const parent = byId('depth', HTMLElement);
  const fixed = mine.tunnel.flatMap((tunnel, device) => tunnel < 0 ? [] : [device]);
  /** @type {(name: string, colour: string, figures: Figure[]) => Series} */
  const dots = (name, colour, figures) => ({
    name,
    colour,
    style: 'dots',
    x: fixed.map((device) => mine.depth[device]),
    y: fixed.map((device) => numberOf(figures[device]))
  });
  const series = [dots('each device, p90', `${INKS[0]}90`, devices.p90_us)];
  if (devices.limit_us.some((limit) => limit !== null))
    series.push(dots('its physical limit', `${INKS[2]}90`, devices.limit_us));
  new Plot(
      parent, 'Half-width against depth, µs',
      {xUnit: 'hops', log: true, zero: true, limit: TIGHT_US, height: 230})
      .show(series);

  const terms = Object.entries(devices.terms_us);
  if (terms.length === 0) return;
  /** @type {Map<number, number[]>} */
  const byDepth = new Map();
  for (const device of fixed.filter((number) => terms.some(([, figures]) => figures[number] !== null))) {
    byDepth.set(mine.depth[device], [...byDepth.get(mine.depth[device]) || [], device]);
  }
  const depths = [...byDepth].sort(([a], [b]) => a - b);
  let below = depths.map(() => 0);
  const areas = terms.map(([name, figures], number) => {
    below = depths.map(
        ([, members], i) => below[i] +
            members.reduce((sum, device) => sum + (numberOf(figures[device]) || 0), 0) / members.length);
    return /** @type {Series} */ ({
      name,
      colour: INKS[number % INKS.length],
      style: 'area',
      x: depths.map(([depth]) => depth),
      y: below
    });
  });
  new Plot(parent, 'The terms of the mean half-width, µs', {xUnit: 'hops', zero: true, height: 230})
      .show(areas.reverse());
}

{
  const data = /** @type {ReportData} */ (pageData());
  showHeadline(data.report);
  showTables(data.report);
  showMap(data);
  showDepth(data);
  timePlots(byId('plots', HTMLElement), Object.keys(TIME_PLOTS))(data.timeline, data.bands);
}
