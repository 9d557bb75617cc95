"""The dashboard in a headless Chromium that can reach only 127.0.0.1."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from selenium.webdriver.chrome.options import Options
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.chrome.webdriver import WebDriver

TIMEOUT_SECONDS = 60
ARGUMENTS = ["--headless", "--disable-gpu", "--disable-quic", "--disable-background-networking",
             "--disable-component-update", "--disable-sync", "--no-proxy-server",
             "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]


def wait_until(condition: Callable[[], object], describe_state: Callable[[], object] = str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, describe_state()
        time.sleep(0.05)


class Page:
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def open_url(self, url: str, width: int = 1280, color_scheme: str = "light") -> None:
        self.driver.get("about:blank")
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": 900, "deviceScaleFactor": 1, "mobile": False})
        self.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {
            "features": [{"name": "prefers-color-scheme", "value": color_scheme}]})
        self.driver.get(url)
        self.wait_for_text("#summary", "servers up")

    def evaluate_each(self, selector: str, expression: str) -> list[Any]:
        """Returns `expression` for each `element` that matches `selector`."""
        return list(self.driver.execute_script(
            f"return [...document.querySelectorAll(arguments[0])].map((element) => {expression})",
            selector))

    def list_texts(self, selector: str) -> list[str]:
        return self.evaluate_each(selector, "element.innerText")

    def get_text(self, selector: str) -> str:
        return "\n".join(self.list_texts(selector))

    def wait_for_text(self, selector: str, text: str) -> None:
        wait_until(lambda: text in self.get_text(selector), lambda: self.get_text("body"))


@contextmanager
def start_browser() -> Iterator[Page]:
    options = Options()
    for argument in ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)  # type: ignore[no-untyped-call]
    with WebDriver(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield Page(driver)
