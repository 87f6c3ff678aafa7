//! Checks legal holds on one scope.

use serde_json::json;

use super::SecureCluster;
use super::reviewers::{MAIL, WRITE};

#[tokio::test]
async fn a_hold_on_one_matter_keeps_every_document_that_was_ever_in_it_and_no_other() {
    let secure = SecureCluster::with_mail(3).await;
    let (root, hold) = (&secure.root, format!("{MAIL}/holds/27-cv-1"));
    let purge =
        async |ids: &[&str]| secure.status(root, &format!("POST {MAIL}/purge"), json!({"ids": ids})).await;
    assert_eq!(purge(&["a5"]).await, 200);
    secure
        .ok(root, WRITE, json!({"delete": ["a1"], "upsert": [{"id": "a2", "attributes": {"matter": "m2"}}]}))
        .await;
    for (body, expected) in [
        (json!({"scope": "m1"}), 200),
        (json!({"scope": "m1"}), 200),
        (json!({}), 409),
        (json!({"scope": 1}), 400),
    ] {
        assert_eq!(secure.status(root, &format!("PUT {hold}"), body).await, expected);
    }
    for held in ["a0", "a1", "a2"] {
        assert_eq!(purge(&["b0", held]).await, 409, "{held}");
    }
    secure.ok(root, &format!("GET {MAIL}/documents/b0"), json!({})).await;
    assert_eq!(purge(&["b0", "a5", "never"]).await, 200);
    assert_eq!(secure.status(root, &format!("DELETE {MAIL}"), json!({})).await, 409);

    let other = secure.key("other", json!({"role": "read", "scopes": ["m2"]})).await;
    let describe = async |key| secure.ok(key, &format!("GET {MAIL}"), json!({})).await;
    assert_eq!(describe(root).await["hold_scopes"], json!({"27-cv-1": "m1"}));
    assert!(!describe(&other).await.to_string().contains("m1"));
    secure.ok(root, &format!("DELETE {hold}"), json!({})).await;
    assert_eq!(purge(&["a0"]).await, 200);
}
