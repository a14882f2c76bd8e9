"""The links between the Markdown pages lead somewhere, and the two indexes list every page."""

import re
from functools import cache
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[1]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]


def read_prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


@cache
def list_anchors(page):
    """Derives the anchor of each heading as GitHub does."""
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(page))
    return {re.sub(r"\]\(.*?\)|[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_relative_links(page):
    """Returns the target path and the anchor, which may be empty, of each link."""
    return [((page.parent / path).resolve() if path else page, anchor)
            for path, anchor in re.findall(r"\]\(([\w./-]*)(?:#([^)\s]+))?\)", read_prose(page))]


def test_every_link_has_its_file_and_anchor():
    links = [(page, *link) for page in PAGES for link in list_relative_links(page)]
    assert sum(bool(anchor) for _, _, anchor in links) > 100
    assert [f"{page}: {target}#{anchor}" for page, target, anchor in links
            if not target.exists() or (anchor and anchor not in list_anchors(target))] == []


@pytest.mark.parametrize("index_path, pattern", [
    ("README.md", "docs/*.md"), ("README.md", "docs/internals/*.md"),
    ("docs/shippers/README.md", "docs/shippers/*.md"), ("journal/README.md", "journal/*.md")])
def test_index_links_to_every_page(index_path, pattern):
    index_page = ROOT / index_path
    expected_pages = set(ROOT.glob(pattern)) - {index_page}
    assert expected_pages
    assert expected_pages - {target for target, _ in list_relative_links(index_page)} == set()
