//! Pins the tokens, digests and shard numbers that stored data and past answers depend on. If a
//! test here fails, the change is wrong: don't update the expectation.

use tideline_model::analyzer::{for_each_token, tokens};
use tideline_model::{
    Change, Digest, DocId, Document, Edit, Operation, Patch, Salt, Snapshot, TokenRule, Value, Write,
};

#[test]
fn tokens_of_examples() {
    let examples = [
        ("Re: BID-rigging, $4.50/ton (Q3_2019) o'clock", "re bid rigging 4 50 ton q3 2019 o clock"),
        (" ... ", ""),
        ("Café CAFE\u{301} cafe", "café café cafe"),
        ("Straße STRASSE ΟΔΟΣ οδος", "strasse strasse οδοσ οδοσ"),
        ("ﬁxing ＢＩＤ４２ Ⅳ", "fixing bid42 iv"),
        ("con\u{ad}tract price\u{200b}list \u{feff}memo", "contract price list memo"),
        ("Acme™ contract² 1½ “quoted”—dash 📄x", "acme contract 2 1 1 2 quoted dash x"),
        ("東京タワーabcです", "東 京 タ ワ ー abc で す"),
        ("ｶﾞｽ ガス", "ガ ス ガ ス"),
        ("계약을 \u{1100}\u{1168}\u{110b}\u{1163}\u{11a8}", "계 약 을 계 약"),
        ("สัญญา", "สั ญ ญ า"),
        ("Договор عقد अनुबंध", "договор عقد अनुबंध"),
        ("\u{301}a -\u{301}b", "a b"),
    ];
    for (text, expected) in examples {
        assert_eq!(tokens(text).join(" "), expected, "of {text:?}");
    }
}

#[test]
fn tokens_of_every_character() {
    let mut hasher = blake3::Hasher::new();
    for c in char::MIN..=char::MAX {
        for_each_token(&format!("{c} A{c}e {c}\u{301}\u{323} 가{c}"), |token, bytes| {
            hasher.update(token.as_bytes()).update(&[0xff, bytes.start as u8, bytes.end as u8]);
        });
    }
    assert_eq!(
        hasher.finalize().to_string(),
        "cb8d0d961cd3db57fcd69f9a9c9b939cf7a48b5c1dc9450570966978773eb4a5"
    );
}

#[test]
fn tokens_of_examples_by_the_second_rule() {
    let examples = [
        ("José MUÑOZ Mu\u{308}ller Nguyễn İstanbul", "jose munoz muller nguyen istanbul"),
        ("Wałęsa SØREN Đặng Ħal Straße", "walesa soren dang hal strasse"),
        ("Ωμέγα ἀρχή προϊόν", "ωμεγα αρχη προιον"),
        ("عَقْد عقـــد مُحَمَّدٌ هٰذا ـــ", "عقد عقد محمد هذا"),
        ("שָׁלוֹם בְּרֵאשִׁ֖ית \u{fb2a}", "שלום בראשית ש"),
        // These are letters and vowels of their own, and stay.
        ("æ œ þ ð ı", "æ œ þ ð ı"),
        ("мой ёж за\u{301}мок", "мой ёж за\u{301}мок"),
        ("أحمد إلى آمن مدرسة", "أحمد إلى آمن مدرسة"),
        ("अनुबंध ガス สัญญา 계약", "अनुबंध ガ ス สั ญ ญ า 계 약"),
    ];
    for (text, expected) in examples {
        assert_eq!(TokenRule::V2.tokens(text).join(" "), expected, "of {text:?}");
    }
}

#[test]
fn tokens_of_every_character_by_the_second_rule() {
    let mut hasher = blake3::Hasher::new();
    for c in char::MIN..=char::MAX {
        TokenRule::V2.for_each_token(
            &format!("{c} A{c}e {c}\u{301}\u{323} й{c} \u{640}{c}\u{64e}"),
            |token, bytes| {
                hasher.update(token.as_bytes()).update(&[0xff, bytes.start as u8, bytes.end as u8]);
            },
        );
    }
    assert_eq!(
        hasher.finalize().to_string(),
        "08f7abdb0626801d4186b732a3b271ec5e5d8b0b622689542fcb2326e5b96d82"
    );
}

#[test]
fn tokens_of_examples_by_the_third_rule() {
    let examples = [
        ("定⾦ ⻄⻑ \u{f9dc} ㈱ ㍿ カ゛ス", "定 金 西 長 隆 株 株 式 会 社 ガ ス"),
        (
            "kick\u{ad}\nback kick\u{ad} \r\n\x0c  back kick¬\nback kick\u{fffe}back",
            "kickback kickback kickback kickback",
        ),
        ("pre\u{ad} and a \u{ad}\nb kick-\nback ¬p", "pre and a b kick back p"),
        (
            "kick\u{200b}back o\u{fb03}ce M¨uller Ⓑⓘⓓ №5 20℃ Acme™ Widget",
            "kickback office muller bid no 5 20 c acme widget",
        ),
        ("OʼBrien O’Brien O´Brien Hawaiʻi ʿAli мʼяч", "o brien o brien o brien hawai i ali м яч"),
        ("Yıldız YILDIZ İZMİR Cæsar œuvre Þórður", "yildiz yildiz izmir caesar oeuvre thordur"),
        ("کریم كريم أحمد إلى مدرسة ﻋﻘـﺪ ع\u{fe76}قد ـــ", "كريم كريم احمد الي مدرسه عقد عقد"),
        ("۱۲۳ ١٢٣ १२३ ๑๒๓ 𝟙𝟚𝟛 𑛚𑛣", "123 123 123 123 123 09"),
        ("мой ёж за\u{301}мок ज़रूर שלום", "мой еж замок जरूर שלומ"),
    ];
    for (text, expected) in examples {
        assert_eq!(TokenRule::V3.tokens(text).join(" "), expected, "of {text:?}");
    }
}

#[test]
fn tokens_of_every_character_by_the_third_rule() {
    let mut hasher = blake3::Hasher::new();
    for c in char::MIN..=char::MAX {
        TokenRule::V3.for_each_token(
            &format!("{c} A{c}e {c}\u{301}\u{323} и{c} a{c}\nb a\u{ad}{c}b a\u{ad}{c}\nb"),
            |token, bytes| {
                hasher.update(token.as_bytes()).update(&[0xff, bytes.start as u8, bytes.end as u8]);
            },
        );
    }
    assert_eq!(
        hasher.finalize().to_string(),
        "b0e729930d9f783b99478fbed2fa7fc9480536ac46b7199a20cb3ced71e55a3e"
    );
}

#[test]
fn a_token_has_no_length_limit() {
    assert_eq!(tokens(&"Ab".repeat(100_000)), ["ab".repeat(100_000)]);
}

#[test]
fn digests() {
    let attributes = [
        ("date", Value::Integer(-7)),
        ("matter", Value::Keyword("m1".into())),
        ("privileged", Value::Boolean(true)),
    ];
    let document = Document {
        id: "ABC-001".into(),
        text: "price fixing".into(),
        vector: Some(vec![1.0, -0.5]),
        attributes: attributes.map(|(name, value)| (name.to_owned(), value)).into(),
        passages: Vec::new(),
        salt: None,
    };
    assert_eq!(
        document.digest().to_string(),
        "d3b796970a99100d4353010f9fc0f1493746b2d773a806d0d5789dcf9ef551e5"
    );
    let write = Write::new(vec![Change::Upsert(document), Change::Delete("ABC-002".into())]);
    let chain = Digest::default().then(Snapshot(42), write.digest());
    assert_eq!(chain.to_string(), "56be95ffe0849e271d640c5ff4feaccf162dcf64c3055b97ce02fd07c7b6f557");
}

/// The expected digest is built step by step, as `docs/reference/receipts.md` describes it.
#[test]
fn the_digest_of_a_patch() {
    let operations = [
        ("hot", Operation::Set(Value::Boolean(true))),
        ("note", Operation::Unset),
        ("tags", Operation::Amend { remove: Vec::new(), add: vec!["ab".into()] }),
    ];
    let edit = Edit::new(operations.map(|(name, operation)| (name.to_owned(), operation)).into());
    let patch = Change::Patch(Patch { salt: Salt([7; 16]), ..Patch::new("ABC-001".into(), edit) });
    let fields: [[&[u8]; 4]; 3] = [
        [b"hot", b"set", b"b\x01", b""],
        [b"note", b"unset", b"", b""],
        [b"tags", b"amend", b"l", b"l\x02\0\0\0\0\0\0\0ab"],
    ];
    let content = Digest::of_fields([&[7; 16][..], &Digest::of_fields(fields.into_iter().flatten()).0]);
    let expected = Digest::of_fields([&b"patch"[..], b"ABC-001", &content.0]);
    assert_eq!([patch.digest(), patch.erased(None).digest()], [expected; 2]);
}

#[test]
fn shards_of_ids() {
    let shards =
        ["ABC-001", "ABC-002", "é"].map(|id| [1, 7, 64, 400].map(|shards| DocId::from(id).shard(shards).0));
    assert_eq!(shards, [[0, 1, 62, 206], [0, 4, 26, 186], [0, 0, 6, 86]]);
}
