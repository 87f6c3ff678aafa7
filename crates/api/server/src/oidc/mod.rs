//! Single sign-on by OpenID Connect: follows the identity provider's keys, and checks tokens against them.
//!
//! No request depends on the provider, unless its token is signed by a key that the node has not seen. The keys are
//! also kept on the node's disk, so tokens outlast an outage of the provider even if the node restarts during it.

mod discovery;
mod settings;
mod signatures;
mod tokens;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::RwLock;
use tideline_api::{ProviderBody, Secret};
use tideline_model::{Digest, Error, ErrorCode, Result};
use tideline_node::Node;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use self::discovery::Publication;
pub use self::settings::OidcSettings;
use self::settings::secure_url;
pub use self::tokens::Token;
use self::tokens::{Rejection, TokenChecker};

const FILE: &str = "identity-provider";
/// A key that the provider has withdrawn works for at most this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// Anyone can ask for a refresh, by a token that names an unknown key. This keeps them from flooding the provider.
const LEAST_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const REFRESH_WAIT: Duration = Duration::from_secs(3);

/// The provider whose tokens a node accepts.
pub struct IdentityProvider {
    settings: OidcSettings,
    http: reqwest::Client,
    known: RwLock<Option<Arc<(Publication, TokenChecker)>>>,
    refresh_wanted: Notify,
    refreshed: watch::Sender<Refreshes>,
}

/// When the newest refreshes that have ended began.
#[derive(Clone, Copy, Default)]
struct Refreshes {
    any: Option<Instant>,
    successful: Option<Instant>,
}

impl IdentityProvider {
    pub fn new(settings: OidcSettings) -> Result<Self> {
        secure_url(&settings.issuer)?;
        if settings.audiences.is_empty() && settings.client_id.is_none() {
            return Err(Error::invalid("name the client id or an audience that tokens must be for"));
        }
        signatures::install();
        let (known, refresh_wanted, refreshed) = Default::default();
        Ok(Self { http: discovery::client(&settings)?, settings, known, refresh_wanted, refreshed })
    }

    /// Checks all but the token's time. `hash` is that of `secret`.
    pub(crate) async fn check(&self, secret: &Secret, hash: Digest) -> Result<Arc<Token>> {
        let check = || self.known().ok_or(Rejection::UnknownKey)?.1.check(secret, hash, &self.settings);
        let is_refreshed = match check() {
            Err(Rejection::UnknownKey) => Box::pin(self.await_refresh()).await,
            outcome => return Ok(outcome?),
        };
        match check() {
            // Another node may have the key, and this one may have it soon.
            Err(Rejection::UnknownKey) if !is_refreshed => Err(Error::new(
                ErrorCode::NoQuorum,
                "this node doesn't know the token's key, and the identity provider doesn't answer in time",
            )),
            outcome => Ok(outcome?),
        }
    }

    /// What the console needs to sign people in, if it can.
    pub(crate) async fn for_console(&self) -> Option<ProviderBody> {
        let client_id = self.settings.client_id.clone()?;
        if self.known().is_none() {
            self.await_refresh().await;
        }
        let known = self.known()?;
        let endpoint = |url: &Option<String>| Some(secure_url(url.as_ref()?).ok()?.into());
        Some(ProviderBody {
            authorization_endpoint: endpoint(&known.0.metadata.authorization_endpoint)?,
            token_endpoint: endpoint(&known.0.metadata.token_endpoint)?,
            client_id,
            scope: self.settings.scope.clone(),
        })
    }

    fn known(&self) -> Option<Arc<(Publication, TokenChecker)>> {
        self.known.read().clone()
    }

    /// Returns whether the keys are now at least as new as this call.
    async fn await_refresh(&self) -> bool {
        let asked = Some(Instant::now());
        self.refresh_wanted.notify_one();
        _ = timeout(REFRESH_WAIT, self.refreshed.subscribe().wait_for(|it| it.any >= asked)).await;
        self.refreshed.borrow().successful >= asked
    }

    /// The task that keeps the provider's keys up to date.
    pub(crate) async fn follow(&self, node: &Node) -> ! {
        let disk = node.bootstrap_disk.clone();
        let mut saved = node
            .env
            .blocking(move || disk.read(FILE))
            .await
            .ok()
            .flatten()
            .map(|it| it.to_vec())
            .unwrap_or_default();
        let kept = serde_json::from_slice::<Publication>(&saved).ok();
        kept.filter(|it| it.metadata.issuer == self.settings.issuer)
            .into_iter()
            .for_each(|it| self.adopt(it));
        // Fetches overlap, so that one which hangs keeps no new key out. Their timeout bounds their number.
        let later = stream::repeat(()).then(|()| self.until_refresh_is_due());
        let fetch =
            |()| async { (Instant::now(), discovery::fetch(&self.http, &self.settings.issuer).await) };
        let mut fetches = pin!(stream::iter([()]).chain(later).map(fetch).buffer_unordered(usize::MAX));
        let mut newest_success = None;
        loop {
            let (began, fetched) = fetches.next().await.expect("the stream is endless");
            if Some(began) < newest_success {
                // It may have a key that has been withdrawn since.
                continue;
            }
            let kept = async {
                let publication = fetched?;
                newest_success = Some(began);
                self.keep(publication, node, &mut saved).await
            };
            if let Err(error) = kept.await {
                node.env.failures.report("refresh_identity_provider", &error);
            }
            self.refreshed.send_modify(|last| {
                *last = Refreshes { any: Some(began).max(last.any), successful: newest_success };
            });
        }
    }

    async fn until_refresh_is_due(&self) {
        sleep(LEAST_REFRESH_INTERVAL).await;
        _ = timeout(REFRESH_INTERVAL, self.refresh_wanted.notified()).await;
    }

    /// `saved` is what the file holds.
    async fn keep(&self, publication: Publication, node: &Node, saved: &mut Vec<u8>) -> Result<()> {
        let json = serde_json::to_vec(&publication).expect("it was read from JSON");
        if self.known().is_none_or(|known| known.0 != publication) {
            self.adopt(publication);
        }
        if json != *saved {
            let disk = node.bootstrap_disk.clone();
            let written = node.env.blocking(move || disk.replace(FILE, &json).map(|()| json)).await;
            *saved = written.map_err(|error| Error::disk(FILE, &error))?;
        }
        Ok(())
    }

    fn adopt(&self, publication: Publication) {
        let checker = TokenChecker::new(&publication.keys);
        *self.known.write() = Some(Arc::new((publication, checker)));
    }
}
