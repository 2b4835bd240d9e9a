// Fills in report.html.

/**
 * @typedef {{t_s: number, device: number, detail: string}} Violation
 * @typedef {{promise: number, meaning: string, count: number, first: Violation[]}} Broken
 * @typedef {{about: string, figure: string, value: Figure, unit: string, limit: string, remark: string,
 *     missed: boolean, open: boolean, judged: boolean}} Goal
 * @typedef {{p90_us: Figure[], limit_us: Figure[], terms_us: Record<string, Figure[]>}} ByDevice
 * @typedef {object} ReportData
 * @property {{scenario: string, mode: string, tightness: string, notes: string[], broken: Broken[],
 *     goals: Goal[]} & Moment} report
 * @property {Mine} mine
 * @property {Frame[]} frames
 * @property {Moment[]} timeline
 * @property {(Band & {what: string})[]} bands
 * @property {ByDevice} devices
 */

/** @param {ReportData} data */
function judge({report, frames}) {
  const judged = report.goals.filter((goal) => goal.judged);
  const missed = judged.filter((goal) => goal.missed);
  const open = judged.filter((goal) => goal.open).length;
  const named = missed.slice(0, 3)
                    .map((goal) => `${goal.about}: ${goal.figure}`)
                    .concat(missed.length > 3 ? ['…'] : []);
  const atEnd =
      frames.length > 0 ? census(frames[frames.length - 1]) : {served: false, text: 'no device answers'};
  let verdict = /** @type {boolean | string} */ (!report.violations && missed.length === 0);
  if (verdict && report.tightness !== 'met') {
    verdict = report.tightness.startsWith('not measured') ? 'Unknown.' : 'Wider than 200 µs.';
  } else if (verdict && open > 0) {
    verdict = 'Partly unknown.';
  } else if (verdict && !atEnd.served) {
    verdict = 'Not all synchronized.';
  }
  showVerdict(verdict, [
    report.violations ? `Promises were broken ${show(report.violations)} times.` : 'No promise was broken.',
    `${missed.length} of ${judged.length} goals were missed${
        missed.length > 0 ? ` (${named.join('; ')})` :
                            ''}${open > 0 ? `, and ${open} could not be measured` : ''}.`,
    `At the end, ${atEnd.text}.`, `200 µs is ${report.tightness}.`
  ].join(' '));
}

/** @param {ReportData['report']} report */
function showHeadline(report) {
  document.title = byId('title', HTMLElement).textContent = `meshtime: ${report.scenario}`;
  byId('about', HTMLElement).textContent = `${show(report.devices)} devices, ` +
      `${report.mode === 'sim' ? 'simulated' : 'as processes'}, for ${
                                               show(report.duration_s, 's')} with seed ${report.seed}. ` +
      `${show(report.answers_checked)} answers and ${show(report.stamps_checked)} stamps checked. ` +
      `Figures start at ${show(report.settle_s, 's')}.`;
  for (const note of report.notes) add(byId('notes', HTMLElement), 'p', note);
  const percent = (/** @type {Figure} */ share) => show(share === null ? null : 100 * numberOf(share), '%');
  showCards(byId('cards', HTMLElement), [
    ['Half-width, p99', show(report.half_width_p99_us, 'µs')],
    ['Worst device', show(report.worst_device_us, 'µs')],
    ['In groups, p99', show(report.group_half_width_p99_us, 'µs')],
    ['Spread, p99', show(report.spread_p99_us, 'µs')],
    ['All tight after', show(report.all_tight_s, 's')],
    ['Stamp wait, p99', show(report.stamp_wait_p99_ms, 'ms')],
    ['Witnessed in 120 s', percent(report.witnessed_in_120s_share)],
    ['Witnessed', show(report.witnessed_per_s, '/s')],
    ['Clear of a fall in 60 s', percent(report.clear_in_60s_share)],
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
        first.map((one) => [`${one.t_s.toFixed(3)} s`, `lab-${one.device}`, one.detail]));
  }
  addTable(
      byId('goals', HTMLElement), ['', 'about', 'figure', 'value', 'limit'],
      report.goals.map((goal) => ([
                         goal.missed     ? 'miss' :
                             goal.open   ? 'open' :
                             goal.judged ? 'pass' :
                                           '',
                         goal.about, goal.figure, show(goal.value, goal.unit),
                         [goal.limit, goal.remark].filter(Boolean).join('; ')
                       ])));
  const figures =
      Object.keys(report).filter((name) => typeof report[name] === 'number' || report[name] === 'inf');
  addTable(
      byId('figures', HTMLElement), ['name in report.json', 'value'],
      figures.map((name) => [name, show(report[name])]));
}

/**
 * The map, the plots over time and the list of events, which all follow one slider.
 * @param {ReportData} data
 */
function showCourse({mine, frames, timeline, bands}) {
  const map = new MineMap(byId('map', HTMLElement), mine);
  const {plots, showTimeline} = timePlots(byId('plots', HTMLElement), Object.keys(TIME_PLOTS));
  showTimeline(timeline, bands);
  const when = byId('when', HTMLInputElement);
  if (frames.length === 0) return;
  const showFrame = () => {
    const frame = frames[when.valueAsNumber];
    map.show(frame);
    const text = `at ${show(frame.t_s, 's')}, ${census(frame).text}`;
    byId('when-text', HTMLElement).textContent = text;
    when.setAttribute('aria-valuetext', text);
    for (const plot of plots) {
      plot.cursor = frame.t_s;
      plot.redraw();
    }
  };
  const goTo = (/** @type {number} */ seconds) => {
    when.value = `${Math.min(frames.filter((frame) => frame.t_s < seconds).length, frames.length - 1)}`;
    showFrame();
  };
  when.max = `${frames.length - 1}`;
  when.oninput = showFrame;
  for (const plot of plots) plot.onPick = goTo;
  goTo(Infinity);

  const list = byId('events', HTMLElement);
  list.hidden = bands.length === 0;
  const table = addTable(
      add(list, 'div', '', 'scroll'), ['from', 'to', 'event', 'to whom', ''],
      bands.map(({from, to, name, what}) => [`${from} s`, to > from ? `${to} s` : '', name, what]));
  bands.forEach((band, i) => {
    add(add(table.rows[i + 1], 'td'), 'button', 'Show').onclick = () => {
      goTo(band.from);
      map.canvas.scrollIntoView({block: 'nearest'});
    };
  });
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
  judge(data);
  showHeadline(data.report);
  showTables(data.report);
  showCourse(data);
  showDepth(data);
}
