"""Each way to install Tideline runs a search outside the checkout. Those from git install the last commit."""

import os
import re
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

import tideline
from support import PROGRAM, ROOT

[EXAMPLE] = re.findall(r"```python\n(.*?)```", (ROOT / "python/README.md").read_text(), re.DOTALL)
needs_git = pytest.mark.skipif(not (ROOT / ".git").exists(), reason="there is no repository")


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    folder = tmp_path_factory.mktemp("release")
    subprocess.run([ROOT / "scripts/package", folder, Path(PROGRAM).parent], check=True)
    subprocess.run(["sha256sum", "--check", "SHA256SUMS"], cwd=folder, check=True)
    return folder


def first_hit(program, client):
    """Runs the example of the client's README, with only the installed copy of the client."""
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-deps", "--target=site", client], check=True)
    with subprocess.Popen(
        [program, "serve", "--listen=127.0.0.1:0"], stdout=subprocess.PIPE, text=True
    ) as node:
        try:
            url = re.search(r"http://[\d.:]+", node.stdout.readline())[0]
            code = "import sys; sys.path.insert(0, 'site')\n" + EXAMPLE.replace("http://127.0.0.1:7700", url)
            return subprocess.check_output([sys.executable, "-I", "-c", code], text=True).strip()
        finally:
            node.kill()


def test_the_archive_and_the_wheel_run_a_search(release):
    [archive] = release.glob(f"tideline-{tideline.__version__}-*.tar.gz")
    [wheel] = release.glob(f"tideline_search-{tideline.__version__}-*.whl")
    subprocess.run(["tar", "--extract", "--strip-components=1", "--file", archive], check=True)
    assert first_hit("bin/tideline", wheel) == "M-1"
    assert b"--rate" in subprocess.check_output(["bin/tideline", "bench", "--help"])
    licence = f"tideline_search-{tideline.__version__}.dist-info/licenses/LICENSE"
    assert zipfile.Path(wheel, licence).read_text() == Path("LICENSE").read_text()


@needs_git
def test_the_client_installs_from_git():
    assert first_hit(PROGRAM, f"git+{ROOT.as_uri()}#subdirectory=python") == "M-1"


@needs_git
@pytest.mark.skipif("TIDELINE_TEST_CARGO_INSTALL" not in os.environ, reason="it takes a whole release build")
def test_the_program_installs_from_git():
    subprocess.run(
        ["cargo", "install", "--locked", "--root=.", "--git", ROOT.as_uri(), "tideline"], check=True
    )
    assert first_hit("bin/tideline", f"git+{ROOT.as_uri()}#subdirectory=python") == "M-1"
