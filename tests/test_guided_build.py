"""`scripts/rustc-with-profile` guides the builds that its profile is for, and leaves all others alone."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
RELEASE = ["a file.rs", "-C", "opt-level=3", "-C", "codegen-units=1", "-C", "metadata=1f2e"]


@pytest.fixture
def checkout(tmp_path):
    """It has the wrapper, the profile, and a compiler that prints its arguments."""
    folder = tmp_path / "a checkout"
    shutil.copytree(ROOT / ".cargo", folder / ".cargo")
    (folder / "scripts").mkdir()
    shutil.copy(ROOT / "scripts/rustc-with-profile", folder / "scripts")
    version = (ROOT / ".cargo/counts.origin").read_text().splitlines(keepends=True)[:-1]
    (folder / "version").write_text("".join(version))
    (folder / "rustc").write_text('#!/bin/sh\n[ "$1" != -vV ] || exec cat version\nprintf "%s\\n" "$@"\n')
    (folder / "rustc").chmod(0o755)
    return folder


def passed_on(checkout, arguments):
    crate = {"CARGO_PKG_NAME": "h2", "CARGO_PKG_VERSION_MAJOR": "0", "CARGO_PKG_VERSION_MINOR": "4"}
    command = [checkout / "scripts/rustc-with-profile", checkout / "rustc", *arguments]
    return subprocess.check_output(command, cwd=checkout, env=os.environ | crate, text=True).splitlines()


def test_a_release_build_follows_the_committed_profile(checkout):
    wanted = [*RELEASE[:-1], "metadata=h20.4", f"-Cprofile-use={checkout}/.cargo/counts.profdata"]
    assert passed_on(checkout, RELEASE)[: len(wanted)] == wanted


@pytest.mark.parametrize(
    "arguments",
    [
        ["-C", "opt-level=1", "-C", "codegen-units=1", "-C", "metadata=1f2e"],
        ["-C", "opt-level=3", "-C", "codegen-units=16", "-C", "metadata=1f2e"],
        [*RELEASE, "--target", "aarch64-unknown-linux-gnu"],
        [*RELEASE, "-Cprofile-generate"],
    ],
)
def test_other_builds_are_left_alone(checkout, arguments):
    assert passed_on(checkout, arguments) == arguments


@pytest.mark.parametrize("file", ["version", ".cargo/counts.profdata", ".cargo/counts.origin"])
def test_another_compiler_or_a_damaged_profile_gives_a_plain_build(checkout, file):
    (checkout / file).write_text("other")
    assert passed_on(checkout, RELEASE) == RELEASE
    (checkout / file).unlink()
    assert passed_on(checkout, RELEASE) == RELEASE


def test_the_compiler_gets_variables_with_hyphens_in_their_names():
    command = [ROOT / "scripts/rustc-with-profile", "printenv", "CARGO_BIN_EXE_tideline-lab"]
    assert subprocess.check_output(command, env=os.environ | {command[-1]: "path"}) == b"path\n"
