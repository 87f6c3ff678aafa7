"""A second reader and writer of packages, which follows docs/reference/packages.md."""

import hashlib
import io
import json
from collections import defaultdict

import pyarrow

WITHHELD_VERSION, VERSION, LEAVE, PURGE, EDIT = range(5)
ZERO = bytes(32)


def sha(*pieces):
    return hashlib.sha256(b"".join(pieces)).digest()


def u64(number):
    return number.to_bytes(8, "little")


def plain(path):
    """A file's bytes, decompressed if it is compressed."""
    with pyarrow.input_stream(path, compression="zstd" if path.suffix == ".zst" else None) as file:
        return file.read()


class Input(io.BytesIO):
    def number(self):
        byte = self.read(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * self.number()

    def field(self):
        """A digest, or a salt and bytes."""
        return (self.read(16), self.read(self.number())) if self.number() else self.read(32)

    def event(self):
        event = {"number": self.number(), "form": self.number()}
        if event["form"] == WITHHELD_VERSION:
            event["digest"] = self.read(32)
        elif event["form"] == VERSION:
            event["fields"] = [self.field() for _ in range(self.number())]
        elif event["form"] == EDIT:
            event |= {"place": self.read(1)[0], "field": self.field()}
        return event

    def record(self):
        return {"id": self.field(), "events": [self.event() for _ in range(self.number())]}


def varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def listed(items, encode):
    return varint(len(items)) + b"".join(map(encode, items))


def encode_field(field):
    return b"\0" + field if isinstance(field, bytes) else b"\1" + field[0] + varint(len(field[1])) + field[1]


def encode_event(event):
    start = varint(event["number"]) + varint(event["form"])
    if event["form"] == VERSION:
        return start + listed(event["fields"], encode_field)
    if event["form"] == EDIT:
        return start + bytes([event["place"]]) + encode_field(event["field"])
    return start + event.get("digest", b"")


def digest_of(field, inner=lambda data: data):
    return field if isinstance(field, bytes) else sha(field[0], inner(field[1]))


def version_digest(event):
    return event.get("digest") or sha(*map(digest_of, event["fields"]))


def chain_and_bytes(tag, event):
    if event["form"] == EDIT:
        return event["place"] + 1, tag + b"\4" + digest_of(event["field"], sha)
    if event["form"] in (LEAVE, PURGE):
        return 0, tag + bytes([event["form"]]) + ZERO
    return 0, tag + b"\1" + version_digest(event)


class Package:
    def __init__(self, folder):
        self.manifest = json.loads((folder / "package.json").read_text())
        inputs = [Input(plain(path)) for path in sorted(folder.glob("records-*"))]
        self.records = [file.record() for file in inputs for _ in range(file.number())]

    def record(self, id):
        return next(record for record in self.records if record["id"][1] == id.encode())

    def place(self, name):
        return [it.get("disclosed", {}).get("name") for it in self.manifest["attributes"]].index(name)

    def write(self, folder):
        folder.mkdir()
        records = listed(self.records, lambda it: encode_field(it["id"]) + listed(it["events"], encode_event))
        file = pyarrow.compress(records, "zstd", asbytes=True)
        (folder / "records-000001.zst").write_bytes(file)
        (folder / "package.json").write_text(json.dumps(self.manifest | {"files": [sha(file).hex()]}))
        return folder

    def root(self, entry):
        """For a scope that is a keyword, in a collection whose chains began with it."""
        as_of, settings = entry["receipt"]["scope_root"]["as_of"], self.manifest["settings"]
        writes, heads = defaultdict(list), defaultdict(lambda: ZERO)
        for record in self.records:
            for event in (event for event in record["events"] if event["number"] <= as_of):
                chain, data = chain_and_bytes(digest_of(record["id"]), event)
                writes[event["number"], chain].append(data)
        for (number, chain), events in sorted(writes.items()):
            heads[chain] = sha(heads[chain], u64(number), sha(*sorted(events)))

        def optional(name):
            return "" if settings[name] is None else f"={settings[name]}"

        def attribute(withheld=None, disclosed=None):
            if withheld:
                return bytes.fromhex(withheld)
            return sha(bytes.fromhex(disclosed["salt"]), "{type} {name}".format(**disclosed).encode())

        def chain_entry(number, withheld=None, salt=None):
            digest = bytes.fromhex(withheld) if withheld else sha(bytes.fromhex(salt), ZERO, heads[number])
            return number.to_bytes(2, "little") + digest

        texts = ["tideline scope", settings["since"], optional("dimensions"), settings["metric"]]
        texts += [optional("cluster_by"), optional("model"), settings["token_rule"]]
        attributes = [attribute(**it) for it in self.manifest["attributes"][: entry["attributes"]]]
        chains = [
            chain_entry(int(number), **entry["chains"][number]) for number in sorted(entry["chains"], key=int)
        ]
        whole = sha(*(sha(str(text).encode()) for text in texts), *attributes)
        return sha(whole, sha(b"k" + self.manifest["scope"].encode()), u64(as_of), *chains).hex()
