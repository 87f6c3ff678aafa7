//! A shard's answers about the past of its documents.

use bytes::Bytes;
use tideline_index::View;
use tideline_model::{DocId, Hiding, Pacer, Result};
use tideline_protocol::Task;
use tideline_transport::encode;

/// The effort of reading one id's versions, in the units of [`Pacer::spend`].
const ID_EFFORT: usize = 2000;

pub(super) async fn answer(view: View, task: Task, ids: Vec<DocId>, mut pace: Pacer) -> Result<Bytes> {
    match task {
        Task::HiddenSince(earlier, filter, scope) => {
            let too_many = Hiding::MAX_DOCUMENTS + 1;
            Ok(encode(&view.hidden_since(earlier, &filter, scope.as_ref(), too_many, &mut pace).await?))
        }
        Task::Deleted(query) => Ok(encode(&view.deleted(&query, &mut pace).await?)),
        Task::Sightings(query) if query.sought.is_some() => {
            Ok(encode(&view.relatives(&query, &mut pace).await?))
        }
        Task::Sightings(query) => Ok(encode(&view.sightings(&ids, &query, &mut pace).await?)),
        Task::Revisions(query) => {
            let mut pages = Vec::new();
            for id in &ids {
                pages.push(view.revisions(id, &query, &mut pace).await?);
            }
            Ok(encode(&pages))
        }
        Task::SelfAdmitted(query) => Ok(encode(&view.self_admitted(&ids, &query, &mut pace).await?)),
        Task::Lives(query) => {
            let mut lives = Vec::new();
            for id in &ids {
                lives.push(view.lives(id, &query, &mut pace).await?);
            }
            Ok(encode(&lives))
        }
        Task::LongestList(names, exact_above) => {
            let mut lengths = Vec::new();
            for id in &ids {
                let length = view.longest_list(id, &names, exact_above)?;
                pace.spend(ID_EFFORT + length).await;
                lengths.push(length);
            }
            Ok(encode(&lengths))
        }
        Task::ScopesToErase => {
            let mut scopes = Vec::new();
            for id in &ids {
                pace.spend(ID_EFFORT).await;
                scopes.push(view.scopes_to_erase(id)?);
            }
            Ok(encode(&scopes))
        }
        _ => unreachable!("this task is not about the past"),
    }
}
