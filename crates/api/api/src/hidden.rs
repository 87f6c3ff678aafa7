//! The second snapshot in a receipt.

use serde::{Deserialize, Serialize};
use tideline_model::{AccessFilter, Hiding, Result, Snapshot, Syntax};
use utoipa::ToSchema;

use crate::json::object;
use crate::{FilterBody, parse};

/// Says that the answer leaves out the documents which `filter` hid at a second, later snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct HiddenBody {
    #[schema(value_type = u64)]
    pub as_of: Snapshot,
    /// The collection's hash chain at that snapshot, masked.
    pub history: String,
    /// The caller's filter, as a string of JSON.
    pub filter: String,
    /// What `filter` hid as of this snapshot is left out too, and counts in no statistic.
    #[schema(value_type = Option<u64>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scored_as_of: Option<Snapshot>,
}
object!(HiddenBody);

impl From<Hiding> for HiddenBody {
    fn from(Hiding { as_of, history, filter, scored_as_of }: Hiding) -> Self {
        let filter = serde_json::to_string(&FilterBody::from(filter.filter()))
            .expect("a filter has only strings for keys");
        Self { as_of, history: history.to_string(), filter, scored_as_of }
    }
}

impl HiddenBody {
    pub fn hiding(&self) -> Result<Hiding> {
        let filter = parse::<FilterBody>(self.filter.as_bytes())?
            .into_filter("receipt.hidden.filter", Syntax::Tideline)?;
        let Self { as_of, scored_as_of, .. } = *self;
        Ok(Hiding { as_of, history: self.history.parse()?, filter: AccessFilter::new(filter)?, scored_as_of })
    }

    /// The field that a receipt's signature covers.
    pub(crate) fn signed_field(&self) -> String {
        let scored = self.scored_as_of.map(|it| format!("/{it}")).unwrap_or_default();
        format!("hidden={}{scored} {} {}", self.as_of, self.history, self.filter)
    }
}
