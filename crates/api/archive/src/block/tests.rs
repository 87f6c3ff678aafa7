//! Checks that blocks give back what was put in, and that no damage to one goes unnoticed or causes a panic.

use serde_json::json;
use tideline_api::{ArchivedWrite, CollectionSettings};
use tideline_model::Date;

use super::*;

fn schema() -> Schema {
    let attributes =
        json!({"matter": "keyword", "tags": "keywords", "sent": "date", "note": "text", "pages": "integer"});
    let settings =
        json!({"dimensions": 2, "metric": "dot", "attributes": attributes, "cluster_by": "matter"});
    serde_json::from_value::<CollectionSettings>(settings).unwrap().into_schema()
}

/// A write with every kind of change, and so many more deletes.
fn write(number: u64, deletes: usize) -> (ChainHead, Write) {
    let attributes =
        json!({"matter": "m", "tags": ["x", "y"], "sent": "2027-01-08", "note": "Re", "pages": -1});
    let passages =
        json!([{"start": 0, "end": 3, "vector": [1, 2]}, {"start": 1, "end": 2, "vector": [3, 4]}]);
    let content = Digest::of(b"gone").to_string();
    let write = json!({
        "upsert": [{"id": "a", "vector": [0.1, -0.0], "attributes": attributes}, {"id": "b", "text": "bid", "passages": passages}],
        "delete": Vec::from_iter((0..deletes).map(|id| id.to_string())),
        "purge": ["c"],
        "erased": [{"id": "d", "content": content, "scopes": ["m"], "traces": "AQID"}, {"id": "e", "content": content}],
        "erased_patch": [{"id": "f", "content": content}],
    });
    let (_, mut write) = serde_json::from_value::<ArchivedWrite>(write).unwrap().into_parts().unwrap();
    let edit = Arc::new(Edit::new([("pages".into(), tideline_model::Operation::Unset)].into()));
    write.changes.extend(["g", "h"].map(|id| Change::Patch(Patch::new(id.into(), edit.clone()))));
    write.author = Some(Author { at: Date::try_from(7).unwrap(), by: Some("root".into()), user: None });
    (
        ChainHead { number: Snapshot(number), chain: Digest::of(b"chain") },
        schema().revalidate_write(write).unwrap(),
    )
}

fn decode(heads: &[u8], bodies: &[u8]) -> Result<Vec<(ChainHead, Write)>> {
    let mut writes = Vec::<(ChainHead, Write)>::new();
    for block in Block::list(&Bytes::copy_from_slice(heads))? {
        let own = bodies.get(block.bodies.start as usize..block.bodies.end as usize).context("cut")?;
        for (at, piece) in block.writes(own, &schema())? {
            match writes.last_mut().filter(|last| last.0 == at) {
                Some((_, write)) => write.changes.extend(piece.changes),
                None => writes.push((at, piece)),
            }
        }
    }
    Ok(writes)
}

#[test]
fn writes_come_back_whole_however_they_are_divided_into_blocks() {
    let writes = vec![write(1, 0), write(2, 600), write(3, 9000), write(1 << 53, 1)];
    let EncodedBlocks { heads, bodies } = EncodedBlocks::of(writes.clone(), Some("matter"));
    assert!(decode(&heads, &bodies).unwrap() == writes);
    assert_eq!(Block::list(&heads.into()).unwrap().len(), 5);
}

#[test]
fn no_flipped_bit_or_cut_causes_a_panic_and_none_in_the_bodies_goes_unnoticed() {
    let EncodedBlocks { heads, bodies } = EncodedBlocks::of([write(5, 1)], Some("matter"));
    let damaged = |file: Vec<u8>| {
        (0..9 * file.len()).map(move |number| {
            let mut file = file.clone();
            if number % 9 == 8 {
                file.truncate(number / 9)
            } else {
                file[number / 9] ^= 1 << (number % 9)
            }
            file
        })
    };
    assert!(damaged(bodies.clone()).all(|bodies| decode(&heads, &bodies).is_err()));
    // The manifest has the checksum of the heads, so damage that decodes is caught there.
    assert!(damaged(heads.clone()).filter(|heads| decode(heads, &bodies).is_err()).count() > heads.len());
}
