"""Python's `upload` changes no document unless told to, and `write` takes a condition."""

import itertools

import pandas as pd
import pyarrow as pa
import pytest

import tideline
from support import Proxy
from test_import_keeps_tags import RECORDS, mark_all, marked, texts

SHAPES = [list, iter, pd.DataFrame, lambda rows: pd.DataFrame(rows).set_index("id"), pa.Table.from_pylist]


@pytest.mark.parametrize("shape", SHAPES)
def test_a_second_upload_skips_what_exists_or_was_removed_and_says_so(cluster, empty, shape, caplog):
    records = [it | {"privileged": False} for it in RECORDS]
    first = empty.upload(shape(records[:50]))
    assert first == empty.describe()["snapshot"] and first.inserted == 50 and not caplog.text
    tagged = mark_all(empty) - {"D01", "D02"}
    empty.write(delete=["D01"])
    cluster.run("purge", empty.name, "D02", "--yes")
    second = empty.upload(shape(records), batch_size=7)
    assert (second.inserted, second.unchanged, second.removed) == (10, 48, 2) and "48 records" in caplog.text
    assert marked(empty) == tagged and empty.search(snapshot=second, count=True).count == 58
    assert empty.upload(shape(records), bring_back=["deleted"]).inserted == 1 and "D02" not in texts(empty)


def test_records_that_differ_are_named_and_replaced_only_if_that_is_asked_for(empty):
    empty.upload([{"id": id, "text": "memo", "custodian": "lay"} for id in "abc"])
    tagged = mark_all(empty)
    columns = {"text": [None, "memo", "memo", "new"], "custodian": ["lay", None, "lay", "lay"]}
    frame = pd.DataFrame({"id": list("abcd")} | columns)
    with pytest.raises(tideline.Conflict, match="'a' is there, and differs in text") as failure:
        empty.upload(frame, batch_size=1)
    assert failure.value.ids == ["a", "b"] and failure.value.uploaded.inserted == 1
    assert failure.value.uploaded.different == {"a": ["text"], "b": ["attributes.custodian"]}
    assert texts(empty) == {"a": "memo", "b": "memo", "c": "memo", "d": "new"}
    uploaded = empty.upload(frame, replace=True)
    assert (uploaded.replaced, uploaded.unchanged, uploaded.without_text) == (2, 2, 1)
    assert marked(empty) == tagged and empty.document("b").attributes == {"privileged": True}


def test_replacing_with_the_same_frame_keeps_the_marks_in_its_empty_column(empty):
    frame = pd.DataFrame({"id": ["a", "b"], "text": "memo", "privileged": float("nan")})
    empty.upload(frame)
    tagged = mark_all(empty)
    assert set(empty.upload(frame, replace=True).overruled) == marked(empty) == tagged
    for text in "corrected", "memo":
        assert empty.upload(frame.assign(text=text), replace=True, override=["text"]).replaced == 2
        assert marked(empty) == tagged and texts(empty) == dict.fromkeys("ab", text)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("size", [3, 20])
def test_the_last_record_with_an_id_counts(empty, shape, size):
    records = [{"id": number % 7, "date": number} for number in range(40)]
    assert empty.upload(shape(records), batch_size=size).inserted == 7
    assert empty.upload(shape(records), batch_size=size).unchanged == 7
    assert {hit.attributes["date"] for hit in empty.ranking(include=["attributes"])} == set(range(33, 40))


def test_an_iterators_later_record_removes_no_tag_that_the_earlier_has_got(empty):
    def records():
        yield from [{"id": id, "text": "first"} for id in "ab"]
        empty.write(patch=[{"id": "a", "set": {"privileged": True}}])
        yield from [{"id": id, "text": "second"} for id in "ab"]

    with pytest.raises(tideline.NotAllUploaded) as failure:
        empty.upload(records(), batch_size=2)
    assert failure.value.ids == ["a"] and marked(empty) == {"a"} and texts(empty)["b"] == "second"


def test_a_batch_is_written_once_though_its_answer_is_lost(cluster, empty):
    tries, tagged = itertools.count(), set()

    def tag_and_hang_up(path, _, answer):
        if path.endswith("/load") and next(tries) == 0:
            tagged.update(mark_all(empty))
            return None
        return answer

    with Proxy(cluster, tag_and_hang_up) as proxy:
        uploaded = cluster.client(proxy.url).collection(empty.name).upload(RECORDS, batch_size=10)
    assert len(tagged) == 10 and marked(empty) == tagged and uploaded.inserted == len(texts(empty)) == 60


def test_a_conditional_write_names_the_ids_that_have_changed(empty):
    read_at = empty.write([{"id": id} for id in "abc"], if_unchanged_since=0)
    empty.write(patch=[{"id": "a", "set": {"privileged": True}}], delete=["b"])
    for since, ids in (read_at, ["a", "b"]), (0, ["a", "b", "c"]):
        with pytest.raises(tideline.Conflict) as conflict:
            empty.write([{"id": id, "text": "new"} for id in "abcd"], if_unchanged_since=since)
        assert sorted(conflict.value.ids) == ids and texts(empty) == {"a": "", "c": ""}
    empty.write([{"id": "c", "text": "new"}], if_unchanged_since=read_at)
