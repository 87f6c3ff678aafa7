//! The cluster's certificates. One authority signs a certificate for each node, and the name in it is the
//! node's id. So a node can't pose as another, either as a client or as a server.
//!
//! The certificates are valid from 1970 to 4096, because a clock that jumps must not cut a node off.
//!
//! Keys are P-256, and the key exchange is X25519. Both are as strong as the keys that sign receipts. By
//! default the libraries would choose P-384, which makes a handshake several times as expensive.

use std::error::Error;
use std::io;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::server::WebPkiClientVerifier;
use rustls::{NamedGroup, RootCertStore, ServerConfig};
use rustls_pki_types::pem::{self, PemObject};
use rustls_pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tideline_model::NodeId;
use tonic::transport::{ClientTlsConfig, Identity};

use crate::clock::{Clock, Verifier};

/// The certificate authority of one cluster, in PEM. Only whoever adds nodes needs its key.
#[derive(Clone)]
pub struct Authority {
    pub certificate: String,
    pub key: String,
}

/// One node's certificate and key, and the certificate of the authority that it trusts, all in PEM.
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
        params.not_before = date_time_ymd(1970, 1, 1);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key).map_err(io::Error::other)?;
        Ok(Self { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// Issues the credentials with which `node` talks to its peers.
    pub fn issue(&self, node: NodeId) -> io::Result<Credentials> {
        self.sign(
            name_of(node),
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
        )
    }

    /// Issues a certificate for the HTTP port at a host name or an address. No node accepts it from a peer.
    pub fn issue_for_https(&self, host: &str) -> io::Result<Credentials> {
        self.sign(host.to_owned(), vec![ExtendedKeyUsagePurpose::ServerAuth])
    }

    fn sign(&self, name: String, purposes: Vec<ExtendedKeyUsagePurpose>) -> io::Result<Credentials> {
        let sign = || {
            let issuer = Issuer::from_ca_cert_pem(&self.certificate, KeyPair::from_pem(&self.key)?)?;
            let key = new_key()?;
            let mut params = CertificateParams::new([name.clone()])?;
            params.distinguished_name.push(DnType::CommonName, name);
            params.not_before = date_time_ymd(1970, 1, 1);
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
    pub(crate) fn as_server(&self) -> Result<ServerConfig, Box<dyn Error + Send + Sync>> {
        let provider = Arc::new(cryptography());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(self.roots()?, provider.clone()).build()?;
        // The parser's error is dropped, because it may quote a line of the private key.
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes()).map_err(|_| "no private key in PEM")?;
        let mut config = ServerConfig::builder_with_details(provider, Arc::new(Clock))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(certificates(&self.certificate)?, key)?;
        config.alpn_protocols = vec![b"h2".into()];
        Ok(config)
    }

    pub(crate) fn as_client_of(&self, node: NodeId) -> ClientTlsConfig {
        ClientTlsConfig::new().identity(self.identity()).domain_name(name_of(node))
    }

    /// Checks the certificates of the nodes that this one calls.
    pub(crate) fn verifier(&self) -> Result<Arc<dyn ServerCertVerifier>, Box<dyn Error + Send + Sync>> {
        let ordinary = WebPkiServerVerifier::builder_with_provider(self.roots()?, cryptography().into());
        Ok(Arc::new(Verifier(ordinary.build()?)))
    }

    fn roots(&self) -> Result<Arc<RootCertStore>, pem::Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates(&self.authority)?);
        Ok(roots.into())
    }

    fn identity(&self) -> Identity {
        Identity::from_pem(&self.certificate, &self.key)
    }
}

/// The algorithms for every use of TLS. Install this as the process's default provider, since tonic and the
/// HTTP clients use that.
pub fn cryptography() -> CryptoProvider {
    #[allow(deprecated, reason = "ring is the program's one provider, and needs only a C compiler")]
    let mut provider = rustls::crypto::ring::default_provider();
    // P-384 has to be removed altogether, because a server would choose it wherever it stood in the list.
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    provider
}

fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).collect()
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
    use rustls::{ClientConfig, ClientConnection, ServerConnection};

    use super::*;

    #[test]
    fn a_server_settles_on_the_quick_exchange_at_the_first_hello() {
        let Credentials { certificate, key, .. } = Authority::generate().unwrap().issue(NodeId(1)).unwrap();
        let chain = vec![CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()];
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap();
        let server = ServerConfig::builder_with_provider(cryptography().into());
        let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let mut server = ServerConnection::new(server.with_single_cert(chain, key).unwrap().into()).unwrap();
        let client = ClientConfig::builder_with_provider(cryptography().into());
        let client = client.with_safe_default_protocol_versions().unwrap();
        let client = client.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        let mut hello = Vec::new();
        let mut client = ClientConnection::new(client.into(), "a".try_into().unwrap()).unwrap();
        client.write_tls(&mut hello).unwrap();
        server.read_tls(&mut &hello[..]).unwrap();
        server.process_new_packets().unwrap();
        assert_eq!(server.negotiated_key_exchange_group().map(|it| it.name()), Some(NamedGroup::X25519));
    }

    /// A machine whose clock has a dead battery starts in 1970.
    #[test]
    fn a_certificate_is_valid_at_the_earliest_time_that_a_clock_can_show() {
        let credentials = Authority::generate().unwrap().issue(NodeId(1)).unwrap();
        let [authority, leaf] = [credentials.authority, credentials.certificate]
            .map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap());
        let anchors = [webpki::anchor_from_trusted_cert(&authority).unwrap()];
        let algorithms = cryptography().signature_verification_algorithms.all;
        let time = rustls_pki_types::UnixTime::since_unix_epoch(std::time::Duration::ZERO);
        let leaf = webpki::EndEntityCert::try_from(&leaf).unwrap();
        let usage = webpki::KeyUsage::server_auth();
        leaf.verify_for_usage(algorithms, &anchors, &[], time, usage, None, None).unwrap();
    }

    #[test]
    fn a_certificate_that_begins_in_1975_is_accepted_in_1970_but_only_for_its_node_and_authority() {
        let [own, other] = [(); 2].map(|()| Authority::generate().unwrap());
        let issuer =
            Issuer::from_ca_cert_pem(&own.certificate, KeyPair::from_pem(&own.key).unwrap()).unwrap();
        let params = CertificateParams::new([name_of(NodeId(1))]).unwrap();
        assert_eq!(params.not_before, date_time_ymd(1975, 1, 1));
        let leaf = params.signed_by(&new_key().unwrap(), &issuer).unwrap();
        let time = rustls_pki_types::UnixTime::since_unix_epoch(std::time::Duration::ZERO);
        let accepts = |authority: &Authority, node| {
            let verifier = authority.issue(NodeId(9)).unwrap().verifier().unwrap();
            let name = name_of(NodeId(node)).try_into().unwrap();
            verifier.verify_server_cert(leaf.der(), &[], &name, &[], time).is_ok()
        };
        assert_eq!([accepts(&own, 1), accepts(&own, 2), accepts(&other, 1)], [true, false, false]);
    }

    #[test]
    fn keys_are_on_the_quick_curve() {
        let authority = Authority::generate().unwrap();
        for key in [authority.issue(NodeId(1)).unwrap().key, authority.key] {
            assert_eq!(KeyPair::from_pem(&key).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
        }
    }
}
