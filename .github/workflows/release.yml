# Publishes a release for each tag such as v1.2.3, once all tests have passed.
name: release
on:
  push:
    tags: ["v*"]
permissions:
  contents: write
jobs:
  release:
    runs-on: ubuntu-24.04
    # The programs need a C library at least as new as this image's.
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
        with:
          # The tests of an upgrade build the previous release.
          fetch-depth: 0
          persist-credentials: false
      - run: |
          git config --global --add safe.directory "$PWD"
          apt-get update -qq && apt-get install -qq python3-venv python3-pip gh
          rustup component add clippy rustfmt
      - run: scripts/test
      - run: target/venv/bin/pytest tests/test_installing.py
        env:
          TIDELINE_TEST_CARGO_INSTALL: "1"
      - run: scripts/package
      - name: Check that the tag names this version
        run: ls target/package/tideline-"${GITHUB_REF_NAME#v}"-*.tar.gz
      - run: gh release create "$GITHUB_REF_NAME" target/package/* --notes "See CHANGELOG.md in the archive."
        env:
          GH_TOKEN: ${{ github.token }}
