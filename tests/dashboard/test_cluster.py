"""The dashboard of a local cluster whose processes are paused or killed."""

import json
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlparse

import pytest

from browser import Page, start_browser, wait_until


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.environment = {**os.environ, "CANOPY_CONFIG": f"{directory}/client.toml"}

    def start_command(self, *arguments: str) -> subprocess.Popen[str]:
        return subprocess.Popen([os.environ["CANOPY_PROGRAM"], *arguments], env=self.environment,
                                stdout=subprocess.PIPE, text=True)

    def run_command(self, *arguments: str, expected_exit_code: int = 0) -> str:
        with self.start_command(*arguments) as process:
            output = process.communicate()[0]
        assert process.returncode == expected_exit_code, output
        return output.strip()

    def get_dashboard_url(self) -> str:
        return self.run_command("cluster", "dashboard", self.directory)

    def send_signal(self, signal_number: int, *process_names: str) -> None:
        for name in process_names:
            os.kill(int(Path(self.directory, name, "pid").read_text()), signal_number)


def fetch_report(dashboard_url: str) -> Any:
    url = urlparse(dashboard_url)
    connection = HTTPConnection(url.netloc, timeout=60)
    try:
        token = url.fragment.removeprefix("token=")
        connection.request("GET", "/report", headers={"Authorization": f"Bearer {token}"})
        return json.load(connection.getresponse())
    finally:
        connection.close()


@pytest.fixture(name="page", scope="module")
def open_browser() -> Iterator[Page]:
    with start_browser() as page:
        yield page


@pytest.fixture(name="cluster")
def run_cluster() -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory)
        try:
            options = ["--servers", "5", "--shards-per-server", "1", "--balancer", "off"]
            cluster.run_command("cluster", "up", directory, *options)
            yield cluster
        finally:
            cluster.run_command("cluster", "down", directory)


def test_control_plane_outages(page: Page, cluster: Cluster) -> None:
    page.open_url(cluster.get_dashboard_url())
    page.wait_for_text("#health", "healthy")
    cluster.send_signal(signal.SIGSTOP, "controller-0")
    page.wait_for_text("#health", "unknown")
    other_url = cluster.get_dashboard_url()
    assert urlparse(other_url).netloc == page.list_texts("#error a")[0]
    cluster.send_signal(signal.SIGKILL, "controller-0", "etcd")
    page.wait_for_text("#error", "the controller does not answer")

    page.open_url(other_url)
    page.wait_for_text("#findings", "etcd")
    page.wait_for_text("#health", "degraded")
    cluster.send_signal(signal.SIGKILL, "controller-1", "controller-2")
    cluster.run_command("cluster", "dashboard", cluster.directory, expected_exit_code=4)


def test_token_failover_and_markup_in_a_name(page: Page, cluster: Cluster) -> None:
    path = "/<img src=x onerror=alert(1)>\udcff"
    cluster.run_command("fs", "mkdir", path)
    cluster.run_command("subtree", "move", path, "--to", "1", "--json")
    cluster.send_signal(signal.SIGKILL, "server-2")
    url, _, token = cluster.get_dashboard_url().partition("#token=")
    page.driver.get(f"{url}#token={token}0")
    page.wait_for_text("#error", "token is missing or wrong")
    assert page.get_text("#map") == ""
    page.driver.find_element("id", "token").send_keys(token + "\n")

    page.wait_for_text("#changes", "failover\t2")
    page.wait_for_text("#summary", "4 of 5 servers up")
    expected_label = r"/<img src=x onerror=alert(1)>\xff"
    page.wait_for_text("#moves", expected_label)
    page.wait_for_text("#map", expected_label)
    assert page.list_texts("img") == []


def test_more_pages_than_threads_share_a_slow_report(cluster: Cluster) -> None:
    url = cluster.get_dashboard_url()
    cluster.send_signal(signal.SIGSTOP, "server-2")

    def is_report_shared() -> bool:
        with ThreadPoolExecutor(6) as pool:
            reports = list(pool.map(fetch_report, [url] * 6))
        assert any("kill -9" in finding["next_step"] for finding in reports[0]["findings"])
        return all(report["servers"] == reports[0]["servers"] for report in reports)

    try:
        wait_until(is_report_shared)
    finally:
        cluster.send_signal(signal.SIGCONT, "server-2")


def test_paused_controller_reports_a_gap(cluster: Cluster) -> None:
    url = cluster.get_dashboard_url()

    def get_primary() -> int:
        return int(fetch_report(other_url)["shards"][2]["server"])

    cluster.send_signal(signal.SIGSTOP, "controller-0")
    try:
        other_url = cluster.get_dashboard_url()
        cluster.send_signal(signal.SIGKILL, "server-2")
        wait_until(lambda: get_primary() != 2)
        cluster.run_command("cluster", "start", cluster.directory, "--server", "2")
        wait_until(lambda: get_primary() == 2)
    finally:
        cluster.send_signal(signal.SIGCONT, "controller-0")
    wait_until(lambda: any(change["shard"] == 2 and change["is_combined"]
                           for change in fetch_report(url)["primary_changes"]))


def test_renamed_directories_have_their_new_paths(page: Page, cluster: Cluster) -> None:
    for path in ["/old", "/old/inner", "/target", "/removed"]:
        cluster.run_command("fs", "mkdir", path)
    for shard, path in enumerate(["/old", "/old/inner", "/removed"], 1):
        cluster.run_command("subtree", "move", path, "--to", str(shard))
    cluster.run_command("fs", "mv", "/old", "/target/new")
    cluster.run_command("fs", "mv", "/target", "/final")
    cluster.run_command("fs", "rmdir", "/removed")
    expected_labels = {"/final/new (part)", "/final/new/inner", "/ (an unknown directory below)"}
    page.open_url(cluster.get_dashboard_url())
    assert expected_labels <= set(page.list_texts(".range .text"))
    assert "/final/new/inner\n" in cluster.run_command("subtree", "list")


def test_blocked_rename_is_one_row_with_a_growing_wait(page: Page, cluster: Cluster) -> None:
    page.open_url(cluster.get_dashboard_url())
    cluster.run_command("fs", "mkdir", "/source", "/destination")
    cluster.run_command("fs", "create", "/source/file")
    # Last, because a rename first queries a shard that has not answered within 5 s.
    cluster.run_command("subtree", "move", "/destination", "--to", "2")
    cluster.send_signal(signal.SIGSTOP, "server-2", "server-3")  # Shard 0 has servers 0, 1 and 2.
    with cluster.start_command("fs", "mv", "/source/file", "/destination/file") as rename:
        def get_wait_ms() -> int:
            waits = page.list_texts("#blocked td:first-child")
            assert len(waits) <= 1
            return int(waits[0].replace(",", "")) if waits else 0

        try:
            # A retransmission expires after at most 7 s.
            wait_until(lambda: get_wait_ms() > 8000, lambda: page.get_text("body"))
            assert "waits for shard 2" in page.get_text("#blocked table")
            assert page.get_text("#blocked .incomplete").startswith("Incomplete: shard")
        finally:
            cluster.send_signal(signal.SIGCONT, "server-2", "server-3")
    assert rename.returncode == 0
