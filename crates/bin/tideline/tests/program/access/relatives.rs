//! Checks that sorts, facets and `related` reveal nothing about the documents that a key's filter
//! hides.

use serde_json::{Value, json};

use super::{SEARCH, SecureCluster, WRITE};

const ADD_ATTRIBUTES: &str = "PATCH /v1/collections/cases";

/// The family `shared` has a member in each matter, and only the one in m2 mentions a merger.
async fn with_families() -> SecureCluster {
    let secure = SecureCluster::start(1).await;
    let attributes = json!({"attributes": {"family": "keyword", "sent": "date", "to": "keywords"}});
    secure.ok(&secure.root, ADD_ATTRIBUTES, attributes).await;
    let mail = |id, text, matter, sent, to| {
        let attributes = json!({"matter": matter, "family": "shared", "sent": sent, "to": [to]});
        json!({"id": id, "text": text, "attributes": attributes})
    };
    let visible = mail("c", "lunch", "m1", "2001-12-07T13:14:00Z", "lay@enron.com");
    let hidden = mail("d", "merger", "m2", "2002-01-01", "counsel@firm.com");
    secure.ok(&secure.root, WRITE, json!({"upsert": [visible, hidden]})).await;
    secure
}

fn related(to: Value) -> Value {
    json!({"related": {"by": "family", "to": to}})
}

#[tokio::test]
async fn a_hidden_document_brings_in_no_relative_and_is_in_no_facet() {
    let secure = with_families().await;
    let key = secure.key_for("m1").await;
    let merger = related(json!({"match": "merger"}));
    for (filter, unfiltered, filtered) in [
        (merger.clone(), 2, 0),
        (json!({"not": merger}), 2, 2),
        (related(json!({"and": [merger, {"eq": {"_id": "c"}}]})), 2, 0),
        (related(json!({"match": "lunch"})), 2, 1),
    ] {
        let search = json!({"filter": filter, "count": true});
        assert_eq!(secure.ok(&secure.root, SEARCH, search.clone()).await["count"], unfiltered, "{filter}");
        let answer = secure.ok(&key, SEARCH, search).await;
        assert_eq!(answer["count"], filtered, "{filter}");
        secure.ok(&key, "POST /v1/rerun", json!({"receipt": answer["receipt"]})).await;
    }
    let facets = json!({"matter": {"top": 9}, "sent": {"per": "year"}});
    let answer =
        secure.ok(&key, SEARCH, json!({"facets": facets, "sort": {"by": "sent", "descending": true}})).await;
    let expected = json!({"matter": [{"value": "m1", "count": 2}], "sent": [{"value": "2001", "count": 1}]});
    assert_eq!((&answer["facets"], &answer["hits"][0]["id"]), (&expected, &json!("c")));
}

/// Every hit of this receipt passes the key's filter, but a hidden document decided which they are.
#[tokio::test]
async fn a_receipt_whose_related_saw_past_the_filter_is_not_rerun() {
    let secure = with_families().await;
    let filter = json!({"and": [related(json!({"match": "merger"})), {"in": {"matter": ["m1"]}}]});
    let receipt = &secure.ok(&secure.root, SEARCH, json!({"filter": filter})).await["receipt"];
    let key = secure.key_for("m1").await;
    assert_eq!(secure.send(&key, "POST /v1/rerun", json!({"receipt": receipt})).await.status, 403);
    let relating = json!({"role": "read", "filter": related(json!({"exists": "to"}))});
    assert_eq!(secure.send(&secure.root, "PUT /v1/keys/relating", relating).await.status, 400);
}

/// If dates were compared as strings, the evening in New York would fall on the day before, and
/// would pass the filter.
#[tokio::test]
async fn a_key_can_be_confined_by_dates_and_lists() {
    let secure = with_families().await;
    let too_late = json!({"range": {"sent": {"gt": "2001-12-07"}}});
    let filter = json!({"not": {"or": [too_late, {"like": {"to": "*@FIRM.com"}}]}});
    let key = secure.key("early", json!({"role": "write", "filter": filter})).await;
    assert_eq!(secure.ok(&key, SEARCH, json!({"count": true})).await["count"], 3);
    for (id, status) in [("c", 200), ("d", 404)] {
        let fetch = format!("GET /v1/collections/cases/documents/{id}");
        assert_eq!(secure.send(&key, &fetch, json!({})).await.status, status);
    }
    for (attributes, status) in [
        (json!({"sent": "2001-12-07T23:59:59Z", "to": []}), 200),
        (json!({"sent": "2001-12-07T19:30:00-05:00"}), 403),
        (json!({"to": ["lay@enron.com", "Counsel@firm.com"]}), 403),
    ] {
        let write = json!({"upsert": [{"id": "new", "attributes": attributes}]});
        assert_eq!(secure.send(&key, WRITE, write).await.status, status, "{attributes}");
    }
}
