//! Checks that attributes which were added later survive restarts, backups, restores and `verify`
//! like any others.

use std::collections::BTreeMap;

use serde_json::json;
use tideline_client::CollectionSettings;
use tideline_corpus::Adversary;
use tideline_model::{AttributeKind, ErrorCode};

use super::{ask, require_reruns, save, tideline, verify, work};
use crate::support::{Record, Serve, with_retries};

#[tokio::test]
async fn added_attributes_are_restored_and_a_collection_can_be_put_as_it_was_or_as_it_is() {
    let (folder, serve) = Serve::in_new_folder().await;
    let client = &serve.client;
    let mut adversary = Adversary::new(41);
    let created = adversary.schema().clone();
    let mut record = Record::create(client, "cases", &created, 3, 1).await;
    let mut replies = Vec::new();
    for _ in 0..6 {
        replies.extend(work(&mut record, &mut adversary, std::slice::from_ref(client), 4).await);
        let more = adversary.attributes_to_add();
        client.add_attributes("cases", more.clone()).await.unwrap();
        adversary.add_attributes(&more);
        record.schema.attributes.clone_from(&adversary.schema().attributes);
    }
    let put =
        async |schema| client.create_collection("cases", &CollectionSettings::new(schema, None, None)).await;
    assert_eq!(put(created.clone()).await.unwrap().attributes, record.schema.attributes);
    put(record.schema.clone()).await.unwrap();
    let more = |name: &str| BTreeMap::from([(name.to_owned(), AttributeKind::Date)]);
    let other = created.with_attributes(&more("other")).unwrap();
    assert_eq!(put(other).await.unwrap_err().code(), Some(ErrorCode::Conflict));
    for (name, code) in [("matter", ErrorCode::Conflict), ("_id", ErrorCode::InvalidRequest)] {
        assert_eq!(client.add_attributes("cases", more(name)).await.unwrap_err().code(), Some(code));
    }

    let archive = folder.path().join("archive");
    tideline(&format!("backup cases --archive {} --url {}", archive.display(), serve.url)).await.unwrap();
    for reply in &replies {
        verify(folder.path(), reply, &archive).await.unwrap();
    }
    let (_other_folder, restored) = Serve::in_new_folder().await;
    tideline(&format!("restore cases --archive {} --url {}", archive.display(), restored.url)).await.unwrap();
    require_reruns(std::slice::from_ref(&restored.client), &replies).await;
    assert_eq!(
        with_retries(|| restored.client.collection("cases")).await.unwrap().attributes,
        record.schema.attributes
    );
}

#[tokio::test]
async fn a_reply_whose_sort_values_or_facets_were_altered_is_not_verified() {
    let (folder, serve) = Serve::in_new_folder().await;
    let mut adversary = Adversary::new(42);
    let mut record = Record::create(&serve.client, "cases", adversary.schema(), 3, 1).await;
    work(&mut record, &mut adversary, std::slice::from_ref(&serve.client), 4).await;
    let request = json!({"sort": {"by": "sent"}, "facets": {"tags": {"top": 2}}});
    let (search, _) =
        serde_json::from_value::<tideline_api::SearchRequest>(request).unwrap().into_parts().unwrap();
    let reply = ask(&serve.client, &search).await;
    let archive = folder.path().join("archive");
    tideline(&format!("backup cases --archive {} --url {}", archive.display(), serve.url)).await.unwrap();
    verify(folder.path(), &reply, &archive).await.unwrap();
    for (place, forged) in [
        ("/hits/0/sort", json!(null)),
        ("/facets/tags/0/count", json!(999)),
        ("/facets/tags/1/value", json!("forged")),
    ] {
        let mut altered = json!(reply);
        *altered.pointer_mut(place).unwrap() = forged;
        let command = format!(
            "verify {} --archive {}",
            save(folder.path(), "altered.json", &altered),
            archive.display()
        );
        assert!(tideline(&command).await.is_err(), "{place}");
    }
}
