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
