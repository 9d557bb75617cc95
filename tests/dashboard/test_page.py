"""The dashboard's page, on reports that the test prepares."""

import json
import mimetypes
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

from browser import Page, start_browser, wait_until

ASSET_DIRECTORY = Path(__file__).parents[2] / "src/cli/monitoring/assets"
SHARD_TABLES = ["#subtrees", "#clients", "#moves", "#blocked"]
Json = dict[str, Any]


def make_range(path: str, request_rate: int = 0, **fields: object) -> Json:
    return {"path": path, "is_whole_subtree": True, "request_rate": request_rate, **fields}


def make_report() -> Json:
    return {
        "health": "healthy", "findings": [], "request_rate": 0, "age_ms": 0,
        "commit_latency": {"p50_ms": 1, "p99_ms": 2},
        "controller": {"id": 0, "started_ms": 0},
        "dashboards": [{"controller": index, "address": f"127.0.0.1:730{index}"}
                       for index in range(2)],
        "servers": [{"id": index, "is_up": True, "request_rate": 0, "busy_percent": 1}
                    for index in range(3)],
        "shards": [{"id": index, "server": index, "is_serving": True, "request_rate": 0,
                    "entry_count": 0, "range_count": 0, "ranges": []} for index in range(3)],
        "subtrees": [], "clients": [], "moves": [], "blocked": [], "primary_changes": []}


class MockController(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.report = make_report()
        self.request_count = 0
        self.token: str | None = None
        self.is_resumed = threading.Event()
        self.is_resumed.set()

    def wait_for_drawn_report(self) -> None:
        """The page requests a report only after it has drawn the previous one."""
        expected_count = self.request_count + 2
        wait_until(lambda: self.request_count >= expected_count)


class RequestHandler(BaseHTTPRequestHandler):
    server: MockController

    def do_GET(self) -> None:
        asset = ASSET_DIRECTORY / (self.path[1:] or "dashboard.html")
        if self.path == "/report":
            if self.server.token and self.headers["Authorization"] != f"Bearer {self.server.token}":
                return self.send_error(403)
            self.server.request_count += 1
            self.server.is_resumed.wait()
            body = json.dumps(self.server.report).encode()
        elif asset.is_file():
            body = asset.read_bytes()
        else:
            return self.send_error(404)
        self.send_response(200)
        self.send_header("Content-Type", mimetypes.guess_type(asset)[0] or "application/json")
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture(name="page", scope="module")
def open_browser() -> Iterator[Page]:
    with start_browser() as page:
        yield page


@pytest.fixture(name="controller")
def run_controller() -> Iterator[MockController]:
    with MockController() as controller:
        threading.Thread(target=controller.serve_forever, args=[0.01]).start()
        yield controller
        controller.is_resumed.set()
        controller.shutdown()


def test_pending_request_makes_the_data_stale(page: Page, controller: MockController) -> None:
    page.open_url(controller.url)
    controller.is_resumed.clear()
    page.wait_for_text("#error", "its report is late")  # The request has not timed out.
    assert page.get_text("#health") == "unknown"
    assert "Controller 0 at 127.0.0.1" in page.get_text("#error")
    assert page.list_texts("#error a") == ["127.0.0.1:7301"]
    controller.is_resumed.set()
    page.wait_for_text("#health", "healthy")
    assert page.get_text("#error") == ""


def test_old_report_is_stale_on_arrival(page: Page, controller: MockController) -> None:
    controller.report["age_ms"] = 3_600_000
    page.open_url(controller.url)
    assert page.get_text("#health") == "unknown"
    assert "The data below is 36" in page.get_text("#error")


def test_silent_shards_are_not_reported_as_empty(page: Page, controller: MockController) -> None:
    page.open_url(controller.url)
    assert [page.get_text(table) for table in SHARD_TABLES] == ["None"] * 4
    assert "since this controller started at 1970-01-01 00:00:00 UTC" in page.get_text("#changes")

    controller.report["shards"][1]["is_serving"] = False
    controller.report["subtrees"] = [{"path": "/a", "request_rate": 5, "shards": [0]}]
    controller.wait_for_drawn_report()
    assert page.get_text("#blocked") == "Unknown: shard 1 does not answer"
    assert page.get_text("#subtrees").startswith("Incomplete: shard 1 does not answer")
    assert "at least 0 requests/s" in page.get_text("#summary")

    controller.report["subtrees"] = []
    for shard in controller.report["shards"]:
        shard["is_serving"] = False
    controller.wait_for_drawn_report()
    assert [page.get_text(table) for table in SHARD_TABLES] == ["Unknown: no shard answers"] * 4
    assert "requests/s" not in page.get_text("#summary, #map")


def test_latency_chart_has_a_gap_while_idle(page: Page, controller: MockController) -> None:
    page.open_url(controller.url)
    for latency_ms in [None, 1]:
        controller.report["commit_latency"] = {"p50_ms": latency_ms, "p99_ms": latency_ms}
        controller.wait_for_drawn_report()
    assert page.evaluate_each("path.p50", "element.getAttribute('d')")[0].count("M") >= 2


def test_hottest_range_of_a_server_is_first(page: Page, controller: MockController) -> None:
    shards = controller.report["shards"]
    shards[0].update(server=1, ranges=[make_range(f"/cold{index}") for index in range(12)])
    shards[1].update(ranges=[make_range("/hot", 900)])
    page.open_url(controller.url)
    assert page.list_texts(".range .text")[0] == "/hot"


def test_selection_survives_reports(page: Page, controller: MockController) -> None:
    controller.report["subtrees"] = [{"path": "/first", "request_rate": 5, "shards": [0]}]
    page.open_url(controller.url)
    page.evaluate_each("#subtrees .text", "getSelection().selectAllChildren(element)")
    controller.report["subtrees"] = [{"path": "/second", "request_rate": 6, "shards": [0]}]
    controller.wait_for_drawn_report()
    assert page.evaluate_each("body", "getSelection().toString()") == ["/first"]
    assert "Not updated" in page.evaluate_each(
        "section:has(#subtrees) h2", "getComputedStyle(element, '::after').content")[0]
    page.evaluate_each("body", "getSelection().removeAllRanges()")
    page.wait_for_text("#subtrees", "/second")


def test_distinct_names_have_distinct_single_lines(page: Page, controller: MockController) -> None:
    controller.report["shards"][0]["ranges"] = [
        make_range("/caf\ufffd", path_hex=b"/caf\xe9".hex()),
        make_range("/caf\ufffd", path_hex=b"/caf\xe8".hex()),
        make_range("/caf\\xe9"), make_range("/café"), make_range("/a\nb\u202e")]
    page.open_url(controller.url)
    assert page.list_texts(".range .text") == [
        r"/caf\xe9", r"/caf\xe8", r"/caf\\xe9", "/café", r"/a\x0ab\xe2\x80\xae"]


def test_valid_text_is_not_escaped(page: Page, controller: MockController) -> None:
    persian = "/\u0645\u06cc\u200c\u0631\u0648\u0645"
    controller.report["shards"][0]["ranges"] = [
        make_range("", path_hex=b"/caf\xc3\xa9\xe9/\xe2\x82".hex()), make_range(persian),
        make_range("/a\u200cb")]
    page.open_url(controller.url)
    assert page.list_texts(".range .text") == [r"/café\xe9/\xe2\x82", persian, r"/a\xe2\x80\x8cb"]


@pytest.mark.parametrize("name", ["\u05e9\u05dc\u05d5\u05dd", "\u05d0\u05d1 \u05d2\u05d3-\u05d4"])
def test_right_to_left_name_keeps_its_position(page: Page, controller: MockController,
                                               name: str) -> None:
    controller.report["shards"][0]["ranges"] = [make_range(f"/n/{name}/2024/01")]
    page.open_url(controller.url)
    offsets = page.evaluate_each(".range .text", """{
        const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
        const offsets = [];
        while (walker.nextNode()) {
          for (let index = 0; index < walker.currentNode.length; ++index) {
            const range = new Range();
            range.setStart(walker.currentNode, index);
            range.setEnd(walker.currentNode, index + 1);
            offsets.push(range.getBoundingClientRect().left);
          }
        }
        return offsets; }""")[0]
    offsets[3:3 + len(name)] = reversed(offsets[3:3 + len(name)])
    assert offsets == sorted(offsets)


def test_gaps_and_drained_servers_are_marked(page: Page, controller: MockController) -> None:
    controller.report["servers"][2].update(is_up=False, is_drained=True)
    controller.report["shards"][2].update(server=0, is_serving=False)
    controller.report["primary_changes"] = [{
        "earliest_time_ms": 0, "time_ms": 60_000, "is_failover": True, "is_combined": True,
        "shard": 1, "previous_primary": 1, "primary": 1}]
    page.open_url(controller.url)
    assert page.list_texts("#map h3")[2] == "Server 2 drained"
    assert page.list_texts(".down") == []
    assert "may be outdated" in page.get_text("#summary")
    assert page.list_texts("#changes td") == [
        "1970-01-01 00:00:00 to 1970-01-01 00:01:00", "failover", "1", "1 → … → 1"]


def test_narrow_dark_window_is_readable(page: Page, controller: MockController) -> None:
    path = "/" + "x" * 200
    controller.report["shards"][0]["ranges"] = [make_range(path)]
    controller.report["subtrees"] = [{"path": path, "request_rate": 5, "shards": [0]}]
    page.open_url(controller.url, width=360, color_scheme="dark")
    assert page.evaluate_each("html, .text", "element.scrollWidth <= element.clientWidth") == [
        True] * 3
    assert min(page.evaluate_each("svg text", "element.getBoundingClientRect().height")) >= 12
    background = page.evaluate_each("body", "getComputedStyle(element).backgroundColor")[0]
    assert max(json.loads("[" + background[4:-1] + "]")) < 64


def test_times_are_in_utc_with_a_date(page: Page, controller: MockController) -> None:
    page.driver.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
    controller.report["primary_changes"] = [{
        "time_ms": 86_400_000, "is_failover": True, "shard": 1, "previous_primary": 1,
        "primary": 2}]
    page.open_url(controller.url)
    assert page.list_texts("#changes :is(th, td):first-child") == [
        "Time (UTC)", "1970-01-02 00:00:00"]


def make_large_report(server_count: int) -> Json:
    report = make_report()
    report["servers"] = [{**report["servers"][0], "id": index} for index in range(server_count)]
    report["shards"] = [{**report["shards"][0], "id": index, "server": index,
                         "ranges": [make_range("/burst", 900)]} for index in range(server_count)]
    report["subtrees"] = [
        {"path": "/burst", "request_rate": 900, "shards": list(range(server_count))}]
    return report


@pytest.mark.parametrize("width", [375, 1280])
def test_large_cluster_keeps_health_and_tables_in_view(page: Page, controller: MockController,
                                                       width: int) -> None:
    controller.report = make_large_report(64)
    page.open_url(controller.url, width=width)
    assert page.list_texts("#subtrees td") == ["900", "64 shards", "/burst"]
    assert page.evaluate_each("html, #subtrees", "element.scrollWidth <= element.clientWidth") == [
        True] * 2
    for table in SHARD_TABLES + ["#changes"]:
        page.driver.find_element("css selector", f"nav a[href='{table}']").click()
        assert page.evaluate_each(f"#health, section:has({table}) h2", """{
            const {left, top} = element.getBoundingClientRect();
            return element.contains(document.elementFromPoint(left + 8, top + 8)); }""") == [
                True] * 2


def test_thousand_servers_are_a_grid_above_the_busiest(page: Page,
                                                       controller: MockController) -> None:
    report = make_large_report(1000)
    report["servers"][900]["request_rate"] = 5000
    for index in range(100, 400):
        report["servers"][index]["is_up"] = report["shards"][index]["is_serving"] = False
    controller.report = report
    page.open_url(controller.url)
    assert len(page.list_texts("#grid .cell")) == 1000
    assert len(page.list_texts("#grid .failed")) == 300
    headings = page.list_texts("#map h3")
    assert len(headings) == 48 and headings[-1].startswith("Server 900 5,000")
    assert "Server 100 does not answer" in headings
    assert "300 shards do not answer" in page.get_text("#subtrees")


def test_cut_list_has_a_note(page: Page, controller: MockController) -> None:
    controller.report["moves"] = [make_range(
        "/a", started_ms=0, state="finished", reason="heat", exporter=0, importer=1,
        record_count=1)] * 32
    page.open_url(controller.url)
    assert page.list_texts("#moves .note") == []
    controller.report["has_more_moves"] = True
    page.wait_for_text("#moves .note", "Only the 32 latest moves are listed")


def test_login_explains_the_token(page: Page, controller: MockController) -> None:
    controller.token = "right"
    page.driver.get(controller.url)
    wait_until(lambda: page.evaluate_each("#login", "element.hidden") == [False])
    assert "token_file" in page.get_text("#login")
    assert page.get_text("#login-result") == ""
    token_input = page.driver.find_element("id", "token")
    token_input.send_keys("other\n")
    page.wait_for_text("#login-result", "This token is wrong")
    token_input.clear()
    token_input.send_keys("right\n")
    page.wait_for_text("#summary", "servers up")
    assert page.evaluate_each("#login", "element.hidden") == [True]
