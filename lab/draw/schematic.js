// A layout has lengths and junctions but no coordinates. This gives it some: each tunnel leaves its parent at
// a right angle, and the parent is stretched until its branches do not overlap. A unit is one device's
// spacing.

/**
 * @typedef {[number, number]} Point
 * @typedef {object} Shape
 * @property {Tunnel} tunnel
 * @property {Place} from
 * @property {Shape[]} branches
 * @property {Point[]} stations Metres along the tunnel, and units along its drawing.
 * @property {number} offset Where it leaves its parent, in units along that one's drawing.
 * @property {number} reach Along the tunnel, with its last branch.
 * @property {number} breadth Across it, with its longest branch.
 * @property {(metres: number) => Point} at
 */

const BRANCH_GAP = 4;
const ROOT_GAP = 16;

class Schematic {
  /** @param {Mine} mine */
  constructor(mine) {
    this.numbers = new Map(mine.tunnels.map((tunnel, number) => [tunnel.name, number]));
    this.spacing = mine.metres[1] || 30;
    /** @type {Shape[]} */
    this.shapes = mine.tunnels.map((tunnel) => ({
                                     tunnel,
                                     from: this.parse(tunnel.from),
                                     branches: [],
                                     stations: [],
                                     offset: 0,
                                     reach: 0,
                                     breadth: 0,
                                     at: () => [0, 0],
                                   }));
    const parents = new Set(this.shapes.map((shape) => shape.from.tunnel));
    const loops = this.shapes.filter((shape, number) => shape.tunnel.to && !parents.has(number));
    const straight = this.shapes.filter((shape) => !loops.includes(shape));
    for (const shape of straight) {
      if (shape.from.tunnel >= 0) this.shapes[shape.from.tunnel].branches.push(shape);
    }
    for (const shape of straight.slice().reverse()) this.measure(shape);
    /** @type {Point} */
    this.portal = this.placeRoots(straight.filter((shape) => shape.from.tunnel < 0));
    for (const shape of loops) this.bend(shape);
  }

  /**
   * @param {string} text `portal` or `tunnel@metres`.
   * @returns {Place}
   */
  parse(text) {
    const at = text.lastIndexOf('@');
    const tunnel = at < 0 ? undefined : this.numbers.get(text.slice(0, at));
    return tunnel === undefined ? {tunnel: -1, metres: 0} : {tunnel, metres: Number(text.slice(at + 1))};
  }

  /**
   * @param {Place} place
   * @returns {Point}
   */
  point(place) {
    return place.tunnel < 0 || (place.tunnel === 0 && place.metres === 0) ?
        this.portal :
        this.shapes[place.tunnel].at(place.metres);
  }

  /** The lines to draw: each tunnel from its junction to its end. */
  lines() {
    return this.shapes.map((shape) => {
      const steps = shape.stations.length > 0 ? 1 : 16;
      const line = [this.point(shape.from)];
      for (let i = 0; i <= steps; i++) line.push(shape.at(shape.tunnel.length_m * i / steps));
      if (shape.tunnel.to) line.push(this.point(this.parse(shape.tunnel.to)));
      return line;
    });
  }

  /** @param {Shape} shape Its branches are measured already. */
  measure(shape) {
    shape.branches.sort((a, b) => a.from.metres - b.from.metres);
    shape.stations = [[0, 0]];
    const after = (/** @type {number} */ metres) => {
      const [lastMetres, lastUnits] = shape.stations[shape.stations.length - 1];
      return lastUnits + (metres - lastMetres) / this.spacing;
    };
    let taken = -BRANCH_GAP;
    for (const branch of shape.branches) {
      branch.offset = Math.max(after(branch.from.metres), taken + BRANCH_GAP);
      shape.stations.push([branch.from.metres, branch.offset]);
      taken = branch.offset + branch.breadth;
      shape.breadth = Math.max(shape.breadth, branch.reach);
    }
    const end = after(shape.tunnel.length_m);
    shape.stations.push([shape.tunnel.length_m, end]);
    shape.reach = Math.max(end, taken);
  }

  /**
   * @param {Shape} shape
   * @param {Point} origin
   * @param {Point} along
   * @param {Point} across The way that its branches go.
   */
  place(shape, origin, along, across) {
    /** @type {(units: number) => Point} */
    const onward = (units) => [origin[0] + along[0] * units, origin[1] + along[1] * units];
    shape.at = (metres) => {
      const next = Math.max(
          1, shape.stations.findIndex(([station]) => station >= Math.min(metres, shape.tunnel.length_m)));
      const [[m0, u0], [m1, u1]] = shape.stations.slice(next - 1, next + 1);
      return onward(m1 > m0 ? u0 + (u1 - u0) * (metres - m0) / (m1 - m0) : u0);
    };
    for (const branch of shape.branches) this.place(branch, onward(branch.offset), across, along);
  }

  /**
   * Tunnels from the portal run to the right, in pairs that are back to back.
   * @param {Shape[]} roots
   * @returns {Point} The portal.
   */
  placeRoots(roots) {
    let edge = 0;
    const rows = roots.map((root, number) => {
      const upward = number % 2 === 0;
      const row = edge + (upward ? root.breadth : 0);
      this.place(root, [0, row], [1, 0], [0, upward ? -1 : 1]);
      edge += root.breadth + ROOT_GAP;
      return row;
    });
    return rows.length > 0 ? [rows.length > 1 ? -4 : 0, (rows[0] + rows[rows.length - 1]) / 2] : [0, 0];
  }

  /**
   * A tunnel that only closes a loop is an arc between its ends, which bulges if it is longer than the gap.
   * @param {Shape} shape
   */
  bend(shape) {
    const [x0, y0] = this.point(shape.from);
    const [x1, y1] = this.point(this.parse(shape.tunnel.to));
    const gap = Math.hypot(x1 - x0, y1 - y0);
    const bulge = Math.max(gap / 8, (shape.tunnel.length_m / this.spacing - gap) * 0.7);
    const [nx, ny] = gap > 0 ? [(y1 - y0) / gap, (x0 - x1) / gap] : [0, 1];
    shape.at = (metres) => {
      const share = metres / shape.tunnel.length_m;
      const out = bulge * Math.sin(Math.PI * share);
      return [x0 + (x1 - x0) * share + nx * out, y0 + (y1 - y0) * share + ny * out];
    };
  }
}
