"""The life of a deployment, with commands flowing throughout. `.ci/deployment` runs it."""

import json
import os
import shutil
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from deployment import ADDRESSES, GATEWAYS, NODES, PASSWORD, SOURCES, Deployment
from hosts import connect, until
from playwright.sync_api import Page, expect, sync_playwright

from rankcast import Batch, Gap, Oldest, Publisher, Subscriber

LAB_BUILD = os.environ["RANKCAST"]
SCREENSHOTS = Path(os.environ["RANKCAST_SCREENSHOTS"])
PATIENCE = 40
"""How many seconds delivery may stop for."""


class Traffic:
    """A control center that sends 50 batches a second, and an application at each gateway."""

    def __init__(self, grid: Deployment) -> None:
        self.sent: list[bytes] = []
        self.received: dict[str, list[bytes]] = {name: [] for name in GATEWAYS}
        self._enough, self._threads = threading.Event(), ThreadPoolExecutor()
        self._subscribers = {name: Subscriber([grid.remote(name)], [Oldest("north")]) for name in GATEWAYS}
        self._publishing = self._threads.submit(self._publish, grid)
        self._work = [self._publishing, *(self._threads.submit(self._subscribe, name) for name in GATEWAYS)]

    def _publish(self, grid: Deployment) -> None:
        with Publisher("dispatch", [grid.remote(name) for name in SOURCES]) as publisher:
            while not self._enough.wait(0.02):
                self.sent.append(os.urandom(48_000))
                receipt = publisher.send(self.sent[-1])
        receipt.result()

    def _subscribe(self, name: str) -> None:
        for event in self._subscribers[name]:
            assert not isinstance(event, Gap)
            if isinstance(event, Batch):
                self.received[name].append(event.payload)

    def _reaches(self, count: int) -> bool:
        for work in self._work:
            if work.done():
                work.result()
        return all(len(received) >= count for received in self.received.values())

    def flows(self, after: str) -> None:
        count, start = len(self.sent) + 5, time.monotonic()
        until(f"batches after {after}", lambda: self._reaches(count), PATIENCE)
        print(f"after {after}: {count} batches delivered, {time.monotonic() - start:.1f} s later")

    def finish(self) -> None:
        self._enough.set()
        self._publishing.result()
        until("the last batches", lambda: self._reaches(len(self.sent)), PATIENCE)
        assert all(received == self.sent for received in self.received.values())
        print(f"all {len(self.sent)} batches reached both gateways")

    def close(self) -> None:
        self._enough.set()
        for subscriber in self._subscribers.values():
            subscriber.close()


@pytest.fixture
def grid(tmp_path: Path) -> Iterator[Deployment]:
    connect("192.0.2.100")
    grid = Deployment(tmp_path)
    try:
        grid.set_up()
        yield grid
    finally:
        for host in grid.hosts.values():
            host.cut_power()


@pytest.fixture
def traffic(grid: Deployment) -> Iterator[Traffic]:
    traffic = Traffic(grid)
    yield traffic
    traffic.close()


@pytest.fixture
def console(grid: Deployment) -> Iterator[Page]:
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        address = f"https://{ADDRESSES['monitor']}:8470"
        assert browser.new_page(ignore_https_errors=True).request.get(address).status == 401
        page = browser.new_page(
            ignore_https_errors=True, http_credentials={"username": "operator", "password": PASSWORD}
        )
        page.goto(address)
        yield page
        browser.close()


def a_liar_is_shown(grid: Deployment, console: Page, traffic: Traffic) -> None:
    ridge, card = grid["ridge"], console.locator("#named article")
    shutil.copy(LAB_BUILD, ridge.root / "opt/rankcast-with-lab")
    expect(card).to_have_count(0)
    with subprocess.Popen(ridge.command(ridge.manual("lab lie")), stdout=subprocess.PIPE, text=True) as liar:
        try:
            expect(card.locator("strong")).to_have_text("ridge")
            shown = time.time()
            assert liar.stdout
            seconds = shown - int(liar.stdout.readline().split()[-1]) / 1e6
            print(f"the console showed the liar {seconds:.2f} s after its first lie")
            assert seconds < 5
            expect(card).to_contain_text("Errors entered on: gateway--ridge")
            expect(card).to_contain_text("Substations affected: gateway")
            console.screenshot(path=SCREENSHOTS / "liar.png")
            traffic.flows("a liar")
        finally:
            ridge.run("kill $(sudo -u rankcast pidof rankcast-with-lab)")
    with console.expect_download() as download:
        card.get_by_role("link").click()
    download.value.save_as(grid["desk"].home / "ridge.proof")
    assert "relay ridge lied" in grid.operate("rankcast proof verify ridge.proof")
    assert "relay ridge lied" in grid["monitor"].run("journalctl --priority warning RANKCAST_KIND=named")
    assert 'relay="ridge"' in fetch("monitor", "metrics")

    ridge.run("sudo systemctl start rankcast@ridge")
    grid.rotate("ridge")
    expect(card).to_have_count(0)


def systemd_revives_nodes(grid: Deployment) -> None:
    grid["k1"].run("systemctl kill --signal KILL rankcast@k1")
    grid["valley"].run("systemctl kill --signal STOP rankcast@valley")
    hosts, back = (grid["k1"], grid["valley"]), ["1", "running"]
    until("both to be back", lambda: all(host.unit("NRestarts,SubState").split() == back for host in hosts))
    assert "Watchdog timeout" in grid["valley"].run("journalctl --unit rankcast@valley")
    assert [name for name in NODES if grid[name].unit("NRestarts") != "0"] == ["k1", "valley"]


def each_node_is_upgraded(grid: Deployment, traffic: Traffic) -> None:
    for name in NODES:
        host = grid[name]
        before = host.unit("MainPID")
        host.run("sudo apt reinstall ./rankcast_*.deb")
        assert host.unit("MainPID") == before
        host.follow("systemctl restart")
        assert host.unit("MainPID") != before
        assert "Deactivated successfully" in host.run(f"journalctl --unit rankcast@{name}")
        traffic.flows(f"restarting {name}")


def a_gateway_is_replaced(grid: Deployment) -> None:
    old = grid["gateway"]
    new = grid.unbox("gateway")
    old.cut_power()
    new.install()
    key = new.follow("keygen node")
    grid.configure("gateway")
    grid.list_key("gateway", key, "--wait 0s")
    grid.start("gateway")


def the_record_holds(grid: Deployment) -> None:
    log = grid["monitor"].run("sudo rankcast events /var/lib/rankcast/monitor")
    events = [json.loads(line) for line in log.splitlines()]
    assert {event["relay"] for event in events if event["event"] == "named"} == {"ridge"}
    assert {event["by"] for event in events if event["event"] == "progress"} == set(GATEWAYS)
    (grid["desk"].home / "events.jsonl").write_text(log)
    assert grid.operate("rankcast proof progress <events.jsonl").startswith("verified")


def fetch(name: str, page: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text: str = direct.open(f"http://{ADDRESSES[name]}:9477/{page}").read().decode()
    return text


def test_nothing_is_lost(grid: Deployment, console: Page, traffic: Traffic) -> None:
    traffic.flows("the start")
    for name in NODES:
        fetch(name, "health")
    grid["gateway"].run(
        "sudo -u nobody rankcast subscribe /var/lib/rankcast/gateway --from now --count 1 >first"
    )
    expect(console.locator("#figures")).to_contain_text("2 of 2")
    console.screenshot(path=SCREENSHOTS / "healthy.png")

    a_liar_is_shown(grid, console, traffic)
    for name in "north-a", "k2", "harbour":
        grid.rotate(name)
        traffic.flows(f"rotating {name}'s key")
    each_node_is_upgraded(grid, traffic)
    systemd_revives_nodes(grid)
    traffic.flows("a crash and a hang")

    grid["north-a"].cut_power()
    grid.operate(grid["desk"].manual("takeover", about=grid["north-b"]))
    traffic.flows("the failover")
    a_gateway_is_replaced(grid)
    traffic.flows("replacing a gateway")
    expect(console.locator("#figures")).to_contain_text("2 of 2")
    expect(console.locator("#outages")).to_contain_text("north-a (source): not heard")
    console.screenshot(path=SCREENSHOTS / "one-source-lost.png")

    traffic.finish()
    the_record_holds(grid)
    grid["harbour"].run("sudo apt purge --yes rankcast; test -s /var/lib/rankcast/harbour/node.key")
    assert grid["harbour"].unit("ActiveState") == "inactive"
