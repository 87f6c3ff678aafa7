//! Opens a bucket on S3, with settings that suit a backup: it may be large, its link slow and its
//! store busy, and nobody is waiting for any one request.

use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ClientOptions, ObjectStore, RetryConfig, RetryError};

/// For how long a request is sent again. The other commands wait as long for a busy node.
const RETRY_FOR: Duration = Duration::from_secs(120);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// For how long the store may say nothing before a request is sent again.
const SILENCE: Duration = Duration::from_secs(60);
/// A store is silent during an upload, whose progress the kernel's buffers hide. So an upload also gets
/// the time that it would take at this rate.
const SLOWEST_BYTES_PER_SECOND: u64 = 4 << 10;
/// An address that has never answered is probably wrong, and is given up after these few seconds' tries.
const TRIES_BEFORE_AN_ANSWER: u32 = 5;

/// The objects under one prefix of a bucket.
#[derive(Clone)]
pub struct Prefix {
    pub store: Arc<dyn ObjectStore>,
    /// Where programs up to 0.6.0 put them, if that is elsewhere. They wrote `Müller` as `M%C3%BCller`.
    pub escaped: Option<Arc<dyn ObjectStore>>,
}

/// Opens `bucket/prefix`, as the `AWS_*` environment variables say.
pub fn open(location: &str) -> Result<Prefix> {
    #[allow(deprecated, reason = "ring is the program's one provider, and needs only a C compiler")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if a provider is already installed, which is fine.
    _ = provider.install_default();
    let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
    let bucket = builder().with_bucket_name(name).build()?;
    let under = |prefix| Arc::new(PrefixStore::new(bucket.clone(), prefix)) as Arc<dyn ObjectStore>;
    let parts: Vec<&str> = prefix.split('/').filter(|part| !part.is_empty()).collect();
    let literal = Path::parse(parts.join("/")).with_context(|| format!("{prefix:?} can't be a prefix"))?;
    let escaped = Some(Path::from(prefix)).filter(|escaped| *escaped != literal);
    Ok(Prefix { store: under(literal), escaped: escaped.map(under) })
}

/// A store that takes longer than this for so many bytes counts as stuck.
pub fn time_to_store(bytes: u64) -> Duration {
    SILENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND)
}

/// The status of the store's last answer to a request that has failed.
pub fn status(error: &object_store::Error) -> Option<u16> {
    let mut causes = std::iter::successors(Some(error as &dyn Error), |&cause| cause.source());
    Some(causes.find_map(|cause| cause.downcast_ref::<RetryError>())?.status()?.as_u16())
}

/// The library's builder, with our defaults beneath the environment's settings.
fn builder() -> AmazonS3Builder {
    use AmazonS3ConfigKey::{Checksum, Client, Endpoint, S3Endpoint};
    let given = AmazonS3Builder::from_env();
    let endpoint = given.get_config_value(&S3Endpoint).or_else(|| given.get_config_value(&Endpoint));
    let is_plain = endpoint.is_some_and(|url| url.to_ascii_lowercase().starts_with("http://"));
    // Each pause is drawn at random, up to `base` times the last. With the default of 2 they hardly grow.
    let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, base: 4.0, ..BackoffConfig::default() };
    let builder = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout_disabled().with_read_timeout(SILENCE))
        .with_retry(RetryConfig { backoff, max_retries: 1000, retry_timeout: RETRY_FOR })
        .with_http_connector(Connector);
    // A bucket with Object Lock takes no put without a checksum.
    let defaults =
        [(Checksum, "sha256".to_owned()), (Client(ClientConfigKey::AllowHttp), is_plain.to_string())];
    let settings: HashMap<_, _> = defaults.into_iter().chain(environment()).collect();
    let settings = settings.into_iter().filter(|(key, value)| *key != Checksum || value != "none");
    settings.fold(builder, |builder, (key, value)| builder.with_config(key, value))
}

fn environment() -> impl Iterator<Item = (AmazonS3ConfigKey, String)> {
    std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    })
}

#[derive(Debug)]
struct Connector;

/// Sends requests to one address, and tells the library which failures are worth another try.
#[derive(Debug)]
struct Link {
    downloads: HttpClient,
    /// It has no read timeout, which would run during the whole upload.
    uploads: HttpClient,
    has_answered: AtomicBool,
    failures: AtomicU32,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let downloads = ReqwestConnector::default().connect(options)?;
        let uploads = client_for_uploads(options)
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Link::new(downloads, HttpClient::new(uploads))))
    }
}

/// The library's client has the kernel end a connection that has had no room to send for 30 seconds, and has no option
/// against that. It happens to some of the uploads that share a slow link, and each would then begin anew.
fn client_for_uploads(options: &ClientOptions) -> Result<store_http::Client> {
    use ClientConfigKey::*;
    let option = |key| options.get_config_value(&key);
    let is_on =
        |key| option(key).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()));
    let mut client = store_http::Client::builder()
        .tcp_user_timeout(None)
        .user_agent(option(UserAgent).unwrap_or_else(|| "tideline".into()))
        .https_only(!is_on(AllowHttp))
        .danger_accept_invalid_certs(is_on(AllowInvalidCertificates));
    client = if is_on(Http2Only) { client.http2_prior_knowledge() } else { client.http1_only() };
    if let Some(limit) = option(Timeout) {
        client = client.timeout(humantime::parse_duration(&limit)?);
    }
    if let Some(limit) = option(ConnectTimeout) {
        client = client.connect_timeout(humantime::parse_duration(&limit)?);
    }
    let Some(proxy) = option(ProxyUrl) else { return Ok(client.build()?) };
    let excluded = option(ProxyExcludes).and_then(|hosts| store_http::NoProxy::from_string(&hosts));
    let authority = option(ProxyCaCertificate).map(|pem| store_http::Certificate::from_pem(pem.as_bytes()));
    Ok(client
        .proxy(store_http::Proxy::all(proxy)?.no_proxy(excluded))
        .tls_certs_merge(authority.transpose()?)
        .build()?)
}

impl Link {
    fn new(downloads: HttpClient, uploads: HttpClient) -> Self {
        Self { downloads, uploads, has_answered: AtomicBool::new(false), failures: AtomicU32::new(0) }
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes @ 1.. = request.body().content_length() as u64 else {
            return self.downloads.execute(request).await;
        };
        let sent = tokio::time::timeout(time_to_store(bytes), self.uploads.execute(request)).await;
        sent.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }

    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let error = match self.send(request).await {
            Err(error) if error.kind() != HttpErrorKind::InvalidRequest => error,
            outcome => return outcome.inspect(|_| self.has_answered.store(true, Relaxed)),
        };
        let tries = self.failures.fetch_add(1, Relaxed) + 1;
        let is_hopeless = !self.has_answered.load(Relaxed) && tries >= TRIES_BEFORE_AN_ANSWER;
        // The library repeats any request after an error of the kind `Request`, and none after `Unknown`. Each
        // of ours may be repeated, since a manifest is read back if its put seems to have failed.
        let kind = if is_hopeless { HttpErrorKind::Unknown } else { HttpErrorKind::Request };
        Err(HttpError::new(kind, std::io::Error::other(anyhow::Error::new(error).root_cause().to_string())))
    }
}

impl HttpService for Link {
    fn call<'a: 'b, 'b>(&'a self, request: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(self.exchange(request))
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use tokio::time::Instant;

    use super::*;

    /// A store that answers after this time.
    #[derive(Debug)]
    struct Slow(Duration);

    impl HttpService for Slow {
        fn call<'a: 'b, 'b>(&'a self, _: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
            Box::pin(async {
                tokio::time::sleep(self.0).await;
                Ok(HttpResponse::new(String::new().into()))
            })
        }
    }

    /// A store that answers 503 until this moment.
    #[derive(Clone, Debug)]
    struct Busy(Instant);

    impl HttpService for Busy {
        fn call<'a: 'b, 'b>(&'a self, _: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
            let mut answer = HttpResponse::new(String::new().into());
            *answer.status_mut() = if Instant::now() < self.0 { 503 } else { 404 }.try_into().unwrap();
            Box::pin(async { Ok(answer) })
        }
    }

    impl HttpConnector for Busy {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(self.clone()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_outlasts_a_store_that_is_busy_for_over_a_minute() {
        let store = builder().with_http_connector(Busy(Instant::now() + Duration::from_secs(100)));
        let store = store.with_endpoint("http://127.0.0.1:1").with_bucket_name("evidence");
        let store = store.with_access_key_id("dummy").with_secret_access_key("dummy").build().unwrap();
        assert_eq!(status(&store.get(&"absent".into()).await.unwrap_err()), Some(404));
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_gets_time_by_its_size_and_is_then_worth_another_try() {
        let store = HttpClient::new(Slow(Duration::from_secs(20 * 60)));
        let link = Link::new(store.clone(), store);
        let upload = |bytes| link.exchange(HttpRequest::new(vec![0; bytes].into()));
        upload(8 << 20).await.unwrap();
        assert_eq!(upload(8 << 10).await.unwrap_err().kind(), HttpErrorKind::Request);
    }
}
