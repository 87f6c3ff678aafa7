"""The README's examples against the demo, and the links between pages."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from support import PROGRAM, ROOT, TIMEOUT_S, demo


@pytest.fixture(scope="module")
def url():
    with demo("--documents=3000") as url:
        yield url


def examples(language, url, page="README.md"):
    readme = (ROOT / page).read_text().replace("http://127.0.0.1:7700", url)
    return "\n".join(re.findall(f"```{language}\n(.*?)```", readme, re.S))


def test_the_shell_examples_run(url):
    env = os.environ | {"PATH": f"{Path(PROGRAM).parent}:{os.environ['PATH']}", "TIDELINE_URL": url}
    script = ["bash", "-e", "-c", examples("sh", url)]
    said = subprocess.check_output(script, env=env | {"no_proxy": "*"}, text=True, timeout=TIMEOUT_S)
    assert '"id":"HRB-' in said
    assert "\nVERIFIED" in said
    assert "ABC-001" in Path("hits.csv").read_text()


def test_the_python_example_runs(url):
    names = {}
    exec(examples("python", url), names)
    assert names["answer"].count > 0


def test_the_examples_for_users_of_other_engines_print_what_their_comments_show(url):
    script = examples("sh", url, "docs/guides/elasticsearch-and-qdrant.md")
    env = os.environ | {"no_proxy": "*"}
    said = subprocess.check_output(["bash", "-e", "-c", script], env=env, text=True, timeout=TIMEOUT_S)
    shown = re.findall(r"# (\[.*\])$", script, re.M)
    assert shown
    assert re.findall(r"^\[.*\]$", said, re.M) == shown


def links(page):
    """Yields the file and the anchor of each of the page's links within the repository."""
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_between_pages_leads_to_a_file_and_a_heading():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
    broken = [
        f"{page} links to {target}#{anchor}"
        for page in pages
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken, "\n".join(broken)


@pytest.mark.parametrize("folder", ["docs", "journal", "journal/bugs"])
def test_the_index_lists_every_page(folder):
    index = (ROOT / folder / "README.md").resolve()
    listed = {target for target, _ in links(index)}
    if folder == "journal":
        # These have an index of their own, which the next case checks.
        listed |= set(index.parent.glob("bugs/*/*.md"))
    assert set(index.parent.glob("**/*.md")) - listed == {index}
