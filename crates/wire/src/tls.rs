//! The cluster's certificates. One authority signs one certificate for each node, and the name in
//! it is the node's id, so a node can neither speak nor listen as another.
//!
//! They are valid from 1975 to 4096: a clock that jumps must not cut a node off.
//!
//! Keys are P-256 and are exchanged by X25519, which are as strong as the keys of receipts. The libraries
//! would take P-384 for both, and a handshake would be several times the work.

use std::io;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::NamedGroup;
use rustls_pki_types::{CertificateDer, ServerName};
use tideline_model::NodeId;
use tonic::transport::{Certificate, ClientTlsConfig, Identity, ServerTlsConfig};

/// Admits nodes to one cluster. Only whoever adds nodes needs it. All PEM.
#[derive(Clone)]
pub struct Authority {
    pub certificate: String,
    pub key: String,
}

/// What one node shows and trusts. All PEM.
#[derive(Clone)]
pub struct Credentials {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Authority {
    pub fn generate() -> io::Result<Self> {
        let key = new_key().map_err(io::Error::other)?;
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Tideline cluster authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key).map_err(io::Error::other)?;
        Ok(Self { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    pub fn issue(&self, node: NodeId) -> io::Result<Credentials> {
        self.sign(
            name_of(node),
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
        )
    }

    /// For the HTTP port at a host's name or address. No node takes it for a peer's.
    pub fn issue_for_https(&self, host: &str) -> io::Result<Credentials> {
        self.sign(host.to_owned(), vec![ExtendedKeyUsagePurpose::ServerAuth])
    }

    fn sign(&self, name: String, purposes: Vec<ExtendedKeyUsagePurpose>) -> io::Result<Credentials> {
        let sign = || {
            let issuer = Issuer::from_ca_cert_pem(&self.certificate, KeyPair::from_pem(&self.key)?)?;
            let key = new_key()?;
            let mut params = CertificateParams::new([name.clone()])?;
            params.distinguished_name.push(DnType::CommonName, name);
            params.extended_key_usages = purposes;
            // Strict verifiers, such as Python's, require it.
            params.use_authority_key_identifier_extension = true;
            let certificate = params.signed_by(&key, &issuer)?.pem();
            Ok(Credentials { authority: self.certificate.clone(), certificate, key: key.serialize_pem() })
        };
        sign().map_err(|error: rcgen::Error| io::Error::other(error))
    }
}

impl Credentials {
    pub(crate) fn as_server(&self) -> ServerTlsConfig {
        ServerTlsConfig::new()
            .identity(self.identity())
            .client_ca_root(Certificate::from_pem(&self.authority))
    }

    pub(crate) fn as_client_of(&self, node: NodeId) -> ClientTlsConfig {
        let authority = Certificate::from_pem(&self.authority);
        ClientTlsConfig::new().identity(self.identity()).ca_certificate(authority).domain_name(name_of(node))
    }

    fn identity(&self) -> Identity {
        Identity::from_pem(&self.certificate, &self.key)
    }
}

/// tonic takes its cryptography from the process's default. It is left alone if there is one.
pub(crate) fn prefer_quick_key_exchange() {
    #[allow(deprecated, reason = "ring is the program's one provider, and needs only a C compiler")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    _ = provider.install_default();
}

fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn name_of(node: NodeId) -> String {
    format!("node-{node}.tideline")
}

/// Whether a certificate, which the handshake has traced to the authority, is `node`'s.
pub(crate) fn belongs_to(certificate: &CertificateDer, node: NodeId) -> bool {
    let name = ServerName::try_from(name_of(node)).expect("a node's name is a DNS name");
    webpki::EndEntityCert::try_from(certificate)
        .is_ok_and(|leaf| leaf.verify_is_valid_for_subject_name(&name).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_and_their_exchange_are_on_the_quick_curves() {
        prefer_quick_key_exchange();
        let provider = rustls::crypto::CryptoProvider::get_default().unwrap();
        assert_eq!(provider.kx_groups[0].name(), NamedGroup::X25519);
        let authority = Authority::generate().unwrap();
        for key in [authority.issue(NodeId(1)).unwrap().key, authority.key] {
            assert_eq!(KeyPair::from_pem(&key).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
        }
    }
}
