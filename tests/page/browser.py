"""Headless Chromium, driven through chromedriver's WebDriver interface."""

import base64
import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

ELEMENT = "element-6066-11e4-a52e-4f735466cecf"  # The key under which WebDriver names an element.
TEXT_OF = "return document.querySelector(arguments[0])?.innerText ?? ''"
FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--hide-scrollbars",
         "--no-proxy-server", "--window-size=1440,1100"]


def start_driver() -> tuple["subprocess.Popen[str]", str]:
    """It draws a port that is free on IPv6, and exits if another program has that one on IPv4."""
    for _ in range(10):
        driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=subprocess.PIPE, text=True)
        assert driver.stdout
        for line in driver.stdout:
            if started := re.search(r"successfully on port (\d+)", line):
                return driver, started[1]
        driver.communicate()
    raise OSError("chromedriver does not start")


class Browser:
    def __init__(self) -> None:
        self.driver, port = start_driver()
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            self.url = f"http://127.0.0.1:{port}/session"
            flags = FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else [])  # As root it will not start otherwise.
            wanted = {"goog:chromeOptions": {"args": flags}, "goog:loggingPrefs": {"browser": "SEVERE"}}
            self.url += "/" + self.call("", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]
        except BaseException:
            self.driver.kill()
            raise

    def close(self) -> None:
        with self.driver:
            try:
                self.call("", None, "DELETE")
            finally:
                self.driver.terminate()

    def call(self, path: str, body: object, method: str = "POST") -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, {"Content-Type": "application/json"}, method=method)
        with self.opener.open(request, timeout=120) as response:
            return json.load(response)["value"]

    def open(self, url: str) -> None:
        self.call("/url", {"url": url})

    def run(self, script: str, *arguments: object) -> Any:
        return self.call("/execute/sync", {"script": script, "args": arguments})

    def element(self, selector: str) -> str:
        return str(self.call("/element", {"using": "css selector", "value": selector})[ELEMENT])

    def click(self, selector: str) -> None:
        """In the middle, as a person would."""
        self.call(f"/element/{self.element(selector)}/click", {})

    def tap(self, selector: str) -> None:
        """In the middle, with a finger."""
        self.run("document.querySelector(arguments[0]).scrollIntoView({block: 'center'})", selector)
        steps = [{"type": "pointerMove", "origin": {ELEMENT: self.element(selector)}, "x": 0, "y": 0},
                 {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}]
        self.call("/actions", {"actions": [
            {"type": "pointer", "id": "finger", "parameters": {"pointerType": "touch"}, "actions": steps}]})

    def press(self, selector: str, keys: str) -> None:
        self.call(f"/element/{self.element(selector)}/value", {"text": keys})

    def type(self, selector: str, text: str) -> None:
        element = self.element(selector)
        self.call(f"/element/{element}/clear", {})
        self.call(f"/element/{element}/value", {"text": text})

    def text(self, selector: str) -> str:
        """With every run of white space as one space."""
        return " ".join(self.run(TEXT_OF, selector).split())

    def wait_for(self, selector: str, pattern: str, patience_s: float = 180) -> None:
        deadline = time.monotonic() + patience_s
        while not re.search(pattern, self.text(selector)):
            if time.monotonic() > deadline:
                raise AssertionError(f"{selector} never showed {pattern!r}, only {self.text(selector)!r}")
            time.sleep(0.1)

    def errors(self) -> list[str]:
        """What the console has shown as errors since the last call."""
        return [entry["message"] for entry in self.call("/se/log", {"type": "browser"})]

    def photograph(self, path: Path) -> None:
        path.write_bytes(base64.b64decode(self.call("/screenshot", None, "GET")))
