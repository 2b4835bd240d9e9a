// Plots, and the ones over time that both pages show.

/**
 * @typedef {object} Series
 * @property {string} name
 * @property {string} colour
 * @property {number[]} x
 * @property {number[]} y NaN leaves a gap; infinity is marked along the top.
 * @property {'line' | 'dots' | 'area' | 'dashes'} [style]
 *
 * @typedef {{from: number, to: number, name: string}} Band
 * @typedef {{xUnit: string, log?: boolean, zero?: boolean, counts?: boolean, limit?: number,
 *     height?: number}} PlotOptions
 * @typedef {{low: number, high: number, ticks: number[]}} Axis
 */

const LANES = 4;
const LANE_HEIGHT = 12;
const INKS = ['#2563eb', '#d97706', '#0d9488', '#9333ea', '#dc2626', '#64748b', '#65a30d', '#db2777'];

/**
 * @param {number[]} values
 * @returns {[number, number]} The least and greatest that are finite.
 */
function extent(values) {
  const finite = values.filter(Number.isFinite);
  if (finite.length === 0) return [0, 1];
  return [finite.reduce((a, b) => Math.min(a, b)), finite.reduce((a, b) => Math.max(a, b))];
}

/**
 * @param {[number, number]} range
 * @param {boolean} whole Ticks fall on whole numbers, as counts and logarithms need.
 * @returns {Axis}
 */
function axisFor([least, most], whole) {
  const span = Math.max(most - least, Math.abs(most) * 1e-3) || 1;
  const power = 10 ** Math.floor(Math.log10(span / 5));
  const step =
      Math.max(whole ? 1 : 0, power * ([1, 2, 5].find((times) => span / (times * power) <= 6) || 10));
  const first = Math.floor(least / step);
  const ticks = Array.from(
      {length: Math.max(1, Math.ceil(most / step - 1e-9) - first) + 1}, (_, i) => (first + i) * step);
  return {low: ticks[0], high: ticks[ticks.length - 1], ticks};
}

class Plot {
  /**
   * @param {HTMLElement} parent
   * @param {string} title
   * @param {PlotOptions} options
   */
  constructor(parent, title, options) {
    const section = add(parent, 'section');
    add(section, 'h2', title);
    this.canvas = add(section, 'canvas', title);
    this.key = add(section, 'div', '', 'key');
    this.options = options;
    /** @type {Series[]} */
    this.series = [];
    /** @type {Band[]} */
    this.bands = [];
    this.pointer = NaN;
    /** Where on the x axis the page's slider stands. */
    this.cursor = NaN;
    /** @type {(x: number) => void} */
    this.onPick = () => {};
    /** @type {(pixel: number) => number} */
    this.fromPixel = (pixel) => pixel;
    this.canvas.onclick = (event) => this.onPick(this.fromPixel(event.offsetX));
    this.redraw = redrawer(() => this.draw());
    this.canvas.onpointermove = this.canvas.onpointerleave = (event) => {
      this.pointer = event.type === 'pointermove' && event.pointerType === 'mouse' ? event.offsetX : NaN;
      this.redraw();
    };
  }

  /**
   * @param {Series[]} series
   * @param {Band[]} bands
   */
  show(series, bands = []) {
    this.series = series;
    this.bands = bands;
    this.redraw();
  }

  draw() {
    const {xUnit, zero, limit, height = 170} = this.options;
    const lanes = Math.min(LANES, new Set(this.bands.map((band) => band.name)).size);
    const top = 12 + LANE_HEIGHT * lanes;
    const [left, right, bottom] = [56, this.canvas.clientWidth - 16, top + height - 32];
    const pen = freshContext(this.canvas, bottom + 20);
    const values = this.series.flatMap((series) => series.y).concat(limit || []);
    const log = Boolean(this.options.log) && extent(values)[1] > 10 * (limit || 20);
    const scaled = (/** @type {number} */ value) => log ? Math.log10(value) : value;
    const [x0, x1] = extent(this.series.flatMap((series) => series.x));
    const yAxis = axisFor(
        extent(values.map(scaled).concat(zero && !log ? 0 : [])), log || Boolean(this.options.counts));
    const toX = (/** @type {number} */ x) => left + (right - left) * (x - x0) / (x1 - x0 || 1);
    this.fromPixel = (pixel) => x0 + (pixel - left) * (x1 - x0) / (right - left);
    const toY = (/** @type {number} */ y) =>
        bottom - (bottom - top) * (scaled(y) - yAxis.low) / (yAxis.high - yAxis.low);

    this.drawBands(pen, (x) => Math.min(right, Math.max(left, toX(x))), top, bottom);
    pen.textAlign = 'right';
    for (const tick of yAxis.ticks) {
      const value = log ? 10 ** tick : tick;
      pen.fillStyle = '#e6e9ef';
      pen.fillRect(left, Math.round(toY(value)), right - left, 1);
      pen.fillStyle = '#5d6779';
      pen.fillText(
          Math.abs(value) >= 1e6 ? value.toExponential(0) : Number(value.toPrecision(6)).toString(), left - 6,
          toY(value) + 4);
    }
    pen.textAlign = 'center';
    for (const tick of axisFor([x0, x1], false).ticks) {
      if (tick >= x0 && tick <= x1)
        pen.fillText(show(tick, toX(tick) < right - 20 ? xUnit : ''), toX(tick), bottom + 16);
    }
    for (const series of this.series) drawSeries(pen, series, toX, toY, top, bottom);
    if (limit)
      drawSeries(
          pen, {name: '', colour: '#c22b2b', x: [x0, x1], y: [limit, limit], style: 'dashes'}, toX, toY, top,
          bottom);

    const read = this.pointer >= left && this.pointer <= right ? this.pointer : toX(this.cursor);
    const pointed = !Number.isNaN(read);
    pen.fillStyle = '#1c2330';
    for (const x of [toX(this.cursor), read]) pen.fillRect(x, top, 1, bottom - top);
    showKey(this.key, this.series.map((series) => {
      const at = pointed && !['dots', 'area'].includes(series.style || '') ?
          series.x.findIndex((x) => toX(x) >= read) :
          -1;
      return [at < 0 ? series.name : `${series.name} ${show(series.y[at])}`, series.colour];
    }));
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {(x: number) => number} toX
   * @param {number} top
   * @param {number} bottom
   */
  drawBands(pen, toX, top, bottom) {
    // Each kind of event has a lane above the plot, where a bar spans it and carries its own name.
    const names = [...new Set(this.bands.map((band) => band.name))];
    const labelled = Array(LANES).fill(-Infinity);
    for (const {from, to, name} of this.bands) {
      const lane = names.indexOf(name) % LANES;
      const [x, y, width] = [toX(from), LANE_HEIGHT * (lane + 1), Math.max(1.5, toX(to) - toX(from))];
      pen.fillStyle = '#8892a614';
      pen.fillRect(x, top, width, bottom - top);
      pen.fillStyle = INKS[names.indexOf(name) % INKS.length];
      pen.fillRect(x, y, width, 2);
      const room = pen.measureText(name).width;
      const start = Math.min(x, this.canvas.clientWidth - room);
      if (start < labelled[lane]) continue;
      pen.fillText(name, start, y - 1);
      labelled[lane] = start + room + 4;
    }
  }
}

/**
 * @param {CanvasRenderingContext2D} pen
 * @param {Series} series
 * @param {(x: number) => number} toX
 * @param {(y: number) => number} toY
 * @param {number} top
 * @param {number} bottom
 */
function drawSeries(pen, {x, y, colour, style}, toX, toY, top, bottom) {
  pen.strokeStyle = pen.fillStyle = colour;
  pen.lineWidth = 1.4;
  pen.lineJoin = 'round';
  pen.setLineDash(style === 'dashes' ? [5, 4] : []);
  pen.beginPath();
  y.forEach((value, i) => {
    if (value === Infinity) pen.fillRect(toX(x[i]) - 1, top, 2, 3);
    if (!Number.isFinite(toY(value))) return;
    if (style === 'dots')
      pen.fillRect(toX(x[i]) - 1.25, toY(value) - 1.25, 2.5, 2.5);
    else
      pen[Number.isFinite(toY(y[i - 1])) ? 'lineTo' : 'moveTo'](toX(x[i]), toY(value));
  });
  if (style !== 'area') {
    pen.stroke();
    return;
  }
  pen.lineTo(toX(x[x.length - 1]), bottom);
  pen.lineTo(toX(x[0]), bottom);
  pen.fill();
}

/**
 * @type {Record<string, {title: string, options: Partial<PlotOptions>, times?: number, columns:
 *     Record<string, string>}>}
 */
const TIME_PLOTS = {
  width: {
    title: 'Half-width, µs',
    options: {log: true, zero: true, limit: TIGHT_US},
    columns: {half_width_p50_us: 'median', half_width_p99_us: 'p99', group_half_width_p99_us: 'group p99'},
  },
  status: {
    title: 'Sound devices, %',
    options: {zero: true},
    times: 100,
    columns: {synchronized: 'synchronized', holdover: 'holdover', tight: 'tight', anchored: 'anchored'},
  },
  groups: {
    title: 'Groups',
    options: {zero: true, counts: true},
    columns: {groups: 'groups', components: 'connected parts'}
  },
  spread: {
    title: 'Spread of synchronized clocks, µs',
    options: {log: true, zero: true},
    columns: {spread_us: 'greatest less least'}
  },
  rate: {title: 'Rate of mesh time against true time, ppm', options: {}, columns: {rate_ppm: 'median clock'}},
  faults: {
    title: 'Faulty and flagged devices',
    options: {zero: true, counts: true},
    columns: {faulty: 'faulty', flagged: 'flagged'}
  },
};

/**
 * @param {HTMLElement} parent
 * @param {string[]} names Of TIME_PLOTS.
 * @returns {{plots: Plot[], showTimeline: (timeline: Moment[], bands: Band[]) => void}}
 */
function timePlots(parent, names) {
  const plots = names.map(
      (name) => new Plot(parent, TIME_PLOTS[name].title, {xUnit: 's', ...TIME_PLOTS[name].options}));
  /** @type {(timeline: Moment[], bands: Band[]) => void} */
  const showTimeline = (timeline, bands) => plots.forEach((plot, number) => {
    const {columns, times = 1} = TIME_PLOTS[names[number]];
    const x = timeline.map((moment) => numberOf(moment.t_s));
    plot.show(
        Object.entries(columns).map(
            ([column, name], i) =>
                ({name, colour: INKS[i], x, y: timeline.map((moment) => times * numberOf(moment[column]))})),
        bands);
  });
  return {plots, showTimeline};
}
