//! Encrypts files in the format of `age`, so that its own tool can decrypt them too.

#![allow(
    deprecated,
    reason = "the library prefers post-quantum keys, but most installed age-keygens make only classic ones"
)]

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use age::secrecy::ExposeSecret;
use age::{DecryptError, Decryptor, Encryptor, IdentityFile, pq, x25519};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How every encrypted file begins.
pub(crate) const MAGIC: &[u8] = b"age-encryption.org/";
const MAX_RECIPIENTS: usize = 16;
/// No header for so many recipients is longer.
pub(crate) const MAX_HEADER_BYTES: u64 = 32 << 10;
/// The format encrypts chunks of this size, and adds a tag to each.
const CHUNK_BYTES: u64 = 64 << 10;
const TAG_BYTES: u64 = 16;

/// The public keys that files are encrypted for. With none, files are stored as they are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Recipients(Vec<String>);

/// The secret keys that files are decrypted with.
#[derive(Clone, Default)]
pub struct Identities(Vec<Arc<dyn age::Identity + Send + Sync>>);

impl Recipients {
    /// Takes keys as `age-keygen` prints them. Either all are post-quantum ones, or none is.
    pub fn parse(keys: &[String]) -> Result<Self> {
        ensure!(keys.len() <= MAX_RECIPIENTS, "there may be at most {MAX_RECIPIENTS} recipients");
        let mut keys = keys.to_vec();
        keys.sort();
        keys.dedup();
        let recipients = Self(keys);
        recipients.encrypt(Vec::new()).map(|_| recipients)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn encrypt(&self, plain: Vec<u8>) -> Result<Vec<u8>> {
        if self.is_empty() { Ok(plain) } else { self.encrypt_pieces(&[plain.into()]) }
    }

    /// Makes one file of all the pieces. There must be a recipient.
    pub(crate) fn encrypt_pieces(&self, pieces: &[Bytes]) -> Result<Vec<u8>> {
        let most_bytes = stretch_for(&(0..pieces.iter().map(|piece| piece.len() as u64).sum())).end;
        let encryptor = Encryptor::with_recipients(self.keys()?.iter().map(|key| &**key))?;
        let mut file = encryptor.wrap_output(Vec::with_capacity(most_bytes as usize))?;
        pieces.iter().try_for_each(|piece| file.write_all(piece))?;
        Ok(file.finish()?)
    }

    /// Adds a new key, unless there is none. With it a writer can read back what it has written, until it ends.
    pub fn with_ephemeral_key(&self) -> (Self, Identities) {
        self.with_secret_key(&self.new_secret_key()).unwrap_or_default()
    }

    /// A file can't have keys of both kinds.
    fn is_post_quantum(&self) -> bool {
        self.0.first().is_some_and(|key| key.parse::<pq::Recipient>().is_ok())
    }

    pub(crate) fn new_secret_key(&self) -> String {
        let secret = match self.is_post_quantum() {
            true => pq::Identity::generate().to_string(),
            false => x25519::Identity::generate().to_string(),
        };
        secret.expose_secret().to_owned()
    }

    /// Adds the public half of a secret key. It returns `None` if there is no recipient, or the key is not of their kind.
    pub(crate) fn with_secret_key(&self, secret: &str) -> Option<(Self, Identities)> {
        let (key, identity): (_, Arc<dyn age::Identity + Send + Sync>) = if self.is_post_quantum() {
            let identity: pq::Identity = secret.parse().ok()?;
            (identity.to_public().to_string(), Arc::new(identity))
        } else {
            let identity: x25519::Identity = secret.parse().ok()?;
            (identity.to_public().to_string(), Arc::new(identity))
        };
        (!self.is_empty()).then(|| (Self([&self.0[..], &[key]].concat()), Identities(vec![identity])))
    }

    /// The text is not repeated in the error, since it may be a secret key that was given by mistake.
    fn keys(&self) -> Result<Vec<Box<dyn age::Recipient>>> {
        let parse = |key: &String| match (key.parse::<x25519::Recipient>(), key.parse::<pq::Recipient>()) {
            (Ok(key), _) => Ok(Box::new(key) as _),
            (_, Ok(key)) => Ok(Box::new(key) as _),
            _ => bail!("a recipient must be a public key from age-keygen, which begins with age1"),
        };
        self.0.iter().map(parse).collect()
    }
}

impl Identities {
    /// Reads files that `age-keygen` has written.
    pub fn read(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let mut identities = Vec::new();
        for path in paths.iter().map(AsRef::as_ref) {
            let read =
                || anyhow::Ok(IdentityFile::from_buffer(&std::fs::read(path)?[..])?.into_identities()?);
            let own = read().with_context(|| format!("can't read the identity file {}", path.display()))?;
            identities.extend(own.into_iter().map(Arc::from));
        }
        Ok(Self(identities))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn decrypt(&self, file: &[u8]) -> Result<Vec<u8>> {
        let mut plain = Vec::with_capacity(file.len());
        self.open(file)?.read_to_end(&mut plain)?;
        Ok(plain)
    }

    /// Decrypts the bytes `plain` of a file, given its `start` and the `stretch` that [`stretch_for`] names.
    pub(crate) fn decrypt_range(&self, start: &[u8], stretch: &[u8], plain: Range<u64>) -> Result<Vec<u8>> {
        ensure!(plain.end - plain.start <= stretch.len() as u64, "it ends too early");
        let pieces = [(0, start), (stretch_for(&plain).start, stretch)];
        let mut reader = self.open(SparseFile { pieces, position: 0 })?;
        let first = first_to_read(&plain);
        reader.seek(SeekFrom::Start(first))?;
        reader.read_exact(&mut [0][..(plain.start - first) as usize])?;
        let mut bytes = vec![0; (plain.end - plain.start) as usize];
        reader.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn open<R: Read>(&self, file: R) -> Result<age::stream::StreamReader<R>> {
        ensure!(!self.is_empty(), "it is encrypted: give the secret key's file with --identity");
        match Decryptor::new(file)?.decrypt(self.0.iter().map(|identity| &**identity as _)) {
            Err(DecryptError::NoMatchingKeys) => {
                bail!("it is encrypted for another key than that of --identity")
            }
            opened => Ok(opened?),
        }
    }
}

/// A range of an encrypted file that holds the bytes `plain`, however long its header is. It may reach beyond the end.
pub(crate) fn stretch_for(plain: &Range<u64>) -> Range<u64> {
    let chunks = first_to_read(plain) / CHUNK_BYTES..plain.end.div_ceil(CHUNK_BYTES);
    chunks.start * (CHUNK_BYTES + TAG_BYTES)..chunks.end * (CHUNK_BYTES + TAG_BYTES) + MAX_HEADER_BYTES
}

/// A seek to the very start of a chunk would make the library read the file's last chunk too.
fn first_to_read(plain: &Range<u64>) -> u64 {
    plain.start.saturating_sub(plain.start.is_multiple_of(CHUNK_BYTES).into())
}

/// A file of which only some pieces have been fetched, each with its offset. It seems to end where they do.
struct SparseFile<'a> {
    pieces: [(u64, &'a [u8]); 2],
    position: u64,
}

impl Read for SparseFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let rests =
            self.pieces.map(|(offset, bytes)| bytes.get(self.position.checked_sub(offset)? as usize..));
        let length =
            rests.into_iter().flatten().max_by_key(|rest| rest.len()).unwrap_or_default().read(buffer)?;
        self.position += length as u64;
        Ok(length)
    }
}

impl Seek for SparseFile<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = match to {
            SeekFrom::Start(position) => position,
            SeekFrom::Current(offset) => self.position.saturating_add_signed(offset),
            SeekFrom::End(_) => return Err(io::ErrorKind::Unsupported.into()),
        };
        Ok(self.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_is_decrypted_from_its_stretch_alone() {
        let keys = [(); MAX_RECIPIENTS].map(|()| pq::Identity::generate().to_public().to_string());
        let (recipients, identities) = Recipients::parse(&keys).unwrap().with_ephemeral_key();
        for length in [3 * CHUNK_BYTES, 3 * CHUNK_BYTES + 5] {
            let plain = Vec::from_iter((0..length).map(|place| (place % 251) as u8));
            let file = recipients.encrypt(plain.clone()).unwrap();
            let part = |range: Range<u64>| &file[range.start as usize..file.len().min(range.end as usize)];
            let ends = [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES, length];
            for range in
                ends.into_iter().flat_map(|start| ends.map(|end| start..end)).filter(|it| !it.is_empty())
            {
                let (start, stretch) = (part(0..MAX_HEADER_BYTES), part(stretch_for(&range)));
                let decrypted = identities.decrypt_range(start, stretch, range.clone()).unwrap();
                assert!(decrypted == plain[range.start as usize..range.end as usize], "{range:?}");
            }
        }
    }
}
