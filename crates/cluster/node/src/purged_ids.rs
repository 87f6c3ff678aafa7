//! Lists the ids whose documents have been purged, so that an import can keep other copies of them out.

use tideline_model::{
    AccessFilter, DocId, ErasedScope, Error, ErrorCode, LastVersion, Result, Scope, Snapshot,
};

use crate::Node;
use crate::preconditions::{pacer, shows_purged};

const IDS_A_LOOK_UP: usize = 1000;

impl Node {
    /// The first `limit` of them that follow `after`, in order. One that has been written again is left out.
    ///
    /// A purge leaves only an id and a scope. So a filter that tests another attribute is refused, whatever was purged.
    pub async fn purged_ids(
        &self,
        name: &str,
        access_filter: Option<&AccessFilter>,
        scope: Option<Scope>,
        after: &str,
        limit: usize,
    ) -> Result<Vec<DocId>> {
        let cluster_state = self.log.read_index().await?;
        let collection = cluster_state.collection(name)?;
        let schema = &collection.schema;
        let access_filter = access_filter.map(|it| it.validate(schema)).transpose()?;
        if access_filter.iter().flat_map(|it| it.attributes()).any(|it| Some(it) != schema.cluster_by) {
            return Err(Error::new(
                ErrorCode::Forbidden,
                "purged_after: a key with a filter may not list purged ids",
            ));
        }
        let scope = schema.validate_scope(scope)?.map(|it| ErasedScope::Known(Some(it.value)));
        let all = self.replication.history.purged_after(collection, Snapshot(0)).await?;
        let later = Vec::from_iter(all.into_iter().filter(|id| id.as_str() > after));
        let (mut listed, pace) = (Vec::new(), &mut pacer(self));
        for ids in later.chunks(IDS_A_LOOK_UP) {
            let mut pages = self.searcher.last_versions(&cluster_state, name, ids)?;
            while let Some(page) = pages.next().await? {
                for (place, last) in page {
                    if let LastVersion::Purged(had) = last
                        && (had == ErasedScope::Unknown || scope.as_ref().is_none_or(|it| *it == had))
                        && shows_purged(access_filter.as_ref(), schema, &ids[place], had, pace).await?
                    {
                        listed.push(ids[place].clone());
                    }
                }
            }
            if listed.len() >= limit {
                break;
            }
        }
        listed.sort_unstable();
        listed.truncate(limit);
        Ok(listed)
    }
}
