"""The open bugs of importing mail."""

from pathlib import Path

import pytest

from test_import_changed_mailboxes import ASIDE
from test_import_keeps_tags import mail, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_a_mailbox_that_was_cut_off_mixes_no_messages(cluster, mail):  # noqa: F811
    """These are also the bytes of one message whose subject is "Lunch News From Ken"."""
    second = b"From Ken\nFrom: counsel@firm.com\n\nPrivileged\n"
    Path("in.mbox").write_bytes(ENVELOPE + b"Subject: Lunch News " + second)
    cluster.run("import", mail.name, "in.mbox", "--create", ASIDE)
    assert not [it for it in texts(mail).values() if "lunch" in it.lower() and "Privileged" in it]
