"""Reads examples from the manual, so that a scenario runs exactly what a user would copy."""

from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


def read_page(name: str) -> str:
    return (REPOSITORY / "docs" / name).read_text()


def read_code_block(page_name: str, text: str) -> str:
    """Returns the first fenced block of the page that contains `text`."""
    return next(block.partition("\n")[2] for block in read_page(page_name).split("```")[1::2] if text in block)
