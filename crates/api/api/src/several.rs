//! What requests, answers and receipts have besides when a search is of several collections.

use std::time::SystemTime;

use tideline_model::{Answer, Digest, Error, Qualifier, Result, Search, Syntax};

use crate::{Receipt, SearchOptions, SearchRequest};

/// An entry of `collections`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted<'a> {
    Named(&'a str),
    /// Those that begin so, and that the caller may search.
    Beginning(&'a str),
}

impl SearchRequest {
    /// The same request for these names and patterns. The id in its `after` must be a joined one.
    pub fn of_several(mut self, collections: Vec<String>) -> Self {
        if let Some(after) = &mut self.after {
            let (collection, id) = after.id.unjoined();
            (after.collection, after.id) = (Some(collection.to_owned()), id.into());
        }
        Self { collections: Some(collections), ..self }
    }

    /// The distinct entries of `collections`, of which there is at least one.
    pub fn wanted(&self) -> Result<Vec<Wanted<'_>>> {
        let entries = self.collections.as_deref().unwrap_or_default();
        if entries.is_empty() {
            return Err(Error::invalid("collections: name at least one, or give a beginning and `*`"));
        }
        check_count(entries.len())?;
        let mut all = Vec::with_capacity(entries.len());
        for (place, entry) in entries.iter().enumerate() {
            let (name, wanted) = entry
                .strip_suffix('*')
                .map_or((&**entry, Wanted::Named(entry)), |it| (it, Wanted::Beginning(it)));
            if name.contains('*') {
                return Err(Error::invalid(format!("collections[{place}]: a `*` can stand only at the end")));
            }
            all.push(wanted);
        }
        all.sort_unstable();
        all.dedup();
        Ok(all)
    }

    /// Like [`Self::into_parts`]. The id in the search's `after` is a joined one.
    pub fn into_parts_of_several(self) -> Result<(Search, SearchOptions)> {
        self.filter.iter().try_for_each(|filter| filter.check_bounds("filter"))?;
        self.into_parts_as(Syntax::Tideline)
    }

    pub(crate) fn require_one_collection(&self) -> Result<()> {
        match self.collections.is_some() || self.open_only {
            true => Err(Error::invalid("`collections` and `open_only` are only for POST /v1/search")),
            false => Ok(()),
        }
    }
}

/// Fails if one search may not have so many collections.
pub fn check_count(collections: usize) -> Result<()> {
    let most = Qualifier::MAX_COLLECTIONS;
    let too_many = || {
        Error::new(tideline_model::ErrorCode::TooLarge, format!("collections: a search takes at most {most}"))
    };
    (collections <= most).then_some(()).ok_or_else(too_many)
}

impl Receipt {
    /// Like [`Self::new`]. Each collection comes with its hash chain, as the receipt is to state that.
    pub fn of_several<'a>(
        histories: impl Iterator<Item = (&'a str, Digest)>,
        left_out: Vec<String>,
        request: &SearchRequest,
        answer: &Answer,
        asked_at: SystemTime,
    ) -> Self {
        let (collections, chains) =
            histories.map(|(name, chain)| (name.to_owned(), chain.to_string())).unzip();
        Self {
            collections,
            chains,
            left_out,
            chain: String::new(),
            ..Self::new("", request, answer, asked_at)
        }
    }

    pub fn is_of_several(&self) -> bool {
        !self.collections.is_empty()
    }

    /// Each collection that it is of, with the hash chain that it states.
    pub fn histories(&self) -> impl Iterator<Item = (&str, &str)> {
        let only = (!self.is_of_several()).then_some((&self.collection, &self.chain));
        only.into_iter()
            .chain(self.collections.iter().zip(&self.chains))
            .map(|(name, chain)| (&**name, &**chain))
    }

    /// Whether it has the fields of one kind of receipt, and none of the other's.
    pub(crate) fn has_one_form(&self) -> bool {
        let Self { collection, chain, collections, chains, left_out, kind, hidden, scope_root, .. } = self;
        if collections.is_empty() {
            return chains.is_empty() && left_out.is_empty();
        }
        let is_plain = collection.is_empty()
            && chain.is_empty()
            && kind.is_none()
            && hidden.is_none()
            && scope_root.is_none();
        is_plain
            && chains.len() == collections.len()
            && collections.is_sorted_by(|a, b| a < b)
            && check_count(chains.len()).is_ok()
    }

    /// The field by which the signature covers the three lists.
    pub(crate) fn signed_collections(&self) -> Option<String> {
        let lists = [&self.collections, &self.chains, &self.left_out];
        let digest = |list: &Vec<String>| {
            Digest::of_each(list.iter(), |item, bytes| {
                bytes.extend_from_slice(&(item.len() as u32).to_le_bytes());
                bytes.extend_from_slice(item.as_bytes());
            })
        };
        lists.iter().any(|list| !list.is_empty()).then(|| {
            let [collections, chains, left_out] = lists.map(digest);
            format!("collections={collections} {chains} {left_out}")
        })
    }
}
