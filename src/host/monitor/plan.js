// The page of a mine that is only planned: the control room's map, with predictions for reports.

/**
 * @typedef {DeviceRow & {anchor: boolean, sensors: string[], stamps_per_s: number, half_width_us: ?number,
 *     current_ma: ?number}} PlannedDevice
 * @typedef {WeakSpots & {gateways: number, within_us: number, half_width_p99_us: ?number,
 *     current_p50_ma: number, battery_p50_years: ?number, battery_p99_years: ?number, plan_notes: string[],
 *     devices: PlannedDevice[]}} Plan
 */

function showPlan() {
  const plan = /** @type {Plan} */ (pageData());
  const {devices} = plan;
  showCards(byId('cards', HTMLElement), [
    ['devices', show(devices.length)], ['gateways', show(plan.gateways)],
    ['predicted half-width, p99', show(plan.half_width_p99_us ?? 'inf', 'µs')],
    ['predicted current, median', show(plan.current_p50_ma || null, 'mA')],
    ['predicted life, median', show(plan.battery_p50_years, 'years')],
    ['predicted life, p99', show(plan.battery_p99_years, 'years')]
  ]);
  for (const note of plan.plan_notes) add(byId('notes', HTMLElement), 'p', note);

  /** @type {[Look, DeviceRow[]][]} */
  const looks = [
    [{...LOOKS.synchronized, words: 'relay'}, []],
    [{words: 'with sensors', colour: '#2563eb', size: 1.2}, []],
    [{...LOOKS.troubled, words: `wider than ${show(plan.within_us, 'µs')}`}, []],
    [{...LOOKS.silent, size: 1.2, words: 'with a feed'}, []]
  ];
  for (const each of devices) {
    each.via = null;
    const isWide = (each.half_width_us ?? Infinity) > plan.within_us;
    looks[each.anchor ? 3 : isWide ? 2 : Number(each.sensors.length > 0)][1].push(each);
  }
  /** @param {DeviceRow} row */
  const describe = (row) => {
    const each = devices[row.device];
    return `${each.name} (${each.place}): predicted half-width ${show(each.half_width_us ?? 'inf', 'µs')}, ` +
        `${each.current_ma ? `and ${show(each.current_ma, 'mA')}` : 'on mains'}.` +
        (each.sensors.length ? ` Sensors: ${each.sensors.join(', ')}.` : '');
  };
  const onMap = new MineMap(describe, () => looks.filter(([, members]) => members.length));
  onMap.show(/** @type {Mine} */ (/** @type {unknown} */ ({devices, gateway: devices[0].name, falls: []})));
  showWeakSpots(plan, onMap);
}

showPlan();
