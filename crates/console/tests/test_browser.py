"""The console in a real browser, on a real mesh. RANKCAST names the binary."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.error
import urllib.request

import pytest
from playwright.sync_api import expect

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
def page(lab, visit):
    return visit(lab)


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


def test_a_stream_shows_its_writer_its_keepers_and_its_rate(page):
    cells = ["source1", "source1", "●", "0", "●●● 3 of 3", re.compile(r"^[1-9]"), "none of 12"]
    expect(page.locator("#streams tr").first.locator("td")).to_have_text(cells)


def test_a_substation_has_a_page(page):
    page.fill("#search", "receiver7")
    expect(page.locator("#rows tr")).to_have_count(1)
    page.locator("#rows").get_by_role("link", name="receiver7").click()
    expect(page.locator("#node h2")).to_have_text("receiver7 substation live")
    expect(page.locator("#node tr", has_text="source2")).to_contain_text(re.compile(r"live[1-9]"))
    expect(page.locator("#node")).to_contain_text("--receiver7")
    page.go_back()
    expect(page.locator("#rows")).to_be_visible()


def test_a_substations_page_shows_its_routes_with_measured_figures_and_a_verdict(page):
    page.goto(page.url + "#node=receiver7")
    expect(page.locator("#verdict")).to_have_text(re.compile(r"^receiver7 is (on time|late)"))
    expect(page.locator(".route h3")).to_have_text(["The route of source1", "The route of source2"])
    last_hop = page.locator(".route").first.locator("tr", has_text="→ receiver7").first
    figures = ["→", r"^[\d.,]+ msdeclared", r"^[\d.]+%declared", r"^[\d.]+ [kM]bit/s"]
    expect(last_hop.locator("td")).to_have_text([re.compile(figure) for figure in figures])


def test_the_whole_status_is_still_served(lab):
    status = json.load(urllib.request.urlopen(f"{lab}/status.json"))
    assert sum(node["role"] == "receiver" for node in status["nodes"]) == 12


def test_it_says_when_the_monitor_stops_answering(page):
    expect(page.locator("#stale")).to_be_hidden()
    page.route("**/overview.json*", lambda route: route.abort())
    expect(page.locator("#stale")).to_be_visible()


@pytest.mark.parametrize(
    ("path", "options", "code"),
    [
        ("/status.json", {"headers": {"Host": "elsewhere.example"}}, 403),
        ("/overview.json", {"headers": {"Host": "elsewhere.example"}}, 403),
        ("/overview.json?page=last", {}, 400),
        ("/status.json", {"method": "POST"}, 405),
        ("/proofs/..%2Fnode.key", {}, 404),
    ],
)
def test_it_refuses_other_sites_writes_and_other_files(lab, path, options, code):
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(urllib.request.Request(lab + path, **options))
    assert refusal.value.code == code
