//! The terms in byte order, each with the offset of its list: an `fst` map.

use bytes::Bytes;
use fst::{IntoStreamer, Streamer};
use tideline_model::{Error, Result};

pub struct DictionaryWriter(fst::MapBuilder<Vec<u8>>);

impl Default for DictionaryWriter {
    fn default() -> Self {
        Self(fst::MapBuilder::memory())
    }
}

impl DictionaryWriter {
    /// Terms come in ascending order.
    pub fn add(&mut self, term: &[u8], list: usize) {
        self.0.insert(term, list as u64).expect("terms ascend");
    }

    pub fn finish(self) -> Vec<u8> {
        self.0.into_inner().expect("memory takes every write")
    }
}

#[derive(Clone)]
pub struct Dictionary(fst::Map<Bytes>);

impl Dictionary {
    pub fn open(bytes: Bytes) -> Result<Self> {
        fst::Map::new(bytes).map(Self).map_err(|error| Error::corrupt(format!("dictionary: {error}")))
    }

    pub fn get(&self, term: &[u8]) -> Option<usize> {
        self.0.get(term).map(|list| list as usize)
    }

    /// Ascending.
    pub fn starting_with<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (Vec<u8>, usize)> {
        let mut stream = self.0.range().ge(prefix).into_stream();
        std::iter::from_fn(move || stream.next().map(|(term, list)| (term.to_vec(), list as usize)))
            .take_while(move |(term, _)| term.starts_with(prefix))
    }
}
