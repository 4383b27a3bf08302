import shutil

import pytest
from playwright.sync_api import expect, sync_playwright


@pytest.fixture(scope="session")
def browser():
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def visit(browser):
    """Opens a console, whose scripts must not fail or ask any other host."""
    page = browser.new_page(viewport={"width": 1440, "height": 860})
    visited, requested, errors = [], [], []
    page.on("request", lambda request: requested.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))

    def visit(address):
        visited.append(address)
        page.goto(address)
        return page

    yield visit
    page.close()
    assert errors == []
    assert all(url.startswith(tuple(visited)) for url in requested)
