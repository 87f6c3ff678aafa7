//! Opens the HTTP listener for `serve` and `node`, and refuses settings that would expose it by
//! accident.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tideline_archive::{AllowedArchives, Identities};
use tideline_launcher::{Access, Oidc};
use tideline_model::Digest;
use tideline_server::{AllowedHosts, AuditLog, HttpOptions, IdentityProvider, Listener, OidcSettings};

/// Binds `listen` and applies the access settings. If those name no folder for the audit log, it
/// goes in `home`. `stores` are the folders of the node's data and marks.
pub async fn open(listen: &str, access: Access, home: &Path, stores: &[&Path]) -> Result<HttpOptions> {
    let root_key_hash = hash("root_key_hash", access.root_key_hash)?;
    let monitor_key_hash = hash("monitor_key_hash", access.monitor_key_hash)?;
    let has_keys = root_key_hash.is_some();
    ensure!(has_keys || monitor_key_hash.is_none(), "a monitor key needs a root key");
    ensure!(has_keys || access.oidc.is_unset(), "single sign-on needs a root key");
    let identity_provider = identity_provider(access.oidc).context("single sign-on")?;

    let cant_listen = || format!("can't listen on {listen}");
    let address =
        tokio::net::lookup_host(listen).await.with_context(cant_listen)?.next().with_context(cant_listen)?;
    let is_private = address.ip().is_loopback();
    ensure!(
        is_private || has_keys || access.insecure,
        "whoever reaches {listen} could read and drop everything. Require keys with --root-key-hash \
         (`tideline key root` makes one), or accept that with --insecure"
    );
    let mut listener = Listener::bind(address).await.with_context(cant_listen)?;
    match (access.tls_certificate, access.tls_key) {
        (Some(chain), Some(key)) => {
            let cant_use = || format!("can't use {} with {}", chain.display(), key.display());
            listener = listener.with_tls(&chain, &key).with_context(cant_use)?;
        }
        (None, None) if is_private => {}
        (None, None) => tracing::warn!(listen, "no TLS: keys and documents cross the network in the clear"),
        _ => bail!("a TLS certificate and its key go together"),
    }

    let audit = access.audit.or_else(|| has_keys.then(|| home.join("audit")));
    let audit =
        audit.map(|at| AuditLog::open(&at, stores).with_context(|| format!("can't open {}", at.display())));
    let allowed_hosts = AllowedHosts { own: vec![listen.to_owned()], configured: access.allowed_hosts };
    let identities = Identities::read(access.archive_identity.as_slice())?;
    let archives = AllowedArchives::new(access.archives, identities).context("archives")?;
    Ok(HttpOptions {
        identity_provider,
        listener,
        archives,
        allowed_hosts,
        root_key_hash,
        monitor_key_hash,
        audit: audit.transpose()?,
    })
}

fn identity_provider(oidc: Oidc) -> Result<Option<IdentityProvider>> {
    if oidc.is_unset() {
        return Ok(None);
    }
    let read = |path: &Path| std::fs::read(path).with_context(|| format!("can't read {}", path.display()));
    let settings = OidcSettings {
        issuer: oidc.issuer.context("name the provider with --oidc-issuer")?,
        audiences: oidc.audiences.unwrap_or_default(),
        client_id: oidc.client_id,
        scope: oidc.scope.unwrap_or_else(|| "openid profile email".into()),
        groups_claim: oidc.groups_claim.unwrap_or_else(|| "groups".into()),
        authorities: oidc.ca.as_deref().map(read).transpose()?.unwrap_or_default(),
    };
    Ok(Some(IdentityProvider::new(settings)?))
}

/// Parses the hash of a key. The error doesn't quote the value, in case someone gave the secret
/// itself by mistake.
fn hash(setting: &str, hex: Option<String>) -> Result<Option<Digest>> {
    hex.map(|hex| hex.parse()).transpose().with_context(|| format!("{setting} is not a key's hash"))
}
