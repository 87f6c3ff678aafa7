import re
from pathlib import Path

ROOT = Path(__file__).parent.parent


def test_every_check_that_a_promise_names_exists():
    rows = [
        line
        for line in (ROOT / "docs/reference/promises.md").read_text().splitlines()
        if line.startswith("|")
    ]
    named = {name for row in rows for name in re.findall(r"`(\w+)`", row.split("|")[-2])}
    sources = [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("testing/**/*.rs"), *ROOT.glob("tests/*.py")]
    defined = {name for path in sources for name in re.findall(r"(?:fn|def) (\w+)\(", path.read_text())}
    assert named - defined == set()


def test_the_readme_lists_just_the_tests_that_are_expected_to_fail():
    section = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    rows = [line for line in section.splitlines() if line.startswith("|")]
    listed = {name for row in rows for name in re.findall(r"`(\w+)`", row.split("|")[-2])}
    python = "".join(path.read_text() for path in ROOT.glob("tests/*.py") if path.name != "test_promises.py")
    rust = "".join(
        path.read_text() for folder in ("crates", "testing") for path in ROOT.glob(f"{folder}/**/*.rs")
    )
    marked = re.findall(
        r"(?s)(?:\n@KNOWN_ISSUE|\n@pytest.mark.xfail|(?<!def )\bknown\().*?\ndef (\w+)\(", python
    )
    marked += re.findall(r"(?s)(?:/// A known issue|should_panic[^\n]*a known issue).*?fn (\w+)\(", rust)
    assert set(marked) <= listed
    assert listed <= set(re.findall(r"(?:fn|def) (\w+)\(", python + rust))
