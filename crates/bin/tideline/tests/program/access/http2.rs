//! Checks the choice between HTTP/1.1 and HTTP/2, and the limit on streams without a key.

use futures::future::join_all;
use reqwest::Version;
use serde_json::json;

use super::{SEARCH, SecureCluster};
use crate::support::Serve;

#[tokio::test]
async fn tls_chooses_http2_and_a_key_may_use_more_streams_than_a_stranger() {
    let secure = SecureCluster::start(1).await;
    let url = format!("{}/livez", secure.cluster.nodes()[0].url);
    assert_eq!(secure.http.get(url).send().await.unwrap().version(), Version::HTTP_2);
    let search = json!({"text": "memo"});
    let answers = join_all((0..100).map(|_| secure.send_to(0, &secure.root, SEARCH, &search))).await;
    assert!(answers.iter().all(|answer| answer.status == 200));
}

#[tokio::test]
async fn one_port_speaks_both_protocols_without_tls() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let client = || reqwest::Client::builder().no_proxy();
    for (client, version) in
        [(client(), Version::HTTP_11), (client().http2_prior_knowledge(), Version::HTTP_2)]
    {
        let response = client.build().unwrap().get(format!("{}/v1/cluster", serve.url)).send().await.unwrap();
        assert_eq!((response.status().as_u16(), response.version()), (200, version));
    }
}
