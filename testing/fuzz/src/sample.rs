//! A small collection with every feature, and searches that use them all.

use serde_json::{Value, json};
use tideline_api::{CollectionSettings, ReportRequest, SearchRequest, WriteRequest};
use tideline_model::{Author, Change, Date, Passage, Report, Schema, Search, Write};

/// These are enough to give a list of postings two blocks.
const DOCUMENTS: usize = 140;

pub fn schema() -> Schema {
    let attributes = json!({"matter": "keyword", "date": "integer", "hot": "boolean", "to": "keywords", "sent": "date", "tags": "keywords"});
    let settings = json!({"dimensions": 3, "attributes": attributes, "cluster_by": "matter"});
    serde_json::from_value::<CollectionSettings>(settings).expect("valid").into_schema()
}

pub fn text(number: usize) -> String {
    let words = ["a", "a", "b", "bid", "rig", "rigging", "東京"];
    (0..=number % 9).map(|place| words[number * place % words.len()]).collect::<Vec<_>>().join(" ")
}

pub fn writes() -> [Write; 4] {
    let document = |number: usize| {
        let mut attributes =
            json!({"matter": format!("m{}", number % 3), "date": number % 5, "hot": number < 4});
        if number.is_multiple_of(4) {
            attributes["to"] = json!(["Lay@enron.com", format!("p{}", number % 6)]);
            attributes["sent"] = json!(format!("200{}-12-31T23:00:00Z", number % 3));
        }
        let vector = (!number.is_multiple_of(7)).then_some([number % 4, 1, number % 11]);
        json!({"id": number.to_string(), "text": text(number), "vector": vector, "attributes": attributes})
    };
    let write =
        |body| serde_json::from_value::<WriteRequest>(body).expect("valid").into_parts().expect("valid").0;
    [
        write(json!({"upsert": (0..DOCUMENTS).map(document).collect::<Value>()})),
        write(json!({"patch": [
            {"id": "2", "add": {"tags": ["a"]}},
            {"id": "3", "set": {"hot": false}, "unset": ["date"], "remove": {"tags": ["a"]}, "add": {"tags": ["b"]}},
        ]})),
        write(json!({"upsert": [document(1)], "delete": ["2", "absent"]})),
        Write::new(vec![Change::Purge("2".into())]),
    ]
}

/// The same writes, with authors and with passages.
pub fn writes_of_version_5() -> [Write; 4] {
    let mut writes = writes();
    for (write, at) in writes.iter_mut().zip(1..) {
        let user = (at == 2).then(|| "ann".into());
        write.author = Some(Author { at: Date::try_from(at).expect("valid"), by: Some("root".into()), user });
    }
    if let Change::Upsert(document) = &mut writes[0].changes[7] {
        document.passages =
            Vec::from([1, 3].map(|end| Passage { start: 0, end, vector: vec![1.0, end as f32, 0.0] }));
    }
    writes.map(|write| schema().validate_write(write).expect("valid"))
}

pub fn reports() -> [Report; 2] {
    let terms = json!({"terms": ["bid", "a W/2 rig*"], "families": "matter", "split": {"by": "date"}});
    let report =
        |body| serde_json::from_value::<ReportRequest>(body).expect("valid").report().expect("valid");
    [terms, json!({"match": "rig~ OR b*", "scope": "m1"})].map(report)
}

pub fn searches() -> Vec<Search> {
    let filter = json!({"or": [{"eq": {"matter": "m1"}}, {"range": {"date": {"lt": 2}}}, {"not": {"eq": {"hot": false}}}]});
    let bodies = [
        json!({"filter": filter, "count": true}),
        json!({"filter": {"eq": {"tags": "b"}}}),
        json!({"text": "a bid 東京", "k": 3}),
        json!({"text": "rig b", "count": true, "filter": {"match": "\"a a\" OR (b* W/3 rig* AND NOT bid)"}}),
        json!({"vector": [1, -2, 3], "k": 200}),
        json!({"vector": [1, 2, 3], "text": "a", "fusion": {"sum": {"text": 1, "vector": 2}}, "filter": filter}),
        json!({"sort": {"by": "sent", "descending": true}, "k": 40, "filter": {"not": {"like": {"to": "p?"}}}}),
        json!({"sort": {"sample": "seed"}, "facets": {"to": {"top": 1}, "sent": {"per": "month"}}}),
        json!({"text": "a", "filter": {"related": {"by": "matter", "to": {"range": {"_id": {"lt": "1"}}}}}}),
    ];
    let search =
        |body| serde_json::from_value::<SearchRequest>(body).expect("valid").into_parts().expect("valid").0;
    bodies.into_iter().map(search).collect()
}
