"""The console in a real browser, on meshes of the grid's size and ten times that, with statuses made up."""

import json
import math
import re
import time

import pytest
from mock_monitor import serve
from playwright.sync_api import expect

LIAR = {"relay": "relay1", "proof": None, "offence": "", "entry_links": [], "affected": [], "witnesses": []}
# Keeps where each text of the map's last drawing stands.
WATCH_LABELS = """() => {
    const pen = CanvasRenderingContext2D.prototype, { scale, fillText } = pen;
    pen.scale = function (...by) { window.labels = []; scale.apply(this, by); };
    pen.fillText = function (text, x, y) { labels.push({ text, x, y }); fillText.call(this, text, x, y); };
}"""


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    with serve(tmp_path_factory.mktemp("grid"), 900, "positions", "regions") as grid:
        yield grid


@pytest.fixture
def grid(served):
    served.heal()
    return served


@pytest.fixture
def page(grid, visit):
    page = visit(grid.address)
    expect(page.locator("#calm")).to_be_visible()
    expect(page.locator("#figures")).to_contain_text("900 of 900")
    return page


def figure(page, name):
    return page.locator("#figures div", has_text=name).locator("dd")


def label(page, text):
    found = page.wait_for_function("text => window.labels?.find(it => it.text === text)", arg=text)
    return {axis: found.json_value()[axis] for axis in "xy"}


def healthy_poll(mesh):
    while json.loads(poll := mesh.get("overview.json"))["marks"]["nodes"]:
        time.sleep(0.1)
    return poll


def test_what_nodes_say_stays_text(grid, page):
    markup = "<img src=x onerror=alert(1)>"
    grid.status["bad_links"] = [{"link": markup, "ends": [markup, markup], "kind": "down", "loss": None}]
    grid.status["suspected"] = [{"link": markup, "ends": [markup, markup]}]
    grid.status["named"] = [LIAR | {"relay": markup, "offence": markup, "affected": [markup]}]
    grid.nodes["receiver7"].update(alarms=[markup])
    grid.kill({"receiver8"})
    grid.save()

    # No topology can hold such a name.
    def rename(route):
        route.fulfill(body=re.sub(r"\b(receiver8|source1|(north|south)-\w+)\b", markup, route.fetch().text()))

    page.route("**/*.json*", rename)
    page.reload()
    for panel in ["bad-links", "suspected", "named", "alarmed", "outages", "rows", "streams", "region"]:
        expect(page.locator(f"#{panel}")).to_contain_text(markup)
    for name in ["receiver7", markup]:
        page.goto(f"{grid.address}/#node={name}")
        expect(page.locator("#node")).to_contain_text("No node" if name == markup else name)
        expect(page.locator("#node")).to_contain_text(markup)
        expect(page.locator("img")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")


def test_selecting_a_liar_lists_every_substation_that_it_affected(grid, page):
    grid.status["named"] = [LIAR | {"affected": [f"yard{number}" for number in range(300)]}]
    grid.save()
    card = page.locator("#named article")
    expect(card).to_contain_text("and 292 more")
    card.click()
    expect(card).to_contain_text("yard299")


def test_a_suspected_link_is_listed_with_both_its_ends_and_names_nobody(grid, page):
    grid.status["suspected"] = [{"link": "ridge--yard", "ends": ["ridge", "yard"]}]
    grid.save()
    expect(page.locator("#suspected")).to_contain_text("ridge--yard: yard says that ridge sent false bytes")
    expect(page.locator("#named")).to_contain_text("None.")


def test_a_dead_source_is_listed_and_its_last_rate_is_not_counted(grid, page):
    grid.kill(grid.where("role", "source"))
    grid.save()
    expect(page.locator("#outages")).to_contain_text("source1 (source): not heard for 9 s")
    expect(figure(page, "batches a second")).to_have_text("0")


def test_a_substation_that_missed_batches_is_not_shown_as_live(grid, page):
    grid.nodes["receiver7"].update(missed=588, missed_seconds_ago=12, gap=True, alarms=["not_connected"])
    grid.save()
    expect(page.locator("#figures")).to_contain_text("899 of 900")
    expect(page.locator("#rows tr").first.locator(".gap")).to_have_text(["gap", "588"])
    expect(page.locator("#troubled")).to_contain_text("missed 588 batches for good, the last 12 s ago")
    expect(page.locator("#alarmed")).to_contain_text("not_connected: receiver7")


def test_a_relay_that_refuses_errors_is_counted_and_listed(grid, page):
    grid.nodes["relay2"].update(counters={"refused": 70}, rates={"refused": 3})
    grid.save()
    expect(figure(page, "refused at relays")).to_have_text("3")
    expect(page.locator("#troubled")).to_contain_text("relay2 (relay): refusing errors above t, 70 times")


def test_streams_show_a_takeover_a_lost_keeper_no_writer_and_who_is_behind(grid, page):
    grid.kill({"source1", "source1-keeper2", "receiver1"})
    grid.status["writers"] |= {"source1": "source1-standby1", "source2": None}
    grid.nodes["source1-standby1"].update(counters={"takeovers": 1}, rates={"acknowledged": 1500})
    grid.nodes["source1-standby1"]["streams"]["source1"].update(state="live")
    for number in [17, 55, 340]:
        grid.nodes[f"receiver{number}"]["streams"]["source1"].update(state="behind", lag=number)
    grid.save()
    rows, behind = page.locator("#streams tr"), "1 out, 3 behind: receiver340, receiver55, and 1 more"
    cells = ["source1", "source1-standby1", "✕●", "1", "●✕● 2 of 3", "1,500", behind]
    expect(rows.first.locator("td")).to_have_text(cells)
    expect(rows.nth(1)).to_contain_text("no writer")
    expect(figure(page, "streams written")).to_have_text("5 of 6")
    page.get_by_role("link", name="3 behind").click()
    expect(page.locator("#rows tr").first).to_contain_text("receiver340behind340")


def test_a_blackout_is_one_outage_and_hides_no_other_fault(grid, page):
    def is_dark(node):
        return node["role"] in ["relay", "receiver"] and math.dist(node["position"], (0.68, 0.3)) < 0.15

    dark = {node["name"] for node in grid.map["nodes"] if is_dark(node)}
    links, lossy = grid.kill(dark), grid.report({"relay20"}, "lossy")
    relays = len(dark & grid.where("role", "relay"))
    grid.save()
    page.evaluate(WATCH_LABELS)
    title = f"{relays} relays and {len(dark) - relays} substations: not heard for 9 s · {links} links down"
    expect(page.locator("#outages li")).to_have_text([re.compile(title)])
    expect(page.locator("#bad-links li")).to_have_text([f"lossy on {lossy} links of relay20"])
    page.click("#map", position=label(page, f"outage: {len(dark)} nodes"))
    expect(page.locator("#shown")).to_contain_text(f"{len(dark) - relays} in the outage")

    far = min(grid.where("region", "north-west") & grid.where("role", "receiver"))
    grid.kill({far})
    grid.save()
    expect(page.locator("#outages li")).to_have_text([re.compile(title), re.compile(rf"{far} \(substation")])


def test_the_loss_of_every_substation_is_one_outage(grid, page):
    links = grid.kill(grid.where("role", "receiver"))
    grid.save()
    expect(page.locator("#outages li")).to_have_text([re.compile(f"900 substations.*{links:,} links down")])
    expect(page.locator("#bad-links")).to_be_hidden()


def test_dead_links_show_a_node_as_cut_off_unless_it_is_still_heard(grid, page):
    grid.report({"receiver7", "receiver8"}, "down")
    for name in ["receiver7", "receiver9"]:
        grid.nodes[name].update(heard_ms_ago=4000)
    grid.save()
    expect(page.locator("#rows tr").first).to_contain_text("receiver7cut off")
    expect(figure(page, "substations live")).to_have_text("899 of 900")
    expect(page.locator("#bad-links")).to_contain_text("receiver8")


def test_the_pages_of_a_region_list_each_of_its_substations(grid, page):
    receivers = (node for node in grid.map["nodes"] if node["role"] == "receiver")
    wanted = [node["name"] for node in receivers if node["position"][0] < 1 / 3 and node["position"][1] < 0.5]
    page.select_option("#region", "south-west")
    listed, pages = [], math.ceil(len(wanted) / 50)
    for number in range(1, pages + 1):
        expect(page.locator("#page")).to_have_text(f"{number} of {pages}")
        listed += page.locator("#rows a").all_inner_texts()
        if number < pages:
            page.click("#later")
    assert sorted(listed) == sorted(wanted)


@pytest.mark.parametrize(("receivers", "options"), [(900, ["positions"]), (900, []), (9000, [])])
def test_every_region_is_labelled_and_the_poll_does_not_grow(tmp_path, visit, receivers, options):
    with serve(tmp_path, 90) as small, serve(tmp_path, receivers, *options) as mesh:
        assert len(healthy_poll(mesh)) < 1.03 * len(healthy_poll(small)) < 12_000
        page = visit(mesh.address)
        page.evaluate(WATCH_LABELS)
        places = {name: label(page, name) for name in {node["region"] for node in mesh.map["nodes"]}}
        assert len(places) == 16
        region = min(places)
        page.click("#map", position=places[region])
        count = len(mesh.where("region", region) & mesh.where("role", "receiver"))
        expect(page.locator("#shown")).to_contain_text(f"{count} · {region}")
