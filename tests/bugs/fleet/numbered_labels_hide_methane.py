"""The page is scrolled down. Methane is raised, and then eighty alarms whose labels each have a number.

Right: the pinned bar still shows the word methane, and some alarm's device and reading.
"""

import contextlib
import sys
import time
from pathlib import Path

import meshtime
from rig import SOURCE, Mine, require

sys.path.insert(0, str(SOURCE / "tests/page"))
from browser import Browser  # noqa: E402

IS_IN_VIEW = """const bar = document.querySelector('#pinned'), texts = document.createTreeWalker(bar, NodeFilter.SHOW_TEXT);
while (texts.nextNode()) {
  const at = texts.currentNode.data.indexOf(arguments[0]), range = new Range();
  if (at < 0) continue;
  range.setStart(texts.currentNode, at);
  range.setEnd(texts.currentNode, at + 1);
  if (range.getBoundingClientRect().bottom <= Math.min(bar.getBoundingClientRect().bottom, innerHeight)) return true;
}
return false;"""


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settings[0]["http"] = {"listen": "127.0.0.1:7625"}
    mine.settle()
    for number, label in enumerate(["methane", *(f"tremor {1000 + each} on the north geophones" for each in range(80))]):
        assert mine.client(1 + number % 4).stamp(meshtime.Event.of(b"4.5", label=label, carry=True, urgent=True)).urgent
        time.sleep(0.25)
    with contextlib.closing(Browser()) as page:
        page.call("/window/rect", {"width": 1280, "height": 720})
        page.open("http://127.0.0.1:7625/")
        page.wait_for("#alarm-count", "^81 new")
        page.run("scrollTo(0, document.body.scrollHeight)")
        page.wait_for("#pinned", "^81 new")
        unseen = [each for each in ("methane", "from post-", "4.5") if not page.run(IS_IN_VIEW, each)]
    require(not unseen, f"the pinned bar does not show {unseen}")
