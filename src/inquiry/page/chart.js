// The picture beside the rows. Ranges of microseconds would vanish on an axis of minutes, so events that lie
// close together get an axis of their own.
'use strict';

/** @typedef {{rows: Row[], from: bigint, to: bigint, narrowest: number}} Cluster */

/** A cluster's axis is at most this many times as long as its narrowest range. */
const LONGEST_AXIS = 40;
const MOST_ROWS_ON_AN_AXIS = 12;

/**
 * @param {Cluster[]} clusters
 * @param {(last: Cluster, next: Cluster, length: number) => boolean} belongs
 */
function joinClusters(clusters, belongs) {
  /** @type {Cluster[]} */
  const joined = [];
  for (const next of clusters) {
    const last = joined[joined.length - 1];
    const [a, b] = [last?.rows[0], next.rows[0]];
    const from = last && last.from < next.from ? last.from : next.from;
    const to = last && last.to > next.to ? last.to : next.to;
    const fits = last && a.cell('era_name') === b.cell('era_name') && !a.tight === !b.tight &&
        last.rows.length < MOST_ROWS_ON_AN_AXIS;
    if (fits && belongs(last, next, Number(to - from))) {
      const narrowest = Math.min(last.narrowest, next.narrowest);
      joined[joined.length - 1] = {rows: [...last.rows, ...next.rows], from, to, narrowest};
    } else {
      joined.push(next);
    }
  }
  return joined;
}

/** @param {Row[]} rows */
function clustersOf(rows) {
  const each = rows.map((row) => {
    const {from, width} = row.tight ?? {from: 0n, width: 0};
    return {rows: [row], from, to: from + BigInt(width), narrowest: width};
  });
  const close = joinClusters(
      each, (last, next, length) => length <= LONGEST_AXIS * Math.min(last.narrowest, next.narrowest));
  // Events that stand alone share a long axis.
  const alone =
      new Set(close.filter((cluster) => cluster.rows.length === 1).map((cluster) => cluster.rows[0]));
  return joinClusters(close, (last, next) => alone.has(last.rows[0]) && alone.has(next.rows[0]));
}

class Axis {
  /** @param {Cluster} cluster */
  constructor(cluster) {
    const {from, width} = cluster.rows[0].tight ?? {from: 0n, width: 0};
    this.from = cluster.from;
    this.length = Math.max(10, Number(cluster.to - cluster.from));
    const zero = Number(from - this.from) + width / 2;
    const power = 10 ** Math.floor(Math.log10(this.length / 4));
    const step = power * ([1, 2, 5].find((times) => this.length / (times * power) < 4) ?? 10);
    /** @type {{left: string, text: string}[]} */
    this.ticks = [];
    for (let tick = Math.ceil(-zero / step) * step; zero + tick <= this.length; tick += step) {
      const text = tick ? (tick > 0 ? '+' : '−') + duration(Math.abs(tick), Math.round) : '0';
      this.ticks.push({left: `${this.percent(zero + tick)}%`, text});
    }
  }

  /** @param {number} along */
  percent(along) {
    return Math.min(100, Math.max(0, 100 * along / this.length));
  }

  /** @param {boolean} labelled */
  plot(labelled) {
    const plot = element('div', 'plot');
    for (const {left, text} of this.ticks) {
      const marks = labelled ? [element('i', 'grid'), element('span', '', text)] : [element('i', 'grid')];
      for (const mark of marks) mark.style.left = left;
      plot.append(...marks);
    }
    return plot;
  }

  /** @param {Row} row */
  draw(row) {
    const plot = this.plot(false);
    for (const [className, span] of Object.entries({outer: row.outer, bar: row.tight})) {
      if (!span) continue;
      const start = Number(span.from - this.from);
      const mark = plot.appendChild(element('i', className));
      mark.style.left = `${this.percent(start)}%`;
      mark.style.right = `${100 - this.percent(start + span.width)}%`;
    }
    return plot;
  }
}
