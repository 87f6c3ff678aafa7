//! Added attributes, and which patches can overtake a write that has checked some attributes.

use tideline_model::{AttributeKind, DocId};

use super::*;

#[test]
fn a_collection_can_be_created_again_as_it_was_or_as_it_is_after_attributes_were_added() {
    let mut story = Story::with_nodes([(0, 0)]);
    let attributes = |names: &[&str]| -> BTreeMap<_, _> {
        names.iter().map(|&name| (name.to_owned(), AttributeKind::Keyword)).collect()
    };
    let creation = |names| {
        let schema = Schema { attributes: attributes(names), ..Schema::default() };
        let spec = CollectionSpec { name: "cases".into(), schema, ..CollectionSpec::default() };
        Command::CreateCollection { spec, seen: Snapshot(0) }
    };
    let created = story.log(&creation(&["first"]));
    let addition =
        Command::AddAttributes { collection: story.cases().id, attributes: attributes(&["first", "later"]) };
    let added = story.log(&addition);
    assert_ne!(added, created);
    assert_eq!(story.log(&addition), added, "a repeat changes nothing");
    assert_eq!(story.log(&creation(&["first"])), created);
    assert_eq!(story.log(&creation(&["first", "later"])), created);
    assert_eq!(code(story.log(&creation(&["later"]))), ErrorCode::Conflict);
}

#[test]
fn a_checked_write_is_overtaken_only_by_patches_of_the_attributes_that_it_checked() {
    let commit_of_one_id = |story: &Story| {
        let mut commit = story.commit_on(&[1, 2]);
        commit.parts[0].ids = Some(IdBits::of([&DocId::from("a")]));
        commit
    };
    let names: Vec<String> = (0..50).map(|number| format!("attribute {number}")).collect();
    let mut story = Story::new();
    let checked_at = Some(story.state.position());
    let patched = Some(AttributeBits::of(names[..5].iter().map(String::as_str)));
    story.commit(&Commit { patched, ..commit_of_one_id(&story) }).unwrap();
    for (number, name) in names.iter().enumerate() {
        let checked_attributes = Some([name.clone()].into());
        // It patches nothing itself, so that it doesn't overtake the next one.
        let patched = Some(AttributeBits::default());
        let outcome =
            story.commit(&Commit { checked_at, checked_attributes, patched, ..commit_of_one_id(&story) });
        assert_eq!(outcome.is_err(), number < 5, "{name}");
    }
}

/// Nodes of two versions must find the same bits in a commit, or their cluster states would differ.
#[test]
fn the_bits_of_an_attributes_name_never_change() {
    assert_eq!(
        format!("{:x?}", AttributeBits::of(["privileged", "tags"])),
        "AttributeBits([1000000020000, 1400000021402])"
    );
}

#[test]
fn a_commands_rough_size_grows_with_its_parts() {
    let story = Story::new();
    let mut commit = story.commit_on(&[1, 2, 3]);
    commit.parts = vec![commit.parts[0].clone(); 100];
    let Command::Report { node, incarnation, progress, keep } = story.report_of(1, Snapshot(9), KEEP_ALL)
    else {
        panic!("it is a report");
    };
    let attributes = (0..100).map(|number| (format!("attribute {number}"), AttributeKind::Keyword)).collect();
    let spec =
        CollectionSpec { schema: Schema { attributes, ..Schema::default() }, ..CollectionSpec::default() };
    let shard_heads = vec![ChainLink::default(); 100];
    for command in [
        Command::Tick(1),
        Command::Commit(commit.clone()),
        Command::Restore(RestoreBatch {
            commit,
            after: Digest::default(),
            head: ChainLink::default(),
            shard_heads,
            last_purge: None,
        }),
        Command::Report { node, incarnation, progress: vec![progress[0]; 100], keep },
        Command::AddNodes(vec![NodeSpec::default(); 100]),
        Command::CreateCollection { spec, seen: Snapshot(0) },
    ] {
        let bytes = tideline_codec::encode(&command).len();
        assert!(
            command.rough_bytes() >= bytes * 3 / 4,
            "{} of {bytes} for {}",
            command.rough_bytes(),
            command.name()
        );
    }
}
