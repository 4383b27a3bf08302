"""The console in a real browser, on a real mesh. RANKCAST names the binary."""

import os
import re
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request

import pytest
from playwright.sync_api import expect, sync_playwright

RANKCAST = os.environ["RANKCAST"]
MESH = "--sources 2 --relays 8 --receivers 12 --rate 10 --size 4000 --duration 120 --liars 1 --no-quarantine"


def answers(address):
    try:
        return urllib.request.urlopen(address).status == 200
    except urllib.error.URLError:
        return False


@pytest.fixture(scope="module")
def lab():
    process = subprocess.Popen(
        [RANKCAST, "lab", "run", *MESH.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    try:
        address = next(found[0] for line in process.stdout if (found := re.search(r"http://[\d.:]+", line)))
        while not answers(address):
            assert process.poll() is None
            time.sleep(0.1)
        yield address
    finally:
        process.send_signal(signal.SIGINT)
        process.communicate()


@pytest.fixture
def page(lab):
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page()
        requested, errors = [], []
        page.on("request", lambda request: requested.append(request.url))
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(lab)
        yield page
        browser.close()
    assert errors == []
    assert all(url.startswith(lab) for url in requested)


def test_a_liar_is_shown_with_its_links_its_victims_and_its_proof(page):
    card = page.locator("#named article")
    expect(card).to_have_count(1)
    expect(card).to_contain_text("Errors entered on")
    expect(card).to_contain_text("Substations affected: receiver")
    with page.expect_download() as download:
        card.get_by_role("link").click()
    assert download.value.suggested_filename == card.locator("strong").inner_text() + ".proof"
    assert download.value.path().stat().st_size > 4000


def test_substations_are_listed_and_can_be_searched(page):
    expect(page.locator("#figures")).to_contain_text("12 of 12")
    expect(page.locator("#rows tr")).to_have_count(12)
    page.fill("#search", "RECEIVER1")
    expect(page.locator("#rows tr")).to_have_count(4)


def test_what_nodes_say_stays_text(page):
    markup = "<img src=x onerror=alert(1)>"

    def doctor(route):
        status = route.fetch().json()
        status["nodes"][-2].update(name=markup, role="receiver")
        status["bad_links"] = [{"link": markup, "ends": [markup, markup], "kind": "down", "loss": None}]
        route.fulfill(json=status)

    page.route("**/status.json", doctor)
    expect(page.locator("#bad-links")).to_contain_text(markup)
    expect(page.locator("#rows")).to_contain_text(markup)
    expect(page.locator("img")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")


def test_selecting_a_liar_lists_every_substation_that_it_affected(page):
    def doctor(route):
        status = route.fetch().json()
        liar = {"relay": "relay1", "proof": None, "offence": "", "entry_links": [], "witnesses": []}
        status["named"] = [liar | {"affected": [f"yard{number}" for number in range(300)]}]
        route.fulfill(json=status)

    page.route("**/status.json", doctor)
    card = page.locator("#named article")
    expect(card).to_contain_text("and 292 more")
    card.click()
    expect(card).to_contain_text("yard299")
    page.unroute_all(behavior="ignoreErrors")


def test_a_suspected_link_is_listed_with_both_its_ends_and_names_nobody(page):
    def doctor(route):
        status = route.fetch().json()
        status |= {"named": [], "suspected": [{"link": "ridge--yard", "ends": ["ridge", "yard"]}]}
        route.fulfill(json=status)

    page.route("**/status.json", doctor)
    expect(page.locator("#suspected")).to_contain_text("ridge--yard: yard says that ridge sent false bytes")
    expect(page.locator("#named")).to_contain_text("None.")
    page.unroute_all(behavior="ignoreErrors")


def test_a_dead_source_is_listed_and_its_last_rate_is_not_counted(page):
    def doctor(route):
        status = route.fetch().json()
        for source in (node for node in status["nodes"] if node["role"] == "source"):
            source.update(unheard=True, heard_ms_ago=9000, rates={"acknowledged": 77})
        route.fulfill(json=status)

    page.route("**/status.json", doctor)
    expect(page.locator("#troubled")).to_contain_text("source1 (source): not heard for 9 s")
    expect(page.locator("#figures div", has_text="batches a second").locator("dd")).to_have_text("0")
    page.unroute_all(behavior="ignoreErrors")


def test_a_substation_that_missed_batches_is_not_shown_as_live(page):
    def doctor(route):
        status = route.fetch().json()
        receiver = next(node for node in status["nodes"] if node["name"] == "receiver7")
        receiver.update(missed=588, missed_seconds_ago=12, gap=True, alarms=["not_connected"])
        route.fulfill(json=status)

    page.route("**/status.json", doctor)
    expect(page.locator("#figures")).to_contain_text("11 of 12")
    expect(page.locator("#rows tr").first.locator(".gap")).to_have_text(["gap", "588"])
    expect(page.locator("#troubled")).to_contain_text("missed 588 batches for good, the last 12 s ago")
    expect(page.locator("#alarmed")).to_contain_text("receiver7: not_connected")
    page.unroute_all(behavior="ignoreErrors")


def test_a_relay_that_refuses_errors_is_counted_and_listed(page):
    def doctor(route):
        status = route.fetch().json()
        relay = next(node for node in status["nodes"] if node["name"] == "relay2")
        relay.update(unheard=False, counters={"refused": 70}, rates={"refused": 3})
        route.fulfill(json=status)

    page.route("**/status.json", doctor)
    expect(page.locator("#figures div", has_text="refused at relays").locator("dd")).to_have_text("3")
    expect(page.locator("#troubled")).to_contain_text("relay2 (relay): refusing errors above t, 70 times")
    page.unroute_all(behavior="ignoreErrors")


def test_it_says_when_the_monitor_stops_answering(page):
    expect(page.locator("#stale")).to_be_hidden()
    page.route("**/status.json", lambda route: route.abort())
    expect(page.locator("#stale")).to_be_visible()


@pytest.mark.parametrize(
    ("path", "options", "code"),
    [
        ("/status.json", {"headers": {"Host": "elsewhere.example"}}, 403),
        ("/status.json", {"method": "POST"}, 405),
        ("/proofs/..%2Fnode.key", {}, 404),
    ],
)
def test_it_refuses_other_sites_writes_and_other_files(lab, path, options, code):
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(urllib.request.Request(lab + path, **options))
    assert refusal.value.code == code
