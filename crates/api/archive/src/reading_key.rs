//! The key with which an encrypted backup reads its own heads back, before it has them signed.
//!
//! A backup is given only public keys, so it adds one of its own. A backup that is resumed needs the same one, so the
//! secret half stays in a private file outside the archive until the backup has ended. It opens no file of bodies.

use std::path::{Path, PathBuf};

use tideline_model::Digest;

use crate::encryption::{Identities, Recipients};
use crate::folder;

#[derive(Default)]
pub struct ReadingKey {
    /// The backup's recipients, and this key.
    pub recipients: Recipients,
    pub identity: Identities,
    file: Option<PathBuf>,
}

impl ReadingKey {
    /// Finds the key of an unfinished backup in the folder `keys`, or makes one. A key that can't be saved still serves
    /// this process, and the next one then begins anew.
    pub fn new(recipients: &Recipients, keys: Option<&Path>, location: &str, collection: &str) -> Self {
        if recipients.is_empty() {
            return Self::default();
        }
        let name = Digest::of_fields([location.trim_end_matches('/'), collection].map(str::as_bytes));
        let file = keys.map(|keys| keys.join(name.to_string()));
        let saved = file.as_ref().and_then(|file| std::fs::read_to_string(file).ok());
        let make = || {
            let secret = recipients.new_secret_key();
            if let Some((keys, file)) = keys.zip(file.as_ref()) {
                _ = folder::create(keys)
                    .and_then(|_| folder::publish(folder::fill(folder::draft(file)?, &[&secret])?, file));
            }
            recipients.with_secret_key(&secret).expect("the key is of the recipients' kind")
        };
        let (recipients, identity) =
            saved.and_then(|it| recipients.with_secret_key(&it)).unwrap_or_else(make);
        Self { recipients, identity, file }
    }

    pub fn forget(&self) {
        // There is no file if the key couldn't be saved.
        self.file.iter().for_each(|file| _ = folder::delete(file));
    }
}
