//! Runs the rounds of a [`Hearing`] at one snapshot, the newest.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use tideline_model::objections::{Hearing, Leaving, Objections, Relatives, Sightings, SightingsQuery};
use tideline_model::{DocId, Held, Pacer, Result, Schema, ShardId};
use tideline_protocol::Task;

use crate::coordinator::Coordinator;
use crate::trace::Trace;
use crate::turns::in_turns;
use crate::{Options, Searcher};

impl Searcher {
    /// Also returns the memory that is reserved for them. It needs version 8.
    pub async fn objections(&self, collection: &str, leaving: Leaving) -> Result<(Objections, Held)> {
        let trace = Trace::default();
        let work = async {
            let cluster_state = self.log.read_index().await?;
            if let Some(&last) = leaving.snapshots.last() {
                cluster_state.snapshot_for(cluster_state.collection(collection)?, Some(last))?;
            }
            Coordinator::in_cluster_state(self, &trace, &cluster_state, collection, None)?.hear(leaving).await
        };
        self.supervise(&trace, Options::default(), Box::pin(work)).await
    }
}

impl Coordinator<'_> {
    async fn hear(&self, leaving: Leaving) -> Result<(Objections, Held)> {
        let (schema, env) = (Schema::clone(&self.collection.schema), &self.searcher.env);
        let mut hearing = Hearing::new(leaving, schema, self.snapshot, Pacer::within(&self.room));
        let ((query, ids), mut parts) = (hearing.about_documents(), BTreeMap::<ShardId, Vec<DocId>>::new());
        ids.iter().for_each(|id| parts.entry(self.collection.shard_of(id)).or_default().push(id.clone()));
        let (seen, held) = self.sightings::<Vec<Sightings>>(query, parts.into_iter().collect()).await?;
        let hear_documents = async move {
            let outcome = hearing.hear_documents(seen.concat()).await;
            outcome.map(|()| (hearing.inquiries(), hearing))
        };
        let (mut inquiries, mut hearing) = in_turns(env, hear_documents).await?;
        drop(held);
        while let Some(inquiry) = inquiries.pop() {
            let query = hearing.about_relatives(&inquiry);
            let (relatives, _held) = self.sightings::<Relatives>(query, self.every_shard().collect()).await?;
            let is_last = inquiries.is_empty();
            let hear_relatives = async move {
                for of_one_shard in relatives {
                    hearing.hear_relatives(&inquiry, of_one_shard).await?;
                }
                Result::<_>::Ok((if is_last { hearing.further_inquiries() } else { Vec::new() }, hearing))
            };
            let further;
            (further, hearing) = in_turns(env, hear_relatives).await?;
            inquiries.extend(further);
        }
        in_turns(env, hearing.finish()).await
    }

    async fn sightings<T: DeserializeOwned + Send + 'static>(
        &self,
        query: SightingsQuery,
        shards: Vec<(ShardId, Vec<DocId>)>,
    ) -> Result<(Vec<T>, Held)> {
        if shards.is_empty() {
            return Ok(Default::default());
        }
        let (answers, held) =
            self.gather_held::<T>(&Task::Sightings(Box::new(query)), shards.into_iter()).await?;
        Ok((answers.into_values().collect(), held))
    }
}
