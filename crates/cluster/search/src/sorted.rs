//! A sorted listing, whose values may be too large to return.
//!
//! Whether they are must follow from the answer alone. A node refuses to hold too many bytes of its
//! own first documents, but those need not be among the first of the collection. So the listing is
//! then asked for in smaller pages, and the limit is applied to what they add up to.

use tideline_model::{Error, Result, ShardQuery, Sort, Value};

use crate::coordinator::{Coordinator, Winners};

/// A page that a node refuses is asked for again with this many times fewer hits.
const SHRINKING: u32 = 4;

impl Coordinator<'_> {
    pub async fn sorted(&self, sort: &Sort, mut query: ShardQuery) -> Result<Winners> {
        let too_large = || Error::too_many_values("k");
        let k = query.limit;
        let mut all = Winners { keys: Vec::new(), count: None, statistics: None, fused: None };
        let mut bytes = 0;
        loop {
            let page = match self.ranked(query.clone()).await {
                Err(error) if query.limit > 1 && error.message == too_large().message => {
                    query.limit = query.limit.div_ceil(SHRINKING);
                    continue;
                }
                page => page?,
            };
            bytes += page.keys.iter().map(|key| sort.value_bytes(key)).sum::<usize>();
            if bytes > Value::MAX_RETURNED_BYTES && !self.is_rerun {
                return Err(too_large());
            }
            let is_last = page.keys.len() < query.limit as usize;
            all.keys.extend(page.keys);
            all.count = page.count;
            let missing = k - all.keys.len() as u32;
            if is_last || missing == 0 {
                return Ok(all);
            }
            query.after = all.keys.last().cloned();
            query.limit = missing.min(2 * query.limit);
        }
    }
}
