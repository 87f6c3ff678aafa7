//! The input is a list of edits to one block of an archive: to its plain heads, its records, its vectors and its frame.
//! The sections are compressed again, and the checksum of the bodies is made valid.

use std::sync::LazyLock;

use anyhow::Result;
use bytes::Bytes;
use tideline_archive::wire::Message;
use tideline_archive::{Block, ChainHead, EncodedBlocks, Input, Output};
use tideline_model::{Change, Digest, ErasedScope, Schema, Snapshot, Value, Write};

use crate::edits::edited;
use crate::sample;

static SCHEMA: LazyLock<Schema> = LazyLock::new(sample::schema);
static VALID: LazyLock<(Block, [Vec<u8>; 3])> = LazyLock::new(|| valid().expect("nothing fails here"));

fn valid() -> Result<(Block, [Vec<u8>; 3])> {
    let (mut writes, content) = (sample::writes_of_version_5(), Digest::of(b"gone"));
    writes[0].changes.truncate(8);
    let scope = ErasedScope::Known(Some(Value::Keyword("m1".into())));
    writes[2].changes.extend([
        Change::Erased { id: "erased".into(), content, scope, traces: vec![1; 34].into() },
        Change::ErasedPatch { id: "patched".into(), content, traces: vec![2; 68].into() },
    ]);
    let EncodedBlocks { heads, bodies } =
        encode((1..).map(|number| ChainHead { number: Snapshot(number), chain: content }).zip(writes));
    let (mut frame, mut bodies) = (Input(&heads), Input(&bodies));
    (0..5).try_for_each(|_| frame.number().map(drop)).and(frame.array::<32>())?;
    let pieces = [frame.compressed()?, bodies.compressed()?, bodies.0.to_vec()];
    Ok((Block::list(&heads.into())?.remove(0), pieces))
}

pub fn blocks(input: &[u8]) {
    let (valid, pieces) = &*VALID;
    let [heads, records, vectors] = [0, 1, 2].map(|place| edited(&pieces[place], input, place, 4));
    let (mut frame, mut bodies) = (Output::default(), Output::default());
    bodies.compressed(&records).raw(&vectors);
    frame.number(valid.first_write.0).number(valid.last_write.0).number(valid.changes).number(valid.weight);
    frame.count(bodies.0.len()).raw(&Digest::of(&bodies.0).0).compressed(&heads);
    match decode(edited(&frame.0, input, 3, 4), bodies.0) {
        Ok(writes) => {
            let EncodedBlocks { heads, bodies } = encode(writes.clone());
            assert!(decode(heads, bodies).ok() == Some(writes), "what is restored can be backed up again");
        }
        Err(error) => assert!(!input.is_empty(), "the valid block is refused: {error:#}"),
    }
}

fn encode(writes: impl IntoIterator<Item = (ChainHead, Write)>) -> EncodedBlocks {
    EncodedBlocks::of(writes, SCHEMA.cluster_by.as_deref())
}

/// Decodes blocks as a node does that restores them.
fn decode(heads: Vec<u8>, bodies: Vec<u8>) -> Result<Vec<(ChainHead, Write)>> {
    let header = r#"{"after": [0, ""], "through": [99, ""], "files": [["run", 0]], "is_encrypted": false}"#;
    let mut batch = Output::default();
    batch.bytes(header).bytes(heads).bytes(bodies);
    let message = Message::of_batch(&Bytes::from(batch.0))?;
    message.weight().and_then(|_| message.into_writes("cases", &SCHEMA))
}
