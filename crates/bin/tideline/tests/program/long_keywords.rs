//! Checks sorts and facets of very long keywords. They return keywords, and one keyword may be as
//! long as a whole write.

use serde_json::json;

use crate::support::Serve;

const KEYWORD_BYTES: usize = 12 << 20;

#[tokio::test]
async fn sorts_and_facets_of_long_keywords_are_exact_or_too_large() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let settings = json!({"attributes": {"note": "keyword"}, "shards": 1});
    serve.ok("PUT /v1/collections/cases", settings).await;
    for letter in 'a'..='l' {
        let note = letter.to_string().repeat(KEYWORD_BYTES);
        let write = json!({"upsert": [{"id": letter, "attributes": {"note": note}}]});
        serve.ok("POST /v1/collections/cases/write", write).await;
    }
    let search = "POST /v1/collections/cases/search";
    let few = json!({"sort": {"by": "note", "descending": true}, "k": 1, "facets": {"note": {"top": 1}}});
    let answer = serve.ok(search, few).await;
    assert_eq!(answer["hits"][0]["id"], "l");
    assert!(answer["facets"]["note"][0]["value"] == "a".repeat(KEYWORD_BYTES));
    for all in [json!({"sort": {"by": "note"}, "k": 20}), json!({"facets": {"note": {"top": 20}}})] {
        assert_eq!(serve.send(search, all.to_string()).await.status, 413);
    }
}
