"""A reader of archives that follows docs/reference/archives.md and shares no code with the program."""

import io
import json
import struct
from collections import defaultdict
from datetime import UTC, datetime, timedelta

import pyarrow
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

RUN_FIELDS = "partition first_write last_write changes erased_through owes_erasure".split()
KINDS = {1: "upsert", 2: "delete", 3: "purge", 4: "patch", 5: "upsert", 6: "patch"}


def framed(fields):
    fields = [it.encode() if isinstance(it, str) else it for it in fields]
    return b"".join(struct.pack("<Q", len(it)) + it for it in fields)


def H(*fields):
    return blake3(framed(fields)).digest()


def compact(value):
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False)


class Input(io.BytesIO):
    def byte(self):
        return self.read(1)[0]

    def number(self):
        byte = self.byte()
        return byte if byte < 128 else byte - 128 + (self.number() << 7)

    def bytes(self):
        return self.read(self.number())

    def optional(self, read):
        return read() if self.byte() else None

    def section(self):
        length = self.number()
        return Input(pyarrow.decompress(self.bytes(), length, "zstd", asbytes=True))

    def words(self):
        return b"l" + framed([self.bytes() for _ in range(self.number())])

    def value(self):
        """The value as digests have it."""
        match self.read(1):
            case b"k" | b"t":
                return b"k" + self.bytes()
            case b"i":
                return b"i" + self.read(8)
            case b"b":
                return b"b" + self.read(1)
            case b"l":
                return self.words()
        moment = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(
            milliseconds=struct.unpack("<q", self.read(8))[0]
        )
        return b"k" + moment.isoformat(timespec="milliseconds").replace("+00:00", "Z").encode()

    def operation(self):
        match self.bytes(), self.read(1):
            case name, b"s":
                return [name, "set", self.value(), ""]
            case name, b"u":
                return [name, "unset", "", ""]
            case name, _:
                return [name, "amend", self.words(), self.words()]


def check_seal(manifest):
    def listed(file):
        return file and [file["bytes"], file["digest"]]

    seal, settings = manifest["seal"], manifest["seal"]["settings"]
    runs = [
        [*(run[it] for it in RUN_FIELDS), listed(run["heads"]), listed(run["bodies"])]
        for run in manifest["runs"]
    ]
    files = [
        manifest["version"],
        manifest["recipients"],
        runs,
        listed(manifest["idempotency_keys"]),
        listed(manifest["scope_chains"]),
    ]
    assert H("tideline files", compact(files)).hex() == seal["files"]
    schema = [settings.get(it) for it in ("dimensions", "metric", "attributes", "cluster_by")]
    rest = [seal[it] for it in "created last_write through chain holds signers sealed_at signer".split()]
    values = [seal["collection"], schema, *rest]
    values = compact([values, seal["lost"]] if "lost" in seal else values)
    rule = f"token_rule={settings['token_rule']}" if settings.get("token_rule", 1) != 1 else ""
    first = H("tideline seal", values + rule, *filter(None, [settings.get("model")]))
    whole = [seal["version"], settings["shards"], settings["replicas"], seal["ends"], seal["files"]]
    scopes = f"scopes={seal['scopes']}" if "scopes" in seal else ""
    scopes += "automatic" if seal.get("automatic") else ""
    if "added_at" in seal or "names_changed_at" in seal:
        scopes += compact([seal.get("added_at", {}), seal.get("names_changed_at")])
    if "neighbours" in seal:
        scopes += compact(["neighbours", seal["neighbours"]])
    key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(seal["signer"]))
    key.verify(bytes.fromhex(seal["signature"]), H("tideline whole seal", first, compact(whole) + scopes))


def read_body(records, vectors, dimensions):
    """Returns a document's text, and the digest of its content."""
    text = records.bytes()
    attributes = [it for _ in range(records.number()) for it in (records.bytes(), records.value())]
    has_salt, has_vector = divmod(records.byte(), 2)
    salt, passages = records.read(16 * has_salt), records.number()
    spans = b"".join(struct.pack("<I", records.number()) for _ in range(2 * passages))
    numbers = vectors.read(4 * dimensions * (has_vector + passages))
    plain = H(text, numbers, *attributes, *filter(None, [spans]))
    return text.decode(), H("salted", salt, plain) if salt else plain


def read_block(heads_file, bodies_file, dimensions):
    """Yields each change's write, the chain after that, and its kind, id, digest and text."""
    _, _, changes, _ = (heads_file.number() for _ in range(4))
    vectors = Input(bodies_file.read(heads_file.number()))
    assert blake3(vectors.getvalue()).digest() == heads_file.read(32)
    heads, records, edits = heads_file.section(), vectors.getvalue() and vectors.section(), []
    for _ in range(changes):
        if (kind := heads.byte()) == 0:
            write = heads.number(), heads.read(32)
            heads.optional(lambda: (heads.read(8), heads.optional(heads.bytes), heads.optional(heads.bytes)))
            kind = heads.byte()
        name, content, text = heads.bytes().decode(), [], None
        if kind in (1, 5, 6):
            content = [heads.read(32)]
        if kind in (1, 5):
            heads.optional(lambda: heads.optional(heads.value))
        if kind in (5, 6):
            heads.bytes()
        if kind == 1:
            text, digest = read_body(records, vectors, dimensions)
            assert [digest] == content
        if kind == 4:
            salt, place = heads.read(16), heads.number()
            if place == len(edits):
                edits.append(H(*[it for _ in range(heads.number()) for it in heads.operation()]))
            content = [H(salt, edits[place])]
        yield write, (KINDS[kind], name, H(KINDS[kind], name, *content), text)
    assert not heads.read() and not vectors.read()


def newest_record(folder, name="manifest.json"):
    """The file with the highest number, or else the one that earlier releases wrote."""
    return max(folder.glob(f"{name}.{'[0-9]' * 16}"), default=folder / name)


def record_of(folder):
    while True:
        path = newest_record(folder)
        # A running backup may have just deleted it.
        if (text := read_if_there(path)) is not None or path == newest_record(folder):
            content = json.loads(text or path.read_text())
            return content if content["version"] == 5 else {"manifest": content}


def read_if_there(path):
    try:
        return path.read_text()
    except FileNotFoundError:
        return None


def manifest_of(folder):
    return record_of(folder)["manifest"]


def texts(folder):
    """Checks a collection's archive, and returns the text of each document of its last snapshot."""
    manifest = manifest_of(folder)
    check_seal(manifest)

    def read(run, kind):
        if not (listed := run[kind]):
            return Input()
        modulus, residue = run["partition"]
        name = listed["digest"][:16] + (f"{listed['nonce']:08x}" if "nonce" in listed else "")
        file = (folder / f"{modulus}-{residue}-{run['last_write']:016}-{name}.{kind}").read_bytes()
        assert blake3(file).hexdigest() == listed["digest"]
        return Input(file)

    writes, chain, documents = defaultdict(list), bytes(32), {}
    for run in manifest["runs"]:
        heads, bodies = read(run, "heads"), read(run, "bodies")
        while heads.tell() < run["heads"]["bytes"]:
            for write, change in read_block(
                heads, bodies, manifest["seal"]["settings"].get("dimensions") or 0
            ):
                writes[write].append(change)
    for (number, stated), changes in sorted(writes.items()):
        chain = H(chain, struct.pack("<Q", number), H(*sorted(digest for _, _, digest, _ in changes)))
        assert chain == stated
        documents |= {name: text for kind, name, _, text in changes if kind != "patch"}
    assert chain.hex() == manifest["seal"]["chain"]
    return {name: text for name, text in documents.items() if text is not None}


def plain_bytes(file):
    """The file, followed by what each zstd frame in it holds. That finds content in unlisted files too."""
    pieces, start = [file], -1
    while (start := file.find(b"\x28\xb5\x2f\xfd", start + 1)) >= 0:
        # The frame's own length precedes it, and only that number's last byte is below 128.
        first = start - 1
        while first > 0 and file[first - 1] >= 128:
            first -= 1
        frame = file if start == 0 else file[start : start + Input(file[first:start]).number()]
        pieces.append(pyarrow.input_stream(pyarrow.py_buffer(frame), compression="zstd").read())
    return b"".join(pieces)
