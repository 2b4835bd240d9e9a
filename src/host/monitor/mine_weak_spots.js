// The list of weak spots, which the map numbers too. They are predictions, and change seldom.

/**
 * @typedef {{kind: string, title: string, what: string, remedy: string, ends: number[],
 *     lose_quorum: number[], lose_tightness: number[], lose_archive: number[]}} WeakSpot
 * @typedef {{weak_spots: WeakSpot[], left_out: number, notes: string[]}} WeakSpots
 */

const FIRST_WEAK_SPOTS = 5;

/**
 * Fills the element `weak-spots`.
 * @param {WeakSpots} found
 * @param {MineMap} onMap
 */
function showWeakSpots(found, onMap, all = false) {
  const list = byId('weak-spots', HTMLElement);
  const falls = found.weak_spots.filter((each) => each.kind === 'fall');
  window.onbeforeprint = () => showWeakSpots(found, onMap, true);
  const hidden = all ? [] : falls.slice(FIRST_WEAK_SPOTS);
  list.replaceChildren();
  onMap.weakSpots = [];
  found.weak_spots.forEach((each, place) => {
    if (hidden.includes(each)) return;
    onMap.weakSpots.push([place + 1, each]);
    const row = add(list, 'p');
    add(row, 'button', 'Show').onclick = () => onMap.showHarm(each);
    add(row, 'b', `${place + 1}. ${each.title}: `);
    add(row, 'span', `${each.what}.`);
    add(row, 'div', `To do: ${each.remedy}.`, 'faint');
  });
  if (hidden.length) {
    add(list, 'button', `Show more: ${show(hidden.length)} follow`).onclick = () =>
        showWeakSpots(found, onMap, true);
  }
  if (found.left_out) add(list, 'div', `Lesser ones that are not listed: ${show(found.left_out)}.`, 'faint');
  for (const note of found.notes) add(list, 'div', note, 'faint');
  onMap.draw();
}

/**
 * Asks once a minute, or sooner after a failure.
 * @param {MineMap} onMap
 */
async function followWeakSpots(onMap) {
  for (let shown = '';;) {
    const text = await fetch('weak-spots.json').then((reply) => reply.ok ? reply.text() : '').catch(() => '');
    if (text && text !== shown) showWeakSpots(JSON.parse(shown = text), onMap);
    await new Promise((resolve) => setTimeout(resolve, text ? 60000 : 5000));
  }
}
