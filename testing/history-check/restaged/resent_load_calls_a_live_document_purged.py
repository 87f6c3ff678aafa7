"""A resent load lists a record as `purged`, although its document existed at the first try and exists now.

The first try skips it as `unchanged`. The id is then purged and written again. api.md says that the resend judges it "as of the first
try", which gives `unchanged`, and the answer names that try's snapshot. Judged anew it would be `replaced`. Nothing is written.

Cause: `Loader::recall_skipped` in crates/cluster/node/src/load.rs says `Purged` of every id that has had a purge since. That is on
purpose, and the journal says so, but api.md doesn't.

The control leaves out the purge.
"""

from stage import CONTROL, run


def case(stage):
    stage.must("", {}, "PUT")
    old = {"id": "old", "text": "minutes"}
    stage.must("/write", {"upsert": [old]})
    load = {
        "documents": [old, {"id": "new", "text": "agenda"}],
        "replace": True,
        "idempotency_key": "batch-1",
    }
    assert stage.must("/load", load)["unchanged"] == ["old"]
    if not CONTROL:
        stage.must("/purge", {"ids": ["old"]})
    stage.must(
        f"/write?position={stage.must('', method='GET')['snapshot']}",
        {"upsert": [{"id": "old", "text": "redacted minutes"}]},
    )
    reply = stage.must("/load", load)
    lists = [name for name, items in reply.items() if isinstance(items, list) and "old" in items]
    return (
        lists != ["unchanged"],
        f"the resend lists 'old' in {lists}; its text is {stage.must('/documents/old', method='GET')['text']!r}",
    )


run(case)
